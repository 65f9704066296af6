package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	// Pre-validations are spaced so that they take no more than a quarter of a core.
	prevalidationSpacing       = 20 * time.Millisecond
	prevalidatedBytesPerSecond = 25_000_000
	// leadPatience is the longest that a pre-validation waits on another bid's unchecked claim to lead.
	leadPatience = 150 * time.Millisecond
)

// prevalidate validates an offer whose value cannot be taken on trust. If it
// proves good, it then competes for a grant like any other.
func (a *Admission) prevalidate(q *queue) {
	if a.Now < q.nextPrevalidation || len(a.uploading) >= maxUploads {
		return
	}
	q.nextPrevalidation = a.Now + rescanAfter/2 + time.Duration(q.Len())*time.Microsecond
	offers := a.contenders(q)
	if len(a.uploading) >= maxUploads/2 {
		// The rest are kept for those that cannot hold one without a good signature.
		offers = slices.DeleteFunc(slices.Clone(offers), func(w *Waiting) bool { return w.SignedLast })
	}
	if a.sources.ForPrevalidation(offers, a.Now) == nil {
		return
	}
	offers = slices.DeleteFunc(slices.Clone(offers), func(w *Waiting) bool { return !a.mayWin(q, w) })
	if w := a.sources.ForPrevalidation(offers, a.Now); w != nil {
		q.nextPrevalidation = a.Now + prevalidationSpacing
		q.Remove(w)
		a.upload(w)
	} else if a.Now-q.leadAskedAt >= settled/2 {
		q.leadAskedAt, q.nextPrevalidation = a.Now, a.Now // so that the answer is acted on at once
		a.Send(host.Direct(a.schedulerID()), &message.WhoLeads{Key: q.auction.Key})
	}
}

// mayWin reports whether an offer is worth its upload. In a burst nearly none is, and uploading them
// would crowd out those that are. So while the region has other bids, it must have led them for a while.
func (a *Admission) mayWin(q *queue, w *Waiting) bool {
	unopposed := q.lead == auction.Rank{} && q.leadAt >= w.Since
	leads := q.leadAt >= w.Since+settled && !q.lead.Beats(&w.Rank)
	return unopposed || leads || a.Now-w.Since >= leadPatience
}

func (a *Admission) onLeads(m *message.Leads) {
	if q := a.queueFor(m.Key); q != nil {
		q.lead, q.leadAt = m.Rank, a.Now
		a.prevalidate(q)
	}
}
