package ledger

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

func (l *Ledger) refill(ctx context.Context) {
	l.delivered.Refill(ctx)
	l.book.Refill(ctx)
}

func (n *network) up() (relays []*Ledger) {
	for id, r := range n.relays {
		if !n.links.Ports[id].Down.Load() {
			relays = append(relays, r)
		}
	}
	return relays
}

// record does what Run would at each relay that is up. Slots that cannot be closed stay open.
func (n *network) record() {
	for _, r := range n.up() {
		if r.votes() {
			_ = r.closeAll(n.Context(), span{0, r.settledBelow()})
		}
	}
	for _, r := range n.up() {
		for _, peer := range n.up() {
			if r != peer && peer.votes() {
				require.NoError(n, r.book.Pull(n.Context(), peer.config.Self))
			}
		}
		for more := true; more; {
			var err error
			more, err = r.tend(n.Context())
			require.NoError(n, err)
		}
	}
}

// aging keeps bids for 100 slots.
type aging struct {
	*network
	t          *testing.T
	traceSlots auction.Slot
}

// newAging has three bids of slot 950, each on two voters.
func newAging(t *testing.T, traceSlots auction.Slot) aging {
	n := aging{newNetwork(t), t, traceSlots}
	n.bid(950, 0, 10, 0, 1)
	n.bid(950, 0, 20, 1, 2)
	n.bid(950, 0, 30, 2, 0)
	return n
}

func (n aging) recordBelow(settled auction.Slot) {
	for _, r := range n.relays {
		r.config.TraceSlots, r.config.KeepFrom = n.tracePeriod, func(newest auction.Slot) auction.Slot { return max(newest, 100) - 100 }
		r.config.Closed = func() auction.Slot { return settled }
		r.config.SettledBelow = r.config.Closed
	}
	n.record()
}

func (n aging) tracePeriod() auction.Slot { return n.traceSlots }

// reach applies retention at every relay that is up, as of a slot.
func (n aging) reach(closed auction.Slot) {
	n.recordBelow(closed - 1)
	for _, r := range n.up() {
		before := r.Expirable(closed - 100)
		r.Retire(before)
		require.NoError(n, r.config.Store.DeleteBefore(before))
	}
	n.recordBelow(closed)
}

// wipe gives a voter an empty disk, whose refill ends at a slot.
func (n aging) wipe(id roster.RelayID, closed auction.Slot) {
	n.start(id, n.t.TempDir())
	n.relays[id].refill(n.t.Context())
	require.NoError(n, n.relays[id].config.Store.SetWholeFrom(closed))
}

func (n aging) requireRefused(code auction.Code, narrow func(*Query)) {
	n.t.Helper()
	q := All(Received)
	narrow(&q)
	_, err := n.relays[follower].Find(n.Context(), q)
	requireRefusal(n.t, err, code)
}

func (n aging) requireWhole() {
	n.t.Helper()
	require.Equal(n.t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
}

func TestAnExpiredSlotSaysSo(t *testing.T) {
	n := newAging(t, 0)
	n.reach(1050)
	n.requireWhole()
	n.reach(1052)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, inSlot(952)))
	require.Empty(t, n.find(Delivered, inSlot(950)))
	n.links.Ports[1].Down.Store(true)
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestTracesOutliveTheirBidsForTheirOwnPeriod(t *testing.T) {
	n := newAging(t, 500)
	for _, closed := range []auction.Slot{1051, 1550} {
		n.reach(closed)
		n.requireWhole()
	}
	n.reach(1552)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, byBuilder(0)))
	held, err := n.relays[0].book.scanKeys([]byte{filterPrefix}, []byte{filterPrefix + 1}, kv.Ascending, 0)
	require.NoError(t, err)
	require.Empty(t, held, "the index has gone too")

	n.traceSlots = 900
	n.wipe(0, 1552)
	n.wipe(1, 1552)
	n.reach(1554)
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestOneVotersRetentionEndsNoList(t *testing.T) {
	n := newAging(t, 0)
	n.record()
	require.NoError(t, n.relays[2].config.Store.DeleteBefore(951))
	n.recordBelow(1010)
	n.wipe(0, 1010)
	n.wipe(1, 1010)
	n.recordBelow(1011)
	n.requireWhole()
}

