package ledger

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// oneHasDeleted has three bids of slot 950 that voter 0 has deleted unrecorded. The others have been refilled since.
func oneHasDeleted(t *testing.T) aging {
	n := aging{newNetwork(t), t, 0}
	for _, wei := range []uint64{10, 20, 30} {
		n.bid(950, 0, wei, 1, 2)
	}
	require.NoError(t, n.relays[0].config.Store.DeleteBefore(951))
	for _, r := range n.relays[1:3] {
		require.NoError(t, r.config.Store.SetWholeFrom(990))
	}
	return n
}

func (n aging) tell(records ...[]byte) {
	for _, r := range n.relays[:3] {
		require.NoError(n, r.book.Absorb(records))
	}
}

func (n aging) shareMarks() {
	for _, r := range n.relays[:3] {
		r.Retire(0)
		record, err := r.book.Get(marks{}.sheet().key())
		if require.NoError(n, err); record != nil {
			n.tell(record)
		}
	}
}

func TestOneVotersDeletionsLeaveRefilledVotersTheirWord(t *testing.T) {
	n := oneHasDeleted(t)
	n.shareMarks()
	n.requireWhole()
	n.record()
	n.wipe(1, closedSlot)
	n.wipe(2, closedSlot)
	n.requireWhole()
}

