package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// From Gloas on a bid can be stored on staged copies, which are not listed, read back or repaired. Its entry relay has them marked
// valid, but may die first. So a holder that finds its copy's bid stored marks it by itself, if nobody has asked for that in time.

// markPatience is long enough that few copies are written for twice.
const markPatience = time.Second

type unmarked struct {
	bid   *auction.Bid
	facts *facts
	dueAt time.Duration
}

// Stored takes a record, which may be nil, whose bid may have been stored.
func (r *Replicator) Stored(record *window.Record) {
	if record == nil || !record.Stored || record.Bid.Pledged {
		return
	}
	f := r.facts[record.Bid.StepID()]
	if f != nil && f.staged && !f.marked && !slices.ContainsFunc(r.unmarked, func(u unmarked) bool { return u.facts == f }) {
		r.unmarked = append(r.unmarked, unmarked{record.Bid, f, r.After(markPatience)})
	}
}

func (r *Replicator) markOverdue() {
	r.unmarked = slices.DeleteFunc(r.unmarked, func(u unmarked) bool {
		if !u.facts.marked && r.Due(u.dueAt) {
			u.facts.marked = true
			r.Emit(Persist{Bid: u.bid})
		}
		return u.facts.marked
	})
}