func TestTracesOutliveWipesInTurnAndTogether(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	for id := range roster.RelayID(3) {
		n.wipe(id, 1060)
	}
	n.start(0, t.TempDir())
	n.start(1, t.TempDir())
	n.requireWhole()
	n.links.SetDown(true, 2)
	n.requireRefused(auction.Unavailable, inSlot(950))
	n.requireRefused(auction.Unavailable, byBuilder(0))
}

// This was A32.
func TestVotersThatWereRefilledBeforeTheirBackupsKeepTheTraces(t *testing.T) {
	n := newAging(t, 500)
	for _, r := range n.relays[:2] {
		require.NoError(t, r.config.Store.SetWholeFrom(960))
	}
	n.record()
	for _, r := range n.relays[:2] {
		require.NoError(t, r.config.Store.Abandon(951))
		require.NoError(t, r.config.Store.SetWholeFrom(1060))
	}
	n.reach(1061)
	n.requireWhole()
}

func TestAVoterThatDoubtsItsBidsStillAnswersForRecordedSlots(t *testing.T) {
	n := newAging(t, 0)
	n.record()
	n.links.SetDown(true, 2)
	require.NoError(t, n.relays[0].config.Store.SetWholeFrom(repair.Refilling))
	n.requireWhole()
	n.requireRefused(auction.Unavailable, inSlot(closedSlot))
}

// This is the part of A34 that is fixed.
func TestAPowerCutDuringAWriteLeavesEveryOtherSlotListed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := cutPowerDuringAWrite(t)
		require.Equal(t, []int64{10}, n.find(Received, inSlot(950)))
		require.Empty(t, n.find(Received, inSlot(952)))
		n.requireRefused(auction.Unavailable, inSlot(951))
		n.links.SetDown(false, 2)
		require.Equal(t, []int64{20}, n.find(Received, inSlot(951)))
	})
}

func loseOpenPackOf(t *testing.T, disk vfs.FS, bid *auction.Bid) {
	dir := disk.PathJoin(storetest.Dir, "open")
	names, err := disk.List(dir)
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.Open(disk.PathJoin(dir, name))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		if bytes.Contains(content, bid.ID[:]) {
			require.NoError(t, disk.Remove(disk.PathJoin(dir, name)))
		}
	}
}

func TestBidsThatAreDeletedBeforeTheirRecordLeaveNoShortList(t *testing.T) {
	n := newAging(t, 500)
	for _, r := range n.relays[:2] {
		require.NoError(t, r.config.Store.DeleteBefore(951))
	}
	n.requireRefused(auction.Expired, inSlot(950))
	n.reach(1052)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Equal(t, []int64{30, 20}, n.find(Received, byBuilder(0)), "what was left is kept")
	require.Zero(t, n.relays[0].Pending())
}

func TestNoBidExpiresBeforeItsSlotIsRecorded(t *testing.T) {
	n := newAging(t, 500)
	n.links.SetDown(true, 1, 2)
	n.reach(2000)
	r := n.relays[0]
	require.LessOrEqual(t, r.config.Store.ExpiredBelow(), auction.Slot(950))
	require.Positive(t, r.Pending())
	n.links.SetDown(false, 1, 2)
	n.traceSlots = 5000
	n.reach(2002)
	require.EqualValues(t, 1902, r.config.Store.ExpiredBelow())
	require.Zero(t, r.Pending())
	n.requireWhole()
}

