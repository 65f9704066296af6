package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

// rebootQuorum has the voters come back some time before a slot goes on sale, and demands its auction. The third may stay away.
func (w *world) rebootQuorum(before, away time.Duration) {
	w.holdSlots(2)
	next := w.slotOnSale(w.now) + 3
	down := w.slotStart(next-1) - before - w.now
	w.stop(w.relays[0], powerLoss, down)
	w.stop(w.relays[2], powerLoss, down)
	w.stop(w.relays[4], powerLoss, max(down, away))
	w.passSlots(3)
	w.open(next)
	w.runFor(w.slotDuration / 2)
	w.demandAuction((*relay).up, next)
}

// The auction that is open as they boot is lost: see twins_test.go.
func TestAQuorumThatRebootsSellsTheNextAuction(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"every voter": 0, "a bare quorum": never} {
		for _, before := range []time.Duration{1990 * ms, 1000 * ms, 600 * ms, 400 * ms, 200 * ms, 100 * ms} {
			t.Run(fmt.Sprint(name, " ", before, " before it"), func(t *testing.T) { smallCoop(t).rebootQuorum(before, away) })
		}
	}
}

func TestAQuorumThatRebootsInAnInstantLosesOnlyTheOpenAuction(t *testing.T) {
	w := smallCoop(t)
	w.holdSlots(2)
	slot := w.slotOnSale(w.now)
	w.open(slot)
	w.runFor(50 * ms)
	stopping(powerLoss).strike(w, (*relay).up, ms)
	w.runUntil(w.slotStart(slot))
	w.demandAuction((*relay).up, slot+1)
}

func TestAQuorumSellsAnAuctionThatOpensBeforeItsFirstReplies(t *testing.T) {
	w := smallCoop(t)
	w.rebootQuorum(10*ms, 0)
	var breach error
	if len(w.violations) == 1 && w.violations[0].Property == Progress {
		breach, w.violations = fmt.Errorf("%v", w.violations[0]), nil
	}
	knownbug.Expect(t, "K16", breach)
}
