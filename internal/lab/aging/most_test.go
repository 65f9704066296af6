package aging

import (
	"fmt"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Bids do not outlast these faults, but every list must.
func TestRecordsOutlastFaultsOfMostVoters(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		bubble.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, 4*seed+3) // with traces and no archive
			for range faults / 2 {
				w.trade(1 + w.plot.IntN(5))
				w.strikeMost(w.voters[w.plot.IntN(len(w.voters))])
				w.settle()
			}
			for slot := auction.Slot(firstSlot); slot < w.sold; slot++ {
				w.checkList(slot, true)
			}
		})
	}
}

func (w *world) strikeMost(spared *voter) {
	kinds := []string{"outage", "wipe", "restore"}
	kind := kinds[w.plot.IntN(len(kinds))]
	w.Logf("slot %d: %s, sparing voter %d", w.closed(), kind, spared.id)
	if kind != "outage" {
		w.pass(12 * slotTime) // in which the bids expire
	}
	for _, v := range w.voters {
		v.stop()
	}
	if kind == "outage" {
		w.pass(12 * slotTime) // which outlasts retention. After a loss of most disks, nobody could tell that those slots were empty
	}
	for _, v := range w.voters {
		intact := kind == "outage" || v == spared
		if intact {
			v.backup = w.copyOf(v.folder)
		} else if v.folder = w.newFolder(); kind == "restore" && v.backup.bids != nil {
			v.folder = w.copyOf(v.backup)
		}
		v.start(intact)
	}
}

func TestNoSlotSinceAQuorumsBackupsIsListedInPart(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		bubble.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, 4*seed+3)
			w.trade(6)
			w.restartInTurn(func(v *voter) { v.backup = w.copyOf(v.folder) })
			backedUp := w.sold
			w.trade(3)
			lost := w.voters[seed%2:] // a spared voter lacks some bids of the open slots
			for _, v := range lost {
				v.stop()
			}
			for _, v := range lost {
				v.folder = w.copyOf(v.backup)
				v.start(false)
			}
			restored := w.sold
			w.lostFrom, w.lostBelow = backedUp-2, restored
			w.pass(slotTime)
			for range 2 {
				w.pass(8 * slotTime)
				for slot := auction.Slot(firstSlot + 2); slot < restored; slot++ {
					w.checkList(slot, true)
				}
				w.restartInTurn(func(*voter) {})
			}
			w.settle()
		})
	}
}
