package admission

import "time"

const (
	// A byte's price starts at leastPrice, and doubles up to mostPrice. Those are 8 MB and 0.5 MB a second.
	leastPrice, mostPrice = 125 * time.Nanosecond, 2 * time.Microsecond
	longestDebt           = 6 * time.Second
	// priceMemory outlasts the quiet between slots, each of which opens with payloads that no holder has.
	priceMemory = time.Minute
)

// ration slows a region whose large bids are more than the cores can carry. The window alone cannot, since
// it forgets a bid that is not stored, and so lets in the next while the relays are still at work on that one.
type ration struct {
	meter
	// price is how long each byte that leaves holds the next grant back, until priceEnds.
	price, priceEnds time.Duration
	// A loss was noticed at suspectFrom. Bids that leave from then until suspectUntil show whether that was only a stall.
	suspectFrom, suspectUntil time.Duration
}

func (r *ration) priceAt(now time.Duration) time.Duration {
	if now >= r.priceEnds {
		return 0
	}
	return r.price
}

func (r *ration) cost(now time.Duration, bytes int) time.Duration {
	return time.Duration(bytes) * r.priceAt(now)
}

func (r *ration) spend(now time.Duration, bytes int) {
	if cost := r.cost(now, bytes); cost > 0 {
		r.charge(now, cost)
		r.paidAt = min(r.paidAt, now+longestDebt)
	}
}

// lost tightens the ration, unless the bid may have been lost to one stall with all that were in flight.
func (r *ration) lost(now, leftAt time.Duration) {
	switch {
	case r.priceAt(now) > 0 || r.suspectFrom <= leftAt && leftAt < r.suspectUntil:
		r.price, r.priceEnds = min(max(2*r.priceAt(now), leastPrice), mostPrice), now+priceMemory
	case leftAt >= r.suspectUntil:
		r.suspectFrom, r.suspectUntil = now, now+lostAfter
	}
}

func (r *ration) loosen() {
	if r.price /= 2; r.price < leastPrice {
		r.price = 0
	}
}
