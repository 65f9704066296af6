package headers

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
)

// A date binds a relay if it is within these of the request's arrival. Any other is taken for a wrong clock.
const (
	MaxAhead  = visibility.MaxAhead
	maxBehind = 150 * time.Millisecond
)

var (
	unproved = auction.Refuse(auction.Unavailable, "this relay is behind the others, and cannot be sure of the winner at the request's date")
	unnoted  = auction.Refuse(auction.Unavailable, "too few regions answered to note at which value this block is offered")
	passed   = auction.Refuse(auction.Unavailable, "this relay was too slow to serve the winner at the request's date, and a better bid has fallen due since")
)

// Waited is an effect: news that an answer was put off for proof, which came in time or did not.
type Waited struct {
	For    time.Duration
	Proved bool
}

// view is what decides an auction's winner as of a date, at one instant.
type view struct {
	register         *register.Register
	proved           visibility.Moments
	now, networkTime time.Duration
}

// winner returns the bid that every relay names for a date, or why this one cannot and what it expects.
func (v view) winner(date time.Duration) (*auction.Bid, *auction.Refusal) {
	// A date that is no longer remembered has the same winner as the horizon, unless a bid became visible in between.
	asOf := max(date, visibility.Horizon(v.networkTime))
	step := v.register.Winner(asOf, v.now)
	switch {
	case step.Bid != nil && step.VisibleAt > date && !visibility.FarAhead(step.VisibleAt, max(v.networkTime, date)):
		return nil, passed
	case !v.proved.Has(asOf):
		return step.Bid, unproved
	}
	return step.Bid, nil
}

// binds reports whether a query must get the winner of its date or nothing. A relay that
// has been held up cannot tell an old date from a request that it was slow to read.
func (s *Server) binds(q Query) bool {
	h := s.host
	if q.Moment == nil {
		return false
	}
	near := func(now time.Duration) bool {
		return *q.Moment <= now+MaxAhead && (*q.Moment >= now-q.Age-maxBehind || h.HeldUpWithin(gossip.MaxStaleness))
	}
	return near(h.NetworkTime) || near(h.Wall) // lopsided queues can put network time out
}

// nameWinner answers a query that the relay is fresh for, unless it must wait for proof.
func (s *Server) nameWinner(r *request, held *register.Register) (answered bool) {
	h := s.host
	bid, refusal := (*auction.Bid)(nil), unproved
	if r.Moment != nil {
		v := view{held, s.gossip.Visibility.LastProved(), h.Now, h.NetworkTime}
		if s.gossip.FreshAsOf(r.Key.Slot, *r.Moment) {
			v.now = freshness.Never // no deadline need count
		}
		bid, refusal = v.winner(*r.Moment)
	}
	if refusal != nil && !r.bound {
		bid, refusal = held.Winner(h.NetworkTime, h.Now).Bid, nil
	}
	if r.ToSign && bid != nil && bid.Raises && !s.MayServe(bid) && refusal == nil {
		if refusal = unnoted; !h.Due(r.expires + patience) {
			return false
		}
	}
	switch {
	case refusal == unproved && !h.Due(r.expires):
		s.gossip.Hurry(*r.Moment)
		return false
	case refusal != nil:
		bid = nil
	}
	if r.bound && (h.Now > r.askedAt || refusal != nil) {
		h.Emit(Waited{For: h.Now - r.askedAt, Proved: refusal == nil})
	}
	h.Emit(host.Answer{Request: r.id, Bid: bid, Refusal: refusal})
	return true
}
