package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// strandAtLeaver replaces relay 4, which goes down with the last copy of a bid as that is agreed.
func (w *world) strandAtLeaver() *bid {
	b, leaver := w.ledger.acked[0], w.relays[4]
	w.installEverywhere(w.successor(0, 2, 5))
	for len(w.rosters.epochs) == 1 {
		w.passSlots(1)
	}
	w.stop(leaver, powerLoss, never)
	for _, r := range w.relays {
		r.disk.drop(b)
		r.disk.damaged.flash(w.now)
	}
	leaver.disk.apply(&write{bid: b})
	w.stop(w.relays[0], wipe, ms)
	return b
}

// Repair was whole when it was asked, and the answer arrives once the old roster has been retired.
func TestALateReviewForgetsNoLeaver(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	w.rosters.reviewTime = 8 * w.slotDuration
	b := w.strandAtLeaver()
	w.rosters.reviewTime = 0
	w.passSlots(12)
	w.heal(everyone)
	w.passSlots(4)
	if !w.isQuorum(func(r *relay) bool { return r.disk.holds(b) }) {
		w.violate(Kept, "%v was left with the leaver", b)
	}
}

func TestTheNextChangeGoesAheadOnceALeaverIsGivenUp(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	w.strandAtLeaver()
	w.passSlots(8)
	third := w.successor(0, 3, 5)
	w.installEverywhere(third)
	w.passSlots(4)
	require.NotSame(t, third, w.latestRoster().File)
	w.relays[2].process.step(node.Waived{Gone: []roster.RelayID{4}})
	w.passSlots(8)
	w.demandInForce(third)
}
