package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// changeTo has the follower take voter 0's seat from slot 10. Until it is over, the old roster is in hand.
func (n *network) changeTo(over bool) {
	next, err := n.links.Roster.WithVoters([]roster.RelayID{1, 2, follower})
	require.NoError(n, err)
	view := replicated.View{Roster: next, Serial: 1, From: 10, Previous: n.links.Roster, Former: n.links.Roster.AllVoters()}
	if over {
		view.Previous = nil
	}
	for _, r := range n.relays {
		r.config.Group.SetView(view)
		r.config.Repaired = nil
	}
	n.refilling[follower].Store(true)
}

func TestAQueryAsksTheRosterThatHadItsSlots(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, 0)
	n.refilling[1].Store(true) // it was the other holder
	n.changeTo(false)
	require.Equal(t, []int64{10}, n.find(Received, inSlot(5)))
	require.Equal(t, []int64{10}, n.find(Received, unfiltered))

	n.links.SetDown(true, 0)
	_, err := n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
}

func TestAQueryNeedsNoNewVoterThatHasYetToStart(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, 0, 1)
	n.changeTo(false)
	n.links.SetDown(true, follower)
	require.Equal(t, []int64{10}, n.find(Received, inSlot(5)))
	require.Equal(t, []int64{10}, n.find(Received, unfiltered))
}

func TestTheVotersThatStayedAnswerForALeaverUnlessOneHasLostItsDisk(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, 0, 1)
	n.changeTo(true)
	n.links.SetDown(true, 0)
	require.Equal(t, []int64{10}, n.find(Received, inSlot(5)))

	n.refilling[1].Store(true)
	_, err := n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)

	// One that was wiped after the change knows of no leaver, and soon takes its refill for ended.
	n.refilling[1].Store(false)
	require.NoError(t, n.relays[1].config.Store.SetWholeFrom(20))
	_, err = n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
}

func TestVotersThatCannotNameTheLeaversDoNotAnswerForThem(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, 0)
	n.changeTo(true)
	for _, r := range n.relays {
		view := r.delivered.View()
		view.Former, view.Untraced = nil, true
		r.config.Group.SetView(view)
	}
	_, err := n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
}

func TestRestoredVotersThatMayHaveForgottenARosterDoNotAnswerForIt(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, follower)
	for id, r := range n.relays {
		n.refilling[id].Store(true)
		r.config.Group.SetRecovering(true)
	}
	_, err := n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
}

// The follower had the slot's bid under a roster that relay 2 never saw.
func TestARelayThatSkippedARosterDoesNotTakeTheOneBeforeForTheLast(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, follower)
	n.changeTo(true)
	view := n.relays[2].delivered.View()
	view.Previous, view.Skipped = n.links.Roster, true
	n.relays[2].config.Group.SetView(view)
	rows, err := n.relays[2].Find(t.Context(), slotQuery(5))
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

// Relays 1 and 2 are a quorum of the last roster, whose own leaver has the bid.
func TestTheLastRosterDoesNotAnswerForALeaverThatItStillNeeded(t *testing.T) {
	n := newNetwork(t)
	n.changeTo(false)
	for _, r := range n.relays {
		view := r.delivered.View()
		view.Former, view.Undrained = append(view.Former, 9), true
		r.config.Group.SetView(view)
	}
	n.refilling[0].Store(true)
	_, err := n.relays[2].Find(t.Context(), slotQuery(5))
	requireRefusal(t, err, auction.Unavailable)
}

func TestAVoterThatDeletedUnauditedBidsDoesNotAnswerForASilentOne(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, 0)
	n.links.SetDown(true, 0)
	require.NoError(t, n.relays[1].config.Store.Abandon(6)) // it was the other holder
	_, err := n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
	require.Empty(t, n.find(Received, inSlot(closedSlot+10)))
}

func TestARelayThatMissedAChangeAnswersNoQuery(t *testing.T) {
	n := newNetwork(t)
	n.links.SetDown(true, 0)
	n.relays[1].config.Group.SetYielding(0)
	for _, kind := range []Kind{Delivered, Received} {
		_, err := n.relays[2].Find(t.Context(), All(kind))
		requireRefusal(t, err, auction.Unavailable)
	}
}

// On a busy machine, so many rows would outlast a real timeout.
func TestASlotWithVeryManyBidsCanBeListed(t *testing.T) { bubble.Test(t, listVeryManyBids) }

func listVeryManyBids(t *testing.T) {
	n := newNetwork(t)
	rows := make([]Row, maxScan+4)
	for i := range rows {
		rows[i] = Row{ID: auction.Hash(auction.Wei(uint64(i))), Key: auction.Key{Slot: auction.Slot(3 + min(i, 2))}}
	}
	// No voter has them all, and all have one value.
	n.leave(0, rows[:maxScan+3], nil)
	n.leave(1, rows[maxScan:], nil)
	q := All(Received)
	limited := q
	limited.Oldest, limited.Newest = 5, 5
	best, err := n.relays[0].Find(t.Context(), limited)
	require.NoError(t, err)
	require.Len(t, best, q.Limit)

	q.PastFirstSlot = true
	var listed []Row
	for more := true; more; {
		part, err := n.relays[0].gather(t.Context(), q)
		require.NoError(t, err)
		require.LessOrEqual(t, len(part), maxScan)
		listed = append(listed, part...)
		require.LessOrEqual(t, len(listed), len(rows), "a part repeats rows")
		q, more = q.Rest(part)
	}
	slices.Reverse(listed)
	require.True(t, slices.Equal(rows[1:], listed), "all of slot 5 and a row of slot 4, but got %d rows", len(listed))
}

func slotQuery(slot auction.Slot) Query {
	q := All(Received)
	q.Oldest, q.Newest = slot, slot
	return q
}
