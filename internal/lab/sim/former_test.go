package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Relay 1 replaces relay 0, which is then out of reach for a while. Relay 2, the other holder, loses its disk.
func TestABidThatOnlyAFormerVoterHasIsNeverDenied(t *testing.T) {
	w := smallCoop(t)
	w.repairs = true
	for _, r := range w.list((*relay).up) {
		r.process.startRepair()
	}
	w.holdSlots(2)
	w.passSlots(4)
	b, next, leaver := w.ledger.acked[0], w.successor(1, 2, 4), w.relays[0]
	for _, r := range w.relays {
		r.disk.drop(b)
		r.disk.damaged.flash(w.now)
	}
	leaver.disk.apply(&write{bid: b})
	w.installAt(next, 0, 1, 2, 4)
	for w.rosterOf(w.slotOnSale(w.now)-1).File != next {
		w.passSlots(1)
	}
	w.partition(only(leaver), 10*w.slotDuration)
	w.stop(w.relays[2], wipe, ms)
	w.passSlots(6)
	require.Equal(t, auction.Unavailable, w.askBack(b, w.relays[2]))

	w.passSlots(8)
	w.killAll(only(leaver))
	assert.Empty(t, w.askBack(b, w.relays[2]))
	assert.Equal(t, auction.UnknownBid, w.askBack(w.newBid(b.Key, 99, 1), w.relays[2]))
}

// Relay 4 is dead throughout. It is needed only if a voter of the first roster has lost bids.
func TestANewVotersEmptyDiskHasLostNothing(t *testing.T) {
	t.Parallel()
	for name, damaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			w := smallCoop(t)
			w.repairs = true
			for _, r := range w.list((*relay).up) {
				r.process.startRepair()
			}
			w.holdSlots(2)
			w.killAll(only(w.relays[4]))
			w.installAt(w.successor(1, 2, 4), 0, 1, 2)
			if w.passSlots(3); damaged {
				w.relays[2].process.repairer.machine.Damaged(repair.AllSlots)
			}
			w.passSlots(9)
			for _, r := range w.named([]roster.RelayID{1, 2}) {
				require.EqualValues(t, 2, w.progress(r.ID).Version)
				require.Equal(t, !damaged, r.process.repairer.machine.Progress(r.clocks().Mono).Whole, r)
			}
		})
	}
}
