package sim

import (
	"testing"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestThePromisesHoldWhileSlotsGetShorter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		dice := newDice(seed)
		s := randomShape(dice)
		s.quickFrom, s.slowLength = pick[auction.Slot](dice, 1, 2, 2), pick(dice, s.slotDuration*6/5, s.slotDuration*3/2)
		s.gloasFrom = pick[auction.Slot](dice, 0, 1)
		w := newWorld(s, dice, Trace{})
		w.play(func() {
			w.startAll()
			w.runChaos()
			w.runRecovery()
			w.runDown()
		})
		for _, violation := range w.violations {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}
