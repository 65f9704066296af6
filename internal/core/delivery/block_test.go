package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestAnotherValidatorsBlockClaimsOnlyItsOwnTurn(t *testing.T) {
	b := newBench()
	other := auction.Opening{Key: auction.Key{Slot: key.Slot, Attributes: auction.Hash{2}}, Proposer: auction.PublicKey{7}}
	b.step(func() {
		b.window.Open(auction.Opening{Key: key})
		b.window.Open(other)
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
	require.Equal(t, []host.Answer{{Request: 1, Refusal: undelivered}, {Request: 2, Bid: bidOf(1)}}, emitted[host.Answer](b))
}

func TestASignedBlocksPayloadIsPinned(t *testing.T) {
	b := newBench()
	b.claimAndFetch(bidOf(1))
	require.Equal(t, []Pin{{bidOf(1)}}, emitted[Pin](b))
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
		b.fromVoters(job.news(auction.Rejected, ""))
		b.runFor(submitPause)
	}
	require.Empty(t, emitted[host.Answer](b))
	b.step(func() { b.Published(job, auction.Broadcast, "") })
	b.runFor(headStart)
	require.Equal(t, []host.Answer{{Request: 1, Bid: bidOf(1)}}, emitted[host.Answer](b))
}

// A node that has refused a block may call the next copy a duplicate.
func TestABlockThatAnyNodeRefusedIsNotBlamedOnItsBuilder(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	b.step(func() { b.Published(job, auction.Rejected, "") })
	b.everyNodeSays(job, auction.Dropped)
	b.runFor(slotDuration - inquiryTime)
	b.stillLack(b.Roster.AllVoters()...)
	b.runFor(2 * slotDuration)
	require.Len(t, emitted[host.Answer](b), 1)
	require.Empty(t, emitted[InvalidPayload](b))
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
			b.step(func() { b.Receive(host.Direct(id), job.news(auction.Rejected, "")) })
		}
		b.runFor(100 * ms)
	}
	b.runFor(1500 * ms)
	require.Empty(t, emitted[host.Answer](b))
	require.Greater(t, len(b.releases()), answered)
}

func TestABlockThatNodesImportLateIsNotBlamedOnItsBuilder(t *testing.T) {
	b := newBench()
	b.step(func() { b.window.Ensure(key) })
	b.everyNodeSays(b.claimAndFetch(bidOf(1)), auction.Dropped)
	b.runFor(slotDuration - time.Second)
	require.Equal(t, []host.Answer{{Request: 1, Refusal: undelivered}}, emitted[host.Answer](b))
	require.NotEmpty(t, emitted[Look](b))
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root, Supported: true}) })
	b.runFor(time.Second - inquiryTime)
	b.stillLack(b.Roster.AllVoters()...)
	b.runFor(slotDuration)
	require.Empty(t, emitted[InvalidPayload](b))
	require.Empty(t, b.blocks)
}

// stillLack has some voters say, as the slot ends, that their nodes do not have the block.
func (b *bench) stillLack(voters ...roster.RelayID) {
	for _, id := range voters {
		b.step(func() {
			b.Receive(host.Direct(id), &message.Published{Slot: key.Slot, Root: onChain.Root, Alone: true, Verdict: auction.Dropped})
		})
	}
}

func TestPeersAreAskedAgainBeforeABuilderIsBlamedForALateImport(t *testing.T) {
	for name, c := range map[string]struct {
		lack, have []roster.RelayID
		blames     int
	}{
		"nobody answers":         {},
		"no quorum answers":      {lack: []roster.RelayID{0, 1, 2, 3}},
		"a far node has it":      {lack: []roster.RelayID{0, 1, 2, 3, 4, 5}, have: []roster.RelayID{8}},
		"a quorum still has not": {lack: []roster.RelayID{0, 1, 3, 4}, blames: 1},
	} {
		b := newBench()
		job := b.claimAndFetch(bidOf(1))
		b.everyNodeSays(job, auction.Dropped)
		b.runFor(slotDuration - inquiryTime)
		require.NotEmpty(t, sent[*message.PublishFor](b), name)
		b.stillLack(c.lack...)
		b.runFor(inquiryTime / 2)
		for _, id := range c.have {
			b.step(func() { b.Receive(host.Direct(id), (&Publish{PublishFor: job.PublishFor}).news(auction.Held, "")) })
		}
		b.runFor(slotDuration)
		require.Len(t, emitted[InvalidPayload](b), c.blames, name)
		require.Empty(t, b.blocks, name)
	}
}

func TestASuspectBuilderMayBidOnlyOnItsOwnBlock(t *testing.T) {
	asked, peer := newBench(), newBench()
	asked.everyNodeSays(asked.claimAndFetch(bidOf(1)), auction.Dropped)
	peer.step(func() { peer.Receive(host.Direct(9), sent[*message.Claimed](asked)[0]) })
	rank, beside := bidOf(1).Rank, auction.Key{Slot: key.Slot + 1, Parent: auction.Hash{7}}
	for _, b := range []*bench{asked, peer} {
		require.Equal(t, unproved, b.WhyNotBid(beside, rank.Builder))
		require.Nil(t, b.WhyNotBid(beside, auction.PublicKey{1}))
		require.Nil(t, b.WhyNotBid(auction.Key{Slot: beside.Slot, Parent: rank.BlockHash}, rank.Builder))
		require.Nil(t, b.WhyNotBid(auction.Key{Slot: beside.Slot + 1, Parent: beside.Parent}, rank.Builder))
		b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{onChain.Root}, Published: true})
		require.Nil(t, b.WhyNotBid(beside, rank.Builder))
	}
}

func TestVotersJudgeASuspectWhoseRelayHasDied(t *testing.T) {
	asked := newBench()
	job := asked.claimAndFetch(bidOf(1))
	asked.everyNodeSays(job, auction.Dropped)
	suspicion := sent[*message.Claimed](asked)[0]

	importer := newBench().asVoter()
	importer.step(func() { importer.Receive(host.Direct(9), suspicion) })
	importer.step(func() { importer.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root, Supported: true}) })
	asked.step(func() { asked.Receive(host.Direct(1), job.news(auction.Rejected, "")) })
	retraction := sent[*message.Claimed](asked)[len(sent[*message.Claimed](asked))-1]

	for news, blames := range map[*message.Claimed]int{suspicion: 1, sent[*message.Claimed](importer)[0]: 0, retraction: 0} {
		b := newBench().asVoter()
		b.step(func() { b.Receive(host.Direct(9), suspicion) })
		b.step(func() { b.Receive(host.Direct(1), news) })
		b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root}) }) // its node has not executed the block
		b.runFor(slotDuration - inquiryTime)
		b.stillLack(b.Roster.AllVoters()...)
		b.runFor(slotDuration)
		require.Len(t, emitted[InvalidPayload](b), blames)
	}
}
