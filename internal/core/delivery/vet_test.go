package delivery

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

var decoy = SignedBlock{Key: key, Root: auction.Hash{8}}

// asVoter makes the bench's relay a voter in what it does about the chain.
func (b *bench) asVoter() *bench {
	b.Self.Voter = true
	return b
}

// supply answers the latest search, and brings the payload.
func (b *bench) supply() {
	asked := sent[*message.Locate](b)
	b.fromVoters(&message.Located{Locate: *asked[len(asked)-1], OnDisk: []auction.Bid{*bidOf(1)}})
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
}

func (b *bench) everyNodeSays(job Publish, verdict auction.Verdict) {
	b.step(func() { b.Published(job, verdict, "") })
	b.fromVoters(job.News(verdict, ""))
}

func TestABlockThatNoNodeHoldsClaimsNothing(t *testing.T) {
	b := newGloasBench(0).asVoter()
	b.step(func() { b.Deliver(1, decoy, false, 0) })
	b.supply()
	for range 3 {
		b.everyNodeSays(emitted[Publish](b)[0], auction.Rejected)
		b.runFor(release.SubmitPause)
	}
	require.Equal(t, auction.BlockRejected, emitted[host.Answer](b)[0].Refusal.Code)
	require.Empty(t, sent[*message.Claim](b))

	b.sees(false)
	b.supply()
	b.grant(onChain)
	require.Len(t, b.releases(), 1)
	require.Equal(t, onChain.Root, b.releases()[0].Root)
}

func TestABlockThatMayClaimItsSlotGoesToANodeInEveryRegion(t *testing.T) {
	b := newGloasBench(0).asVoter()
	b.hears(message.Publishes, message.Publishes, message.Publishes)
	b.step(func() { b.Deliver(1, decoy, false, 0) })
	b.step(func() { b.Published(emitted[Publish](b)[0], auction.Held, "") })
	require.Len(t, sent[*message.PublishFor](b), 3)
	require.Empty(t, emitted[host.SendPayload](b))
}

func TestAProposerThatHasSignedTwiceGetsAnEnvelopeOnlyOnVotes(t *testing.T) {
	b := newGloasBench(0).asVoter()
	b.step(func() { b.Deliver(1, onChain, false, 0) })
	b.step(func() { b.Deliver(2, decoy, false, 0) })
	require.ElementsMatch(t, []host.Answer{{Request: 1, Refusal: release.Equivocation}, {Request: 2, Refusal: release.Equivocation}}, emitted[host.Answer](b))
	require.True(t, b.Claims()[0].Contested, "peers must hear of it")
	require.True(t, sent[*message.Claimed](b)[0].Contested, "nobody pulls from a follower")

	b.sees(false)
	b.supply()
	b.runFor(3 * time.Second)
	require.Empty(t, sent[*message.Claim](b))
	b.sees(true)
	b.grant(onChain)
	require.Len(t, b.releases(), 1)
}

func TestARivalThatOnlyPeersHaveSeenAlsoMakesABlockWaitForVotes(t *testing.T) {
	contested := message.Claimed{Slot: key.Slot, Contested: true}
	for name, hear := range map[string]func(*bench){
		"by gossip": func(b *bench) { b.step(func() { b.MergeClaim(contested) }) },
		"by a vote": func(b *bench) { b.fromVoters(&message.ClaimVote{Claimed: contested}) },
		"by its claim": func(b *bench) {
			b.step(func() { b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{decoy.Root}}) })
		},
	} {
		b := newGloasBench(0).asVoter()
		hear(b)
		b.step(func() { b.Deliver(1, onChain, false, 0) })
		b.sees(false)
		b.runFor(time.Second)
		require.Empty(t, sent[*message.Claim](b), name)
		require.True(t, b.Claims()[0].Contested, name)
	}
}

func TestAVoterGoesOnUntilEachOfItsNodesHasTheEnvelope(t *testing.T) {
	b := newGloasBench(0).asVoter()
	b.step(func() {
		b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{onChain.Root}, Published: true, Imported: []auction.Hash{onChain.Root}})
	})
	b.runFor(time.Second)
	require.Empty(t, emitted[Publish](b), "its node lacks the block")
	require.Empty(t, emitted[host.Send](b))
	for attempt, verdict := range []auction.Verdict{auction.Unreachable, auction.Broadcast, auction.Broadcast} {
		looks := len(emitted[Look](b))
		b.runFor(release.SubmitPause)
		require.Greater(t, len(emitted[Look](b)), looks)
		require.Len(t, emitted[Publish](b), attempt, "nothing goes to a node that has not shown the block")
		b.sees(false)
		b.supply()
		require.Len(t, b.releases(), attempt+1)
		b.step(func() { b.Published(b.releases()[attempt], verdict, "") })
	}
	b.effects = nil
	b.runFor(release.SubmitPause)
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root, Enveloped: true}) })
	require.Empty(t, emitted[Publish](b))
	require.Empty(t, emitted[host.Send](b))
}

func TestVotesThatComeJustInTimeGetTheEnvelope(t *testing.T) {
	b := newGloasBench(2520 * ms)
	b.sees(false)
	b.step(func() { b.Deliver(1, onChain, false, 0) })
	b.prepare()
	b.runFor(3200 * ms)
	require.Empty(t, emitted[host.Answer](b))
	b.sees(true)
	b.grant(onChain)
	b.step(func() { b.Published(b.releases()[0], auction.Broadcast, "") })
	require.Equal(t, []host.Answer{{Request: 1, Bid: bidOf(1)}}, emitted[host.Answer](b))
}

func TestVotesEndThePauseOfNodesThatDoubtedTheBlock(t *testing.T) {
	b := newGloasBench(time.Second).asVoter()
	b.sees(false)
	b.supply()
	b.grant(onChain)
	for answered := 0; b.NetworkTime < b.UnsupportedBy(key.Slot); b.runFor(10 * ms) {
		for ; answered < len(b.releases()); answered++ {
			b.step(func() { b.Published(b.releases()[answered], auction.Unproven, "") })
		}
	}
	b.effects = nil
	b.sees(true)
	b.runFor(release.PublishPatience)
	require.NotEmpty(t, b.releases())
}

func TestTheBlockWithTheVotesGetsItsEnvelopeThoughAValidRivalCameFirst(t *testing.T) {
	b := newGloasBench(0).asVoter()
	b.sees(true)
	b.supply()
	b.grant(decoy)
	var breach error
	if b.runFor(slotDuration); len(b.releases()) == 0 {
		breach = errors.New("no envelope follows, so the stake pays unless the proposer is slashed")
	}
	knownbug.Expect(t, "D4", breach)
}

// Nodes that have seen a rival refuse an envelope, until its block has the votes.
func TestABlockIsNotCalledRejectedWhileItsEnvelopeMayFollow(t *testing.T) {
	for verdict, want := range map[auction.Verdict]auction.Code{auction.Rejected: auction.Unavailable, auction.InvalidPayload: auction.BlockRejected} {
		b := newGloasBench(0).asVoter()
		b.sees(false)
		b.step(func() { b.Deliver(1, onChain, false, 0) })
		b.supply()
		b.grant(onChain)
		for range 3 {
			b.everyNodeSays(b.releases()[0], verdict)
			b.runFor(release.SubmitPause)
		}
		require.Equal(t, want, emitted[host.Answer](b)[0].Refusal.Code)

		b.effects = nil
		b.sees(true)
		b.supply()
		b.grant(onChain)
		require.NotEmpty(t, b.releases())
	}
}
