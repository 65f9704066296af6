package sim

import (
	"testing"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const approvalSlots = 12

func (w *world) approveBriefly(c *membership.File, ids ...roster.RelayID) {
	for _, r := range w.named(ids) {
		r.process.step(membership.Approved{Roster: c.Fingerprint, For: approvalSlots * w.slotDuration})
	}
}

func TestOnlyApprovalsThatStandTogetherMakeAChange(t *testing.T) {
	w := smallCoop(t)
	w.rosters.unattended = true
	first, next := w.latestRoster().File, w.successor(1, 2, 4)
	stays := func(slots int, with string) {
		if w.holdSlots(slots); w.latestRoster().File != first {
			w.violate(OneRoster, "the roster changed with %s", with)
		}
	}
	w.installAt(next, 0, 1, 2, 4)
	stays(5, "no approval")

	w.approveBriefly(next, 0)
	stays(approvalSlots+2, "one approval")
	w.approveBriefly(next, 2)
	stays(5, "an approval that had lapsed")

	w.installAt(first, 2)
	w.installAt(next, 2)
	w.approveBriefly(next, 4)
	stays(5, "an approval that was withdrawn")

	w.approveBriefly(next, 0)
	w.holdSlots(10)
	w.demandInForce(next)
}

func TestAnApprovalOfAPlannedChangeOutlastsARestart(t *testing.T) {
	w := smallCoop(t)
	w.rosters.unattended = true
	next := w.successor(1, 2, 4)
	next.NotBefore = 3 * approvalSlots
	w.installAt(next, 0, 1, 2, 4)
	w.approveBriefly(next, 0, 2)
	w.passSlots(3)
	w.stop(w.relays[2], powerLoss, w.slotDuration)
	w.passSlots(int(next.NotBefore) + 5)
	w.demandInForce(next)
}
