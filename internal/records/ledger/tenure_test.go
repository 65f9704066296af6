package ledger

import (
	"encoding/json"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// aging keeps bids for 100 slots.
type aging struct {
	*network
	t          *testing.T
	traceSlots auction.Slot
}

// newAging has three bids of slot 950, each on two voters.
func newAging(t *testing.T, traceSlots auction.Slot) aging {
	n := aging{newNetwork(t), t, traceSlots}
	n.reach(closedSlot)
	n.bid(950, 0, 10, 0, 1)
	n.bid(950, 0, 20, 1, 2)
	n.bid(950, 0, 30, 2, 0)
	return n
}

// reach applies retention at every relay, as of a slot.
func (n aging) reach(closed auction.Slot) {
	for _, r := range n.relays {
		r.config.TraceSlots, r.config.Closed = n.traceSlots, func() auction.Slot { return closed }
		r.config.KeepFrom = func(newest auction.Slot) auction.Slot { return newest - 100 }
		r.Retire(closed - 100)
		require.NoError(n, r.config.Store.DeleteBefore(closed-100))
		require.NoError(n, r.prune())
	}
}

func (n aging) requireRefused(code auction.Code, narrow func(*Query)) {
	n.t.Helper()
	q := All(Received)
	narrow(&q)
	_, err := n.relays[follower].Find(n.Context(), q)
	requireRefusal(n.t, err, code)
}

func TestAnExpiredSlotSaysSo(t *testing.T) {
	n := newAging(t, 0)
	n.reach(1050)
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
	n.reach(1051)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, inSlot(951)))
	require.Empty(t, n.find(Delivered, inSlot(950)))
	n.links.Ports[1].Down.Store(true)
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestTracesOutliveTheirBidsForTheirOwnPeriod(t *testing.T) {
	n := newAging(t, 500)
	for _, closed := range []auction.Slot{1051, 1550} {
		n.reach(closed)
		require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
	}
	n.reach(1551)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, byBuilder(0)))

	n.traceSlots = 900
	n.reach(1552)
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestTracesThatWipesHaveThinnedAreNeverListedAsWhole(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	n.wipe(0, 1051)
	n.reach(1052)
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))

	n.links.Ports[1].Down.Store(true)
	n.requireRefused(auction.Unavailable, inSlot(950))
	n.requireRefused(auction.Unavailable, byBuilder(0))

	n.links.Ports[1].Down.Store(false)
	n.wipe(1, 1052)
	n.reach(1053)
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestBidsThatAreDeletedWithoutRowsEndATenure(t *testing.T) {
	n := newAging(t, 500)
	for _, r := range n.relays[:2] {
		require.NoError(t, r.config.Store.DeleteBefore(951))
	}
	n.reach(1052)
	n.requireRefused(auction.Expired, inSlot(950))
}

// wipe gives a voter an empty disk, whose refill ends at a slot.
func (n aging) wipe(id roster.RelayID, closed auction.Slot) {
	n.start(id, n.t.TempDir())
	n.relays[id].delivered.Refill(n.t.Context())
	require.NoError(n, n.relays[id].config.Store.SetWholeFrom(closed))
}

func TestTracesThatAreTakenUpLateCoverEveryBidThatWasKept(t *testing.T) {
	for _, refilledAt := range []auction.Slot{0, 960} {
		n := aging{newNetwork(t), t, 500}
		n.bid(950, 0, 10, 0, 1)
		for _, r := range n.relays {
			require.NoError(t, r.config.Store.SetWholeFrom(refilledAt))
		}
		n.reach(1200)
		require.Equal(t, []int64{10}, n.find(Received, inSlot(950)))
	}
}

// loseBids has voters write their rows, and then lose slot 950's bids, as a full disk or an old backup does.
func (n aging) loseBids(voters ...roster.RelayID) {
	for _, id := range voters {
		r := n.relays[id]
		r.tend(n.t.Context(), closedSlot)
		require.NoError(n, r.config.Store.Abandon(951))
		require.NoError(n, r.config.Store.SetWholeFrom(1060))
	}
}

func TestRowsCountThoughTheirBidsWereLostAfterwards(t *testing.T) {
	n := newAging(t, 500)
	n.loseBids(0, 1)
	n.reach(1061)
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
	n.reach(1551)
	n.requireRefused(auction.Expired, inSlot(950))
}

// Relay 1's refill may have put its bid on relay 0, after the backup that relay 0 was restored from.
func TestAFirstHolderAndALastOneMakeNoQuorum(t *testing.T) {
	n := newAging(t, 500)
	n.loseBids(0)
	n.wipe(1, 1010)
	n.reach(1010)
	n.reach(1061)
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
	n.links.Ports[2].Down.Store(true)
	n.requireRefused(auction.Unavailable, inSlot(950))

	_, err := roster.New(marked(votersOf(n.links.Roster), false))
	require.Error(t, err, "v0.6.0 must pass over a firsthand tenure")
}

