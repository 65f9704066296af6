package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/lanes"
)

// TrueFate is broken if a relay says that a bid had been replaced by a time when its builder had sent nothing later, and was not blocked.
const TrueFate Property = "true-fate"

func (w *world) checkFates(p *process, told lanes.Fates) {
	all := &w.replacements
	for _, fate := range told.Bids {
		b := w.ledger.bids[fate.ID]
		if known := b.fate; known != nil {
			b.fate = new(fate.Merge(*known))
		} else {
			b.fate = &fate
		}
		if fate.ReplacedAt == 0 {
			continue
		}
		w.count("checked: when a bid was replaced")
		replacedBy := func(at time.Duration) bool {
			barredAt, barred := all.barredAt[b.Rank.Builder]
			return fate.Sequence != 0 && (barred && barredAt <= at || slices.ContainsFunc(all.sent, func(r replacement) bool {
				return r.at <= at && r.sequence > fate.Sequence && r.sharesLane(b)
			}))
		}
		if !replacedBy(w.now) || !replacedBy(fate.ReplacedAt) &&
			!w.excuses("the time of a replacement, as network time may have been wrong", !w.keepsTimeSince(b.offeredAt)) {
			w.violate(TrueFate, "%v says that %v had been replaced by %v", p, b, fate.ReplacedAt)
		}
	}
}
