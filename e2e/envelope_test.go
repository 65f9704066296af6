package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func (n *network) awaitEnvelope(t *testing.T, bid ethtest.PayloadBid, by time.Time) {
	t.Helper()
	require.Eventually(t, func() bool { accepted, _ := n.envelopes(bid); return accepted > 0 }, time.Until(by), 10*time.Millisecond)
}

// In each case the proposer sends its block only to the chain.
func TestAnEnvelopeFollowsFromWhatTheNodesHold(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		habit string
		// late keeps the block from the relays' nodes until attestations are due, and down has every relay miss it.
		late, down bool
	}{
		"the block is announced before it can be read": {habit: "chain.store_time=100ms"},
		"nodes answer 500 to a block that they have":   {habit: "chain.client=lodestar"},
		"every relay is down":                          {habit: "chain.client=lighthouse", down: true},
		"it comes late, with votes":                    {habit: "chain.client=lodestar", late: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s", c.habit)
			a, bid := n.winSlot(t, usEast)
			block, start := bid.SignBlock(n.eth, a), n.eth.SlotStart(a.Slot)
			switch {
			case c.late:
				n.Plan.GossipSlowly(block, time.Until(start.Add(n.eth.AttestationsDue(a.Slot)+50*time.Millisecond)))
			case c.down:
				restart := n.breakNow(t, scenario.Kill, "us-east-1", "us-west-1", "eu-west-1", "eu-north-1", "tokyo-1")
				time.Sleep(n.Plan.Gossip(block) + 40*time.Millisecond)
				require.NoError(t, restart())
			default:
				n.breakNow(t, scenario.Kill, "us-east-1")
				n.Plan.Gossip(block)
			}
			n.awaitEnvelope(t, bid, start.Add(n.eth.PayloadDue(a.Slot)))
		})
	}
}