// Voter 0 is read before repair gives it the bid, and voter 1 after it has deleted its own copy.
func TestABidThatMovesDuringAQueryIsNotLeftOut(t *testing.T) {
	n, q := newNetwork(t), All(Received)
	n.bid(950, 0, 10, 1, 2)
	n.links.Ports[2].Down.Store(true)
	n.relays[1].config.Repaired = sync.OnceValue(func() bool {
		n.bid(950, 0, 10, 0)
		return n.relays[1].config.Store.DeleteBefore(951) == nil
	})
	byBuilder(0)(&q)
	rows, err := n.relays[0].Find(t.Context(), q)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Equal(t, []int64{10}, n.find(Received, byBuilder(0)))
}

func TestTracesThatComeWithAShorterRetentionCoverEveryBidThatWasKept(t *testing.T) {
	n := aging{newNetwork(t), t, 500}
	n.bid(950, 0, 10, 0, 1)
	for _, r := range n.relays {
		require.NoError(t, r.config.Store.DeleteBefore(900))
		require.NoError(t, r.config.Store.SetWholeFrom(960))
	}
	n.reach(1200)
	require.Equal(t, []int64{10}, n.find(Received, inSlot(950)))
}

func TestADiskVouchesUnderItsRelaysNewKey(t *testing.T) {
	seated := func(ids ...roster.RelayID) (voters []roster.Member) {
		for region, id := range ids {
			voters = append(voters, roster.Member{ID: id, Region: roster.Region(region), Voter: true})
		}
		return voters
	}
	today, err := roster.New(seated(0, 3, 4))
	require.NoError(t, err)
	kept := func(owner roster.RelayID) holding {
		return holding{Expiry: expiry{Below: 100, Tenures: []tenure{tenure{0, 100, seated(0, 1, 2)}.inheritedFrom(owner)}}}
	}
	blank := holding{Expiry: expiry{Below: 100}}
	judge := func(heard map[roster.RelayID]holding) error {
		return (&coverage{newest: today, heard: heard}).checkExpiry(Query{Oldest: 50, Newest: 50}, nil)
	}
	require.NoError(t, judge(map[roster.RelayID]holding{0: blank, 3: kept(1), 4: kept(2)}))
	require.ErrorIs(t, judge(map[roster.RelayID]holding{0: blank, 3: kept(1), 4: kept(1)}), errExpired)
	require.ErrorIs(t, judge(map[roster.RelayID]holding{0: blank, 3: kept(1)}), errIncomplete)

	_, err = roster.New(kept(1).Expiry.Tenures[0].Voters)
	require.Error(t, err, "v0.6.0 must pass over an inherited tenure")
}

func TestOneDisksWordCountsOnceWhereverItIsRestored(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	n.wipe(1, 1051)
	n.wipe(2, 1051)
	backup, err := n.relays[0].table.claim(tenuresKey)
	require.NoError(t, err)
	require.NoError(t, n.relays[1].table.setClaim(tenuresKey, nil, backup))
	n.reach(1052)
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestTenuresOutlastARollback(t *testing.T) {
	n := newAging(t, 500)
	n.loseBids(0, 1)
	n.reach(1061)
	for _, r := range n.relays {
		all, stored, err := r.readTenures()
		require.NoError(t, err)
		known, err := json.Marshal(map[string]any{"List": all.List, "Retired": all.Retired, "Growing": all.Growing, "From": all.From, "WholeFrom": all.WholeFrom})
		require.NoError(t, err)
		require.NoError(t, r.table.setClaim(tenuresKey, stored, known))
	}
	n.reach(1062)
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
}

// A disk that hovers at its reserve begins a tenure after each deletion.
func TestShortTenuresDoNotCrowdOutALongOne(t *testing.T) {
	list := []tenure{{End: 1000}}
	for i := range auction.Slot(2 * maxTenures) {
		list = appended(list, tenure{First: 1001 + 2*i, End: 1002 + 2*i})
	}
	require.Len(t, list, maxTenures)
	require.True(t, list[0].has(500))
}

func TestATenureCoversItsRostersLastSlots(t *testing.T) {
	n := newAging(t, 500)
	n.bid(closedSlot+2, 0, 10, 0, 1)
	for _, r := range n.relays {
		r.config.Group.SetView(replicated.View{Roster: n.links.Roster, Serial: 1, From: closedSlot + 3, Previous: n.links.Roster})
	}
	n.reach(closedSlot + 1)
	n.reach(1200)
	require.Equal(t, []int64{10}, n.find(Received, inSlot(closedSlot+2)))
}

// A crash can mark a bid as unlisted again, and a start on a full disk then delete it.
func TestABidThatHasItsRowEndsNoTenureByGoing(t *testing.T) {
	n := newAging(t, 500)
	bid := n.bid(950, 0, 40, 0, 1)
	n.loseBids(0, 1)
	for _, r := range n.relays[:2] {
		require.NoError(t, r.addRows([]auction.Ref{bid.Ref()}))
	}
	n.reach(1061)
	require.Equal(t, []int64{40, 30, 20, 10}, n.find(Received, inSlot(950)))
}
