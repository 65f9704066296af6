package slots

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

func TestAnOrphanedBlockIsNotDeliveredAfterARestart(t *testing.T) {
	r, row := newRelay(), ledger.Row{Key: key, Rank: ours.Rank}
	r.nextBuildsOn(key.Parent)
	r.now = network.SlotStart(slot + 5)
	require.Equal(t, Missed, r.OutcomeOf(row))
	r.restart()
	require.Equal(t, Unknown, r.OutcomeOf(row))
}

func TestASlotIsNotUnsoldOnTheWordOfRelaysThatRestarted(t *testing.T) {
	a, b, c := newRelay(), newRelay(), newRelay()
	a.serves()
	a.restart()
	a.Opened(auction.Opening{Key: key})
	b.nextBuildsOn(key.Parent)
	story := tell(t, a, b, c)
	require.Equal(t, Unknown, story.Outcome, story.Cause)
	require.Contains(t, story.Cause, "1 of 3 relays have restarted")

	b = newRelay()
	b.nextBuildsOn(auction.Hash{9})
	require.Equal(t, Unsold, tell(t, a, b, c).Outcome, "the chain has a block from elsewhere")
}

func TestARelayThatIsCutOffDoesNotKnowWhoseBlockWasSigned(t *testing.T) {
	r := newRelay()
	r.getsBlock(ours.Rank.BlockHash, unavailable)
	r.nextBuildsOn(ours.Rank.BlockHash)
	r.now = network.SlotStart(slot + 1)
	replies := []survey.Reply[[]Record]{{Relay: "a", Answer: new(r.Summaries(Span{slot, 1}))}, {Relay: "b"}, {Relay: "c"}}
	require.Equal(t, Unknown, r.story(slot, nil, replies).Outcome)
}

func TestBidsThatAllFailedMakeASlotRefused(t *testing.T) {
	r := newRelay()
	r.HeaderAnswered(t.Context(), slot, auction.Rank{}, nil)
	for _, err := range []error{auction.Refuse(auction.Outbid, "beaten"), auction.Refuse(auction.Outbid, "beaten"), unavailable} {
		r.BidAnswered(key, ours.Rank, err)
	}
	story := tell(t, r)
	require.Equal(t, Refused, story.Outcome)
	require.Equal(t, "every bid was refused: a answered unavailable: no quorum", story.Cause)
}

func TestAReorgAfterTheAuctionLeavesItsBestBid(t *testing.T) {
	r := newRelay()
	r.Leading(ours)
	r.now = r.now.Add(11 * time.Second)
	r.Observe(auction.FeedView{Words: []auction.Word{{Key: key, Stance: auction.Orphaned}}})
	require.Equal(t, &Winner{Bid: bidOf(key, ours.Rank)}, tell(t, r).Winner)
}

func TestASlotThatHasYetToComeIsNotCalledOld(t *testing.T) {
	require.Contains(t, newRelay().story(slot+50, nil, nil).Cause, "it is not over")
}

func TestABlockIsMissedIfMostRelaysSeeTheChainGoOnWithoutIt(t *testing.T) {
	block, rival := ours.Rank.BlockHash, auction.Hash{9}
	reorged := func(rival auction.Hash) *relay {
		r := newRelay()
		r.nextBuildsOn(block)
		r.nextBuildsOn(rival)
		r.Observe(auction.FeedView{Words: []auction.Word{{Key: auction.Key{Slot: slot + 1, Parent: block}, Stance: auction.Orphaned}}})
		return r
	}
	steady := func() *relay {
		r := newRelay()
		r.Observe(auction.FeedView{Openings: []auction.Opening{{Key: auction.Key{Slot: slot + 1, Parent: block}}}})
		r.Published(ours, 0, auction.Broadcast, "")
		return r
	}
	require.Equal(t, Missed, tell(t, steady(), reorged(rival), reorged(rival)).Outcome)
	require.Equal(t, Delivered, tell(t, steady(), steady(), reorged(rival)).Outcome)
	require.Equal(t, Delivered, tell(t, steady(), steady(), reorged(key.Parent)).Outcome)

	blank := newRelay()
	blank.restart()
	require.Equal(t, Unknown, tell(t, steady(), blank, reorged(key.Parent)).Outcome)

	// Only the publisher's node has the block, and the others have heard of its auction.
	without := func() *relay {
		r := newRelay()
		r.nextBuildsOn(block)
		r.Observe(auction.FeedView{Openings: []auction.Opening{{Key: auction.Key{Slot: slot + 1, Parent: key.Parent}}}})
		r.sale = &Winner{Bid: bidOf(key, ours.Rank), Signed: true}
		return r
	}
	require.True(t, tell(t, without()).disputed, "so its review asks the others")
	require.Equal(t, Missed, tell(t, steady(), without(), without()).Outcome)
	require.Equal(t, Delivered, tell(t, steady(), steady(), without()).Outcome)

	r := reorged(rival)
	r.now = network.SlotStart(slot + 2)
	require.Equal(t, Missed, r.OutcomeOf(ledger.Row{Key: key, Rank: ours.Rank}))
}

