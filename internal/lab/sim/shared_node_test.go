package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// escapesSharedNode has a node without peers accept a block, and show it to the other relays that list it.
// Each of those also has a sound node. It reports whether the block reaches the chain.
func escapesSharedNode(t *testing.T, listedBy group) bool {
	t.Helper()
	mainnet := storyShape()
	mainnet.slotDuration = 12 * time.Second // in a short slot voters have no time to look first
	s := story{newWorld(mainnet, newDice(0), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	signed := s.blockToSend()
	signed.peerless = s.voters(usEast)[0]
	d := s.deliver(signed, signed.peerless, false)
	s.runFor(400 * ms)
	require.True(t, signed.swallowed)
	for _, r := range s.list(listedBy) {
		r.process.stepAfter(ms, node.Sighted{Sighting: delivery.Sighting{Slot: signed.Slot, Root: signed.Root}})
	}
	s.awaitDelivery(d)
	s.runUntil(s.votesDueAt(signed.Slot))
	require.Empty(t, s.violations)
	return signed.broadcast
}

func TestABlockReachesTheChainThoughEveryVoterListsTheNodeWithoutPeers(t *testing.T) {
	sideBySide(t)
	require.True(t, escapesSharedNode(t, in(usEast, usWest)))
	require.True(t, escapesSharedNode(t, func(r *relay) bool { return r.Voter }))
}