func TestASlotStaysOpenWhileABidMayBeOnlyAtASilentVoter(t *testing.T) {
	n := newAging(t, 500)
	n.refilling[1].Store(true)
	n.start(1, t.TempDir())
	n.relays[1].refill(t.Context())
	n.links.SetDown(true, 0)
	n.record()
	n.requireRefused(auction.Unavailable, inSlot(950))
	n.links.SetDown(false, 0)
	n.record()
	n.links.SetDown(true, 0)
	n.requireWhole()
}

func TestTheLastSlotsOfARosterAreRecordedUnderTheNext(t *testing.T) {
	n := newAging(t, 500)
	n.bid(closedSlot+2, 0, 10, 0, 1)
	for _, r := range n.relays {
		r.config.Group.SetView(replicated.View{Roster: n.links.Roster, Serial: 1, From: closedSlot + 3, Previous: n.links.Roster})
	}
	for _, r := range n.relays {
		r.refill(t.Context())
	}
	n.reach(closedSlot + 1)
	n.reach(1200)
	require.Greater(t, n.relays[0].config.Store.ExpiredBelow(), auction.Slot(closedSlot+2))
	require.Equal(t, []int64{10}, n.find(Received, inSlot(closedSlot+2)))
}

func TestOnlyVotersThatHaveSettledASlotCloseIt(t *testing.T) {
	n := newNetwork(t)
	n.relays[0].config.SettledBelow = func() auction.Slot { return closedSlot + 10 }
	n.record()
	gaps, err := n.relays[0].gapsIn(span{closedSlot, closedSlot + 10})
	require.NoError(t, err)
	require.Equal(t, spans{{closedSlot, closedSlot + 10}}, gaps)

	n.relays[0].config.SettledBelow = func() auction.Slot { return closedSlot }
	require.True(t, n.relays[0].IsSettled(closedSlot+9), "a clock that goes back opens no slot again")
}

func TestABidThatWasNeverSavedJoinsTheRecordWhenItsHolderReturns(t *testing.T) {
	n := newAging(t, 500)
	n.bid(950, 0, 40, 2)
	n.links.SetDown(true, 2)
	n.record()
	n.links.SetDown(false, 2)
	require.NoError(t, n.relays[2].book.Pull(t.Context(), 0)) // so that it has nothing to close
	n.record()
	n.links.SetDown(true, 2)
	require.Equal(t, []int64{40, 30, 20, 10}, n.find(Received, inSlot(950)))
}

func TestARefilledVoterVouchesForNoSlotThatItsHoldersHadDeleted(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	n.bid(950, 0, 10, 0, 1)
	for _, r := range n.relays[:2] {
		r.Retire(951)
		require.NoError(t, r.config.Store.DeleteBefore(951))
	}
	n.wipe(0, 1060)
	n.wipe(1, 1060)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, inSlot(951)))

	for slot, want := range map[auction.Slot]bool{950: true, 951: false} {
		lapsed, err := n.relays[2].HasLapsed(t.Context(), slot)
		require.NoError(t, err)
		require.Equal(t, want, lapsed)
	}
	n.links.SetDown(true, 0)
	_, err := n.relays[2].HasLapsed(t.Context(), 951)
	requireRefusal(t, err, auction.Unavailable)
}

func TestSlotsThatExpiredSinceEveryBackupDoNotPassForEmpty(t *testing.T) {
	n := newAging(t, 500)
	for _, r := range n.relays {
		r.unseen.sinceUse = span{960, 1200}
		require.NoError(t, r.Doubt())
		require.NoError(t, r.config.Store.SetWholeFrom(1200))
	}
	n.reach(1200)
	n.requireWhole()
	n.requireRefused(auction.Expired, inSlot(960))
}