func TestASlotIsNotRefusedIfARelayThatMayHaveServedItHasRestarted(t *testing.T) {
	a, b, c := newRelay(), newRelay(), newRelay()
	a.restart()
	b.HeaderAnswered(t.Context(), slot, auction.Rank{}, unavailable)
	b.nextBuildsOn(key.Parent)
	require.Equal(t, Unknown, tell(t, a, b, c).Outcome)
	require.Equal(t, Refused, tell(t, b, c).Outcome)
}

func TestARelayThatSleptThroughASlotIsNoWitnessThatNoBlockCame(t *testing.T) {
	a, b, c := newRelay(), newRelay(), newRelay()
	a.serves()
	b.nextBuildsOn(key.Parent)
	a.now = network.SlotStart(slot + 4)
	a.getsBlock(ours.Rank.BlockHash, unavailable)
	a.Slept(slot)
	require.Equal(t, Unknown, tell(t, b, a, c).Outcome)
}

func TestARelayThatHasLeftIsSilentOnTheSlotsThatItHad(t *testing.T) {
	r := newRelay()
	r.nextBuildsOn(key.Parent)
	r.now = network.SlotStart(slot + 1)
	replies := []survey.Reply[[]Record]{{Relay: "a", Answer: new(r.Summaries(Span{slot, 1}))}}
	r.Left("b", slot)
	require.Equal(t, Unsold, r.story(slot, nil, r.withLeavers(slot, replies)).Outcome)
	r.Left("c", slot+1)
	story := r.story(slot, nil, r.withLeavers(slot, replies))
	require.Equal(t, Unknown, story.Outcome)
	require.Equal(t, []string{"c"}, story.Silent)
}

func TestABlockThatWaitedOutALongPauseIsRecorded(t *testing.T) {
	const paused = 48 * time.Second
	r := newRelay()
	r.serves()
	r.now = r.now.Add(paused)
	r.BlockAnswered(context.WithValue(t.Context(), arrivalKey{}, arrival{at: time.Now().Add(-paused)}), slot, ours.Rank.BlockHash, true, tooLate)
	story := tell(t, r)
	require.Equal(t, Missed, story.Outcome, story.Cause)
	require.False(t, story.ProposersFault)
}

func TestARestartedRelaysRecordIsToldAsPartial(t *testing.T) {
	a, b := newRelay(), newRelay()
	b.Observe(auction.FeedView{Openings: []auction.Opening{{Key: key}}})
	b.Leading(ours)
	a.BidAnswered(key, ours.Rank, nil)
	a.now = a.now.Add(1500 * time.Millisecond)
	a.restart()
	a.Opened(auction.Opening{Key: key})
	a.Leading(ours)
	for _, story := range []Story{tell(t, a, b), tell(t, a)} {
		var page strings.Builder
		require.NoError(t, story.Write(&page))
		require.Contains(t, page.String(), "Only part of the slot is on record at a")
		require.Contains(t, page.String(), "of at least 1 received and 1 saved")
		require.NotContains(t, page.String(), "not announced")
		require.NotRegexp(t, `1\.5|1500`, page.String(), "the restart's time")
	}
}
