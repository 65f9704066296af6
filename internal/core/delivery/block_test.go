package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestAnotherValidatorsBlockClaimsOnlyItsOwnTurn(t *testing.T) {
	b := newBench()
	other := auction.Opening{Key: auction.Key{Slot: key.Slot, Attributes: auction.Hash{2}}, Proposer: auction.PublicKey{7}}
	b.step(func() {
		b.Window.Open(auction.Opening{Key: key})
		b.Window.Open(other)
		b.Receive(host.Direct(1), &message.Claim{Slot: key.Slot, Proposer: other.Proposer, Root: decoy.Root})
	})
	require.True(t, b.Claimed(other.Key))
	require.False(t, b.Claimed(key))

	b.step(func() { b.Receive(host.Direct(1), &message.Claim{Slot: key.Slot, Root: onChain.Root}) })
	require.Equal(t, []auction.Hash{onChain.Root}, sent[*message.ClaimVote](b)[1].Claimed.Roots)
}

func TestEachRequestHasItsOwnDeadline(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	b.runFor(2850 * ms)
	b.step(func() { b.Deliver(2, onChain, false, 0) })
	b.runFor(300 * ms)
	b.step(func() { b.Published(job, auction.Broadcast, "") })
	require.Equal(t, []host.Answer{{Request: 1, Refusal: release.Undelivered}, {Request: 2, Bid: bidOf(1)}}, emitted[host.Answer](b))
}

func TestASignedBlocksPayloadIsPinned(t *testing.T) {
	b := newBench()
	b.claimAndFetch(bidOf(1))
	require.Equal(t, []Pin{{Bid: bidOf(1)}}, emitted[Pin](b))
}

func TestNoPayloadFirstLeavesOnceAttestationsAreDue(t *testing.T) {
	for readyAt, leaves := range map[time.Duration]bool{3999 * ms: true, 4000 * ms: false} {
		b := newBench()
		b.runFor(3400 * ms)
		b.step(func() { b.Deliver(1, onChain, false, 0) })
		b.runFor(readyAt - 3400*ms)
		b.supply()
		b.grant(onChain)
		require.Equal(t, leaves, len(b.releases()) == 1, readyAt)
	}
}

func TestAServedHeaderLeavesTimeToSignAndToDeliver(t *testing.T) {
	require.Equal(t, auction.Deadlines{Header: 2 * time.Second, Block: 3500 * ms, Release: 4 * time.Second}, newBench().Deadlines(key.Slot))
}

func TestABlockIsNotCalledRejectedWhileANodeHasItInHand(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	for round := range 5 {
		if round >= 3 {
			b.step(func() { b.Published(job, auction.Unproven, "it has not answered") })
		}
		b.fromVoters(job.News(auction.Rejected, ""))
		b.runFor(release.SubmitPause)
	}
	require.Empty(t, emitted[host.Answer](b))
	b.step(func() { b.Published(job, auction.Broadcast, "") })
	b.runFor(release.HeadStart)
	require.Equal(t, []host.Answer{{Request: 1, Bid: bidOf(1)}}, emitted[host.Answer](b))
}

func TestASilentPeerDoesNotEndTheTriesAtARejectedBlock(t *testing.T) {
	b := newBench()
	b.hears(message.Publishes, message.Publishes, message.Publishes)
	job := b.claimAndFetch(bidOf(1))
	answered := 0
	for range 10 {
		for ; answered < len(b.releases()); answered++ {
			b.step(func() { b.Published(job, auction.Rejected, "") })
		}
		for _, id := range b.Roster.AllVoters()[:6] {
			b.step(func() { b.Receive(host.Direct(id), job.News(auction.Rejected, "")) })
		}
		b.runFor(100 * ms)
	}
	b.runFor(1500 * ms)
	require.Empty(t, emitted[host.Answer](b))
	require.Greater(t, len(b.releases()), answered)
}

func TestShortSlotsReleaseNothingAfterAttestationsAreDue(t *testing.T) {
	require.Equal(t, auction.Deadlines{Header: 1125 * ms, Block: 1250 * ms, Release: 1500 * ms}, auction.DeadlinesOf(6*time.Second, 1500*ms, true))
	require.Equal(t, auction.Deadlines{Header: 1500 * ms, Block: 1750 * ms, Release: 2000 * ms}, auction.DeadlinesOf(6*time.Second, 2000*ms, false))
}
