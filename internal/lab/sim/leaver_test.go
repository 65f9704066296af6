package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Two more changes would leave no voter that knows of the leaver.
func TestNoFileTakesOverWhileALeaverMayHaveTheLastCopies(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	b, leaver := w.ledger.acked[0], w.relays[4]
	second := w.successor(0, 2, 5)
	w.installEverywhere(second)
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
	w.passSlots(8)

	third := w.successor(0, 3, 5)
	w.installEverywhere(third)
	w.passSlots(10)
	require.Same(t, second, w.latestRoster().File)
	assert.Contains(t, w.progress(2).Note, "saved bids are repaired")

	w.heal(everyone)
	w.demandChange(third)
	assert.Empty(t, w.askBack(b, w.relays[0]))
}
