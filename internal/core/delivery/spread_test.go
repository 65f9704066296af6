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

// hearsOfAPublication has a peer publish a block, and pass it on.
func (b *bench) hearsOfAPublication() {
	b.step(func() {
		b.Window.Ensure(key)
		b.Receive(host.Direct(1), &message.Published{Slot: key.Slot, Root: onChain.Root, Verdict: auction.Broadcast})
		b.Receive(host.Direct(1), &message.SignedBlock{Key: key, Root: onChain.Root})
	})
}

func (b *bench) payloadComes() {
	b.votersHold(message.Located{Remembers: true}, bidOf(1))
	b.step(func() { b.ReceivePayload(host.Direct(1), &message.Fetched{}, bidOf(1)) })
}

func TestOnlyAPublisherPassesABlockToTheVoters(t *testing.T) {
	for verdict, copies := range map[auction.Verdict]int{auction.Broadcast: 1, auction.Unproven: 0, auction.Rejected: 0} {
		b := newBench()
		job := b.claimAndFetch(bidOf(1))
		b.step(func() { b.Published(job, verdict, "") })
		b.step(func() { b.Published(job, verdict, "") })
		require.Len(t, sent[*message.SignedBlock](b), copies)
	}
}

func TestAVoterWhoseNodesLackAPublishedBlockGivesItToThemOnce(t *testing.T) {
	b := newBench().asVoter()
	b.hearsOfAPublication()
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: decoy.Root}) })
	b.runFor(release.SpreadPatience - ms)
	require.Empty(t, sent[*message.Locate](b))
	b.runFor(ms)
	b.payloadComes()
	b.step(func() { b.Published(emitted[Publish](b)[0], auction.Broadcast, "") })
	b.runFor(slotDuration)
	require.Len(t, emitted[Publish](b), 1)
	require.Empty(t, sent[*message.SignedBlock](b))
	require.Zero(t, b.Tasks())
}

func TestAVoterWhoseNodesAllHaveAPublishedBlockDoesNoMore(t *testing.T) {
	b := newBench().asVoter()
	b.hearsOfAPublication()
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root, Everywhere: true}) })
	b.runFor(slotDuration)
	require.Len(t, emitted[Look](b), 1)
	require.Empty(t, sent[*message.Locate](b))
	require.Zero(t, b.Tasks())
}

func TestASpareBlockGoesAtOnceWhenTimeIsShortAndNeverAfterTheVotes(t *testing.T) {
	for fetching, publications := range map[time.Duration]int{0: 1, ms: 0} {
		b := newBench().asVoter()
		b.runFor(b.UnsupportedBy(key.Slot) - b.Now - ms)
		b.hearsOfAPublication()
		b.runFor(fetching)
		b.payloadComes()
		require.Len(t, emitted[Publish](b), publications)
	}
}

func TestAProposerDoesNotWaitBehindASpareBlock(t *testing.T) {
	b := newBench().asVoter()
	b.hearsOfAPublication()
	b.step(func() { b.Deliver(1, SignedBlock{Key: key, Root: onChain.Root}, false, 0) })
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root}) })
	b.payloadComes()
	require.Equal(t, []host.Answer{{Request: 1, Bid: bidOf(1)}}, emitted[host.Answer](b))
}