func TestDeletionsThatNobodyOwnsUpToMayBeAQuorums(t *testing.T) {
	n := oneHasDeleted(t)
	n.tell(marks{Deleted: 951}.sheet().encode())
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestVotersThatRepairBroughtNothingVouchForNoDeletedSlot(t *testing.T) {
	n := oneHasDeleted(t)
	n.wipe(1, 990)
	n.wipe(2, 990)
	n.shareMarks()
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestASlotThatWasClosedWithoutProofIsProvedForGood(t *testing.T) {
	n := oneHasDeleted(t)
	rows, _, err := n.relays[1].received(All(Received))
	require.NoError(t, err)
	n.tell(append(closingSheets(span{0, 951}, rows, false), marks{Deleted: 951}.sheet().encode())...) // as v0.7.0 did
	n.requireRefused(auction.Expired, inSlot(950))

	n.shareMarks()
	n.requireWhole()
	require.NoError(t, n.relays[1].proveAgain(t.Context()))
	n.record()
	for _, r := range n.relays[1:3] {
		r.Retire(951)
	}
	n.shareMarks()
	n.links.SetDown(true, 1)
	n.requireWhole()
}

func TestDeletionsLapseOnceTheyMayBeAQuorums(t *testing.T) {
	members := newNetwork(t).links.Roster
	type by = map[roster.RelayID]auction.Slot
	for want, d := range map[auction.Slot]deletions{
		0:  {by: by{0: 90}, anyone: 90},
		40: {by: by{0: 90, 1: 40, 2: 10}, anyone: 90},
		50: {by: by{0: 90, 7: 50}, anyone: 90},
		60: {by: by{0: 90}, lapsed: 60, anyone: 90},
		95: {by: by{0: 90}, anyone: 95},
	} {
		earlier := deletions{by: by{0: 5}, lapsed: d.lapsed / 2}
		require.Equal(t, want, deletionsIn(union(earlier.encode(), d.encode())).lapsedBelow(members))
	}
}

// restore has some voters start on folders that have not seen slot 950, and finish their refills.
func (n aging) restore(ids ...roster.RelayID) {
	for _, id := range ids {
		r := n.relays[id]
		r.unseen.sinceUse = span{950, 952}
		require.NoError(n, r.Doubt())
		require.NoError(n, r.Close())
		n.start(id, r.config.Dir)
		require.NoError(n, n.relays[id].config.Store.SetWholeFrom(closedSlot))
	}
}

func (n aging) review() {
	for _, r := range n.up() {
		require.NoError(n, r.reviewUnseen(n.Context()))
	}
}

func TestSlotsThatAQuorumHasNotSeenStayUnproved(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	n.bid(950, 0, 10, 0, 1)
	n.restore(0, 1)
	for range 3 {
		n.requireRefused(auction.Expired, inSlot(950))
		n.review()
		n.record()
	}
	require.Zero(t, n.relays[0].Pending())
	require.Empty(t, n.find(Received, inSlot(949)))
	require.Empty(t, n.find(Received, inSlot(952)))
	for id := range roster.RelayID(3) {
		n.wipe(id, closedSlot)
		require.NoError(t, n.relays[id].proveAgain(t.Context()))
	}
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestVotersThatAreRestoredInTurnVouchForEachOther(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	for id := range roster.RelayID(3) {
		n.restore(id)
		require.True(t, n.relays[id].awaitsWord())
		n.review()
		require.False(t, n.relays[id].awaitsWord())
	}
	require.Empty(t, n.find(Received, inSlot(950)))
}

func TestSlotsThatOnlyAVoterWhoIsGoneHasSeenAreGivenUp(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	n.bid(950, 0, 10, 0, 1)
	n.restore(0)
	n.links.SetDown(true, 1)
	n.review()
	n.requireRefused(auction.Unavailable, inSlot(950))
	n.relays[0].config.Gone = func() []roster.RelayID { return []roster.RelayID{1} }
	n.record()
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestARestoredVoterHoldsUpNoListWhileTheRosterChanges(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	n.bid(5, 0, 10, 1, 2)
	n.relays[0].unseen.add(span{0, 7})
	n.changeTo(false)
	require.Equal(t, []int64{10}, n.find(Received, unfiltered))
}

func TestABidThatAQuorumHasDroppedAsCorruptLeavesNoShortList(t *testing.T) {
	n, disks := aging{newNetwork(t), t, 0}, []vfs.FS{vfs.NewMem(), vfs.NewMem()}
	for id, disk := range disks {
		n.relays[id].config.Store = storetest.Open(t, store.Options{FS: disk})
	}
	bid := n.bid(950, 0, 10, 0, 1)
	for id, disk := range disks {
		loseOpenPackOf(t, disk, bid)
		_, _, err := n.relays[id].config.Store.Get(bid.Ref())
		require.ErrorIs(t, err, store.ErrCorrupt)
	}
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, inSlot(951)))
}

// emptyWhileFounding starts some voters on empty folders, before their first roster's found_by.
func (n aging) emptyWhileFounding(ids ...roster.RelayID) {
	for _, id := range ids {
		n.start(id, n.t.TempDir())
		r := n.relays[id]
		r.config.Copied, r.config.MayBeFounding = true, true
		require.NoError(n, r.openUnseen())
	}
	for _, id := range ids {
		n.relays[id].refill(n.Context())
	}
}

func TestEmptyFoldersAreANewNetworkUnlessAVoterHasARecord(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	n.emptyWhileFounding(0, 1, 2)
	require.Empty(t, n.find(Received, inSlot(950)))

	n.record()
	n.bid(closedSlot+1, 0, 10, 0, 1)
	n.emptyWhileFounding(0, 1)
	n.requireRefused(auction.Expired, inSlot(closedSlot+1))
}

func TestANetworkThatLosesEveryDiskJustAfterItsFoundingListsNoLostSlot(t *testing.T) {
	n := newAging(t, 0)
	n.record()
	n.emptyWhileFounding(0, 1, 2)
	var breach error
	if rows, err := n.relays[0].Find(t.Context(), slotQuery(950)); err == nil {
		breach = fmt.Errorf("it lists %d of 3 bids", len(rows))
	}
	knownbug.Expect(t, "K15", breach)
}

// Voter 0 goes on deleting, and is always a little ahead of what the others' books say of it.
func TestAClosingPassesOnNoDeletionWithoutItsVoter(t *testing.T) {
	n := oneHasDeleted(t)
	n.shareMarks()
	require.NoError(t, n.relays[0].config.Store.DeleteBefore(960))
	require.NoError(t, n.relays[1].closeAll(t.Context(), span{960, closedSlot}))
	n.requireWhole()
}
