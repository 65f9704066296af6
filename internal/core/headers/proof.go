package headers

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// proofPatience is how long after a query's moment the relay waits for proof. Receipts
// that are later than that were lost, or never issued.
const proofPatience = 30 * time.Millisecond

// timerSlack is how late a timer may fire.
const timerSlack = 2 * time.Millisecond

// Waited is an effect: news that an answer was put off for proof, which came in time or did not.
type Waited struct {
	For    time.Duration
	Proved bool
}

// proved reports whether no other relay can know of a better bid that is visible as of a moment.
// A relay hears that a bid is valid well before it hears the last receipt, and the links
// bound how soon that receipt can be stamped. So it knows when one may be on its way.
func proved(winner *auction.Bid, awaited []message.Awaited, asOf time.Duration) bool {
	return !slices.ContainsFunc(awaited, func(bid message.Awaited) bool {
		return bid.Earliest <= asOf && !bid.Overdue(asOf) && (winner == nil || bid.Rank.Beats(&winner.Rank))
	})
}

// waitUntil ends the wait for proof before a bid that is not visible as of the query's
// moment reaches its deadline. This relay would then have to serve it, and no other would.
func (s *Server) waitUntil(r *request, a *window.Auction) time.Duration {
	until := r.proofBy
	for _, step := range a.Register.Steps() {
		if step.VisibleAt > r.asOf && step.Deadline > s.host.Now {
			until = min(until, step.Deadline-timerSlack)
		}
	}
	return until
}

// nameWinner answers a query that the relay is fresh for, unless it is worth waiting for proof.
func (s *Server) nameWinner(r *request, a *window.Auction) (answered bool) {
	h := s.host
	if a == nil {
		h.Emit(host.Answer{Request: r.id})
		return true
	}
	winner := a.Register.Winner(r.asOf, h.Now)
	sure := proved(winner, a.Awaited, r.asOf)
	if !sure && !h.Due(s.waitUntil(r, a)) {
		if r.unprovedSince == nil {
			r.unprovedSince = new(h.Now)
		}
		return false
	}
	if r.unprovedSince != nil {
		h.Emit(Waited{For: h.Now - *r.unprovedSince, Proved: sure})
	}
	h.Emit(host.Answer{Request: r.id, Bid: winner})
	return true
}
