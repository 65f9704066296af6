package aging

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

func (w *world) anyVoter() *voter {
	up := w.up()
	return up[w.dice.IntN(len(up))]
}

// checkList allows no part of a list, and no 410 within its period. Once all is well, it allows no other refusal.
func (w *world) checkList(slot auction.Slot, allIsWell bool) {
	q, v := ledger.All(ledger.Received), w.anyVoter()
	q.Oldest, q.Newest = slot, slot
	rows, err := v.ledger.Find(w.Context(), q)
	if w.pass(120 * time.Millisecond); err == nil {
		require.Len(w, rows, len(w.acked[slot]), "voter %d's list of slot %d, in slot %d", v.id, slot, w.closed())
		return
	}
	var refusal *auction.Refusal
	require.ErrorAs(w, err, &refusal)
	excused := !allIsWell
	if refusal.Code == auction.Expired {
		excused = slot <= firstSlot || w.traceSlots == 0 && slot < w.overdue || w.lostFrom <= slot && slot < w.lostBelow
	}
	require.True(w, excused, "voter %d refuses slot %d, in slot %d: %v", v.id, slot, w.closed(), err)
}

func (w *world) isArchived(bid *auction.Bid) bool {
	if !w.archived[bid] {
		_, _, err := w.archive.Get(bid.Ref())
		w.archived[bid] = err == nil
	}
	return w.archived[bid]
}

// checkDisowned demands that every voter would take a copy of a bid that no archive has.
func (w *world) checkDisowned() {
	for _, v := range w.up() {
		for slot := auction.Slot(firstSlot); w.archives && slot <= v.store.VouchesFrom(); slot++ {
			for _, bid := range w.acked[slot] {
				if !w.isArchived(bid) {
					w.Fatalf("voter %d has disowned slot %d, which waits for the archive", v.id, slot)
				}
			}
		}
	}
}

// checkCopies is for when nothing is pending. A bid is then on a quorum unless it is overdue, and is not denied if it is gone.
func (w *world) checkCopies() {
	for slot := auction.Slot(firstSlot); slot < w.sold; slot++ {
		for _, bid := range w.acked[slot] {
			holds := func(id roster.RelayID) bool { return w.voters[id].holds(bid) }
			if !w.links.Roster.IsQuorum(holds) {
				require.True(w, slot < w.overdue && (!w.archives || w.isArchived(bid)), "a bid of slot %d is short of copies", slot)
			}
			if !slices.ContainsFunc(w.links.Roster.AllVoters(), holds) && !w.isArchived(bid) {
				lapsed, err := w.anyVoter().ledger.HasLapsed(w.Context(), slot)
				require.True(w, lapsed, "a bid of slot %d is denied: %v", slot, err)
			}
		}
	}
}