func TestFactsFromAnyRelayAreKeptOnceAndExpireWithTheirSlot(t *testing.T) {
	n := newAging(t, 500)
	n.links.SetDown(true, 0, 1, 2)
	require.Error(t, n.relays[follower].NoteNow(t.Context(), 950, Sold, []byte("a")))
	n.links.Settle(t)
	n.links.SetDown(false, 0, 1, 2)
	for range 2 {
		n.relays[1].Note(950, Offered, []byte("b"))
		n.relays[1].Note(closedSlot+1, Offered, []byte("open"))
		for _, r := range n.relays {
			require.NoError(t, r.sendNotes(t.Context()))
		}
	}
	n.reach(1051)
	n.wipe(1, 1051)
	n.links.SetDown(true, 0)
	record, err := n.relays[follower].Record(t.Context(), 950)
	require.NoError(t, err)
	require.Len(t, record.Bids, 3)
	require.Equal(t, []Fact{{Offered, 1, []byte("b")}, {Sold, follower, []byte("a")}}, record.Facts)
	facts, err := n.relays[2].Facts(t.Context(), closedSlot+1)
	require.NoError(t, err)
	require.Empty(t, facts, "none is sent during its auction")
	require.Zero(t, n.relays[follower].book.Count(), "a follower keeps no record")

	n.links.SetDown(false, 0)
	n.reach(1552)
	_, err = n.relays[follower].Record(t.Context(), 950)
	requireRefusal(t, err, auction.Expired)
	sheets, err := n.relays[0].book.sheetsOf(950, factsPart)
	require.NoError(t, err)
	require.Empty(t, sheets)
}

func FuzzSheets(f *testing.F) {
	rows := oneBlock(5, 10, 20)
	f.Add(closingSheets(span{2, 6}, rows[:1], true)[0], closingSheets(span{4, 6}, rows, false)[0])
	f.Fuzz(func(t *testing.T, a, b []byte) {
		first, ok := sheetKey(a)
		second, also := sheetKey(b)
		if ok && also && bytes.Equal(first, second) {
			both := union(a, b)
			require.Equal(t, both, union(b, a))
			require.Equal(t, both, union(both, a))
		}
	})
}

// cutPowerDuringAWrite strikes as a bid of slot 951 is stored, and then takes a region down.
func cutPowerDuringAWrite(t *testing.T) aging {
	t.Helper()
	n, disk := aging{newNetwork(t), t, 0}, vfs.NewCrashableMem()
	r := n.relays[0]
	r.config.Store = storetest.Open(t, store.Options{FS: disk})
	require.True(t, r.hasAllBids())
	n.bid(950, 0, 10, 0, 2)
	n.bid(951, 0, 20, 0, 2)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	loseOpenPackOf(t, crashed, n.bid(951, 0, 20))
	r.config.Store = storetest.Open(t, store.Options{FS: crashed})
	n.refilling[0].Store(true)
	n.links.SetDown(true, 2)
	n.record()
	return n
}

func TestTheSlotThatWasBeingWrittenIsListedAfterAPowerCut(t *testing.T) {
	var breach error
	bubble.Test(t, func(t *testing.T) {
		n, q := cutPowerDuringAWrite(t), All(Received)
		inSlot(951)(&q)
		if _, breach = n.relays[follower].Find(n.Context(), q); breach != nil {
			requireRefusal(t, breach, auction.Unavailable)
		}
	})
	knownbug.Expect(t, "A34", breach)
}

func TestTracesKeepTheirPeriodWhenSlotsAreShortened(t *testing.T) {
	var forks []auction.Retiming
	times := timetable.Timetable{SlotDuration: 4 * time.Second, Retimings: func() []auction.Retiming { return forks }}
	r := newNetwork(t).relays[0]
	r.config.TraceSlots = func() auction.Slot { return times.SlotsBeyond(400 * time.Second) }
	require.NoError(t, r.config.Store.DeleteBefore(900))
	require.EqualValues(t, 800, r.wish())
	forks = []auction.Retiming{{From: 910, Length: 2 * time.Second}}
	require.EqualValues(t, 700, r.wish())
}
