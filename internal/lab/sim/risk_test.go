package sim

import (
	"testing"
	"time"
)

func (w *world) copiesOf(b *bid) int {
	return len(w.list(func(r *relay) bool { return r.disk.holds(b) }))
}

// Two of five voters are wiped. An old bid is down to one copy, and far more new ones than 2 s can move are down to two.
func TestTheLastCopyOfAnOldBidIsRepairedFirst(t *testing.T) {
	t.Parallel()
	for name, slots := range map[string]int{"on the same page": 0, "on another page": 6} {
		t.Run(name, func(t *testing.T) {
			w := movingCoop(t, 1, 5, 1, 1)
			voters := w.roster.AllVoters()
			old := w.plant(w.open(w.slotOnSale(w.now)), voters[:3]...)
			w.passSlots(slots + 1)
			key := w.open(w.slotOnSale(w.now))
			for range 200 {
				w.plant(key, voters[1:4]...).fill(parcelBytes)
			}
			w.stop(w.relays[voters[0]], wipe, ms)
			w.stop(w.relays[voters[1]], wipe, ms)
			if w.runFor(2 * time.Second); w.copiesOf(old) < 2 {
				w.violate(Kept, "%v has had one copy for 2 s", old)
			}
		})
	}
}
