package delivery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Every voter delivers a block that it sees on the chain, so what one does here is done 35 times at once.

// newCrowdBench is a voter that has just heard that all the others are up.
func newCrowdBench() *bench {
	b := newBench().asVoter()
	b.AttestationsDue = func(auction.Slot) time.Duration { return 3 * time.Second }
	b.PayloadDue = func(auction.Slot) time.Duration { return 6 * time.Second }
	b.step(func() { b.Window.Ensure(key) })
	const able = message.Answers | message.Publishes
	up := message.Presence{Voters: [roster.MaxVotersPerRegion]message.Abilities{able, able, able}}
	b.Peers.Heard(3, &message.State{Asked: b.Stamp(), Presence: []message.Presence{up, up, up}}, b.Now)
	return b
}

func TestVotersDoNotAllAskTheSameHolder(t *testing.T) {
	asked := map[roster.RelayID]bool{}
	for seed := range uint64(20) {
		b := newCrowdBench()
		b.Random = rand.New(rand.NewPCG(seed, 0))
		_, record := b.Window.Learn(bidOf(1))
		record.AddHolders([]roster.RelayID{3, 4, 5})
		b.sees(true)
		asked[b.fetchedFrom()[0]] = true
	}
	require.Len(t, asked, 3)
}

func TestASlowFetchForABlockOnTheChainAsksFewHolders(t *testing.T) {
	b := newCrowdBench()
	b.sees(true)
	b.confirm(3, 4, 5, 6, 7, 8)
	b.runFor(time.Second)
	require.InDelta(t, 4, len(b.fetchedFrom()), 1)
}

func TestSlowNodesHaveAVoterPassOnTheBlockAndFailedOnesItsPayload(t *testing.T) {
	b := newCrowdBench()
	b.sees(true)
	b.prepare()
	b.grant(onChain)
	b.runFor(release.PublishPatience)
	require.Len(t, sent[*message.SignedBlock](b), 3, "one for each region")
	require.Empty(t, emitted[host.SendPayload](b))

	b.step(func() { b.Published(b.releases()[0], auction.Unreachable, "") })
	b.runFor(release.PublishPatience)
	require.Len(t, emitted[host.SendPayload](b), 3)
}
