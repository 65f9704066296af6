package headers

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// maxAhead is how far in the future a query's moment may be: as far as receipts are sure to have come.
const maxAhead = 15 * time.Millisecond

// asOf returns the proposer's own moment, if an answer as of then keeps the promise of freshness.
func (q Query) asOf(networkTime time.Duration) time.Duration {
	if q.Moment != nil && *q.Moment >= networkTime-gossip.MaxStaleness && *q.Moment <= networkTime+maxAhead {
		return *q.Moment
	}
	return networkTime
}

// Snapshot is what a Server would answer, each auction with a deadline. It never changes, so
// any number of goroutines may read it. It stays right however old it is, as long as
// it is replaced before the relay acts on a later event. Nil answers nothing.
type Snapshot struct {
	// networkOffset is network time less monotonic time.
	networkOffset time.Duration
	auctions      []servable
}

type servable struct {
	bare       auction.Key
	opening    *auction.Opening
	register   register.Register
	awaited    []message.Awaited
	freshUntil time.Duration
	// startsAt and lastCall are network time.
	startsAt, lastCall time.Duration
}

// Snapshot returns the auctions that a proposer can be served from just now.
func (s *Server) Snapshot() *Snapshot {
	h := s.host
	snapshot := &Snapshot{networkOffset: h.NetworkTime - h.Now}
	for _, a := range s.window.Auctions() {
		lastCall := s.lastCall(a.Key.Slot)
		if h.NetworkTime > lastCall {
			continue
		}
		if choice := s.gossip.Choose(a.Key); choice.Auction == a && s.whyNotServe(a.Key.Slot, choice) == nil {
			snapshot.auctions = append(snapshot.auctions, servable{a.Key.Bare(), a.Opening, a.Register.Clone(), slices.Clone(a.Awaited), choice.FreshUntil, h.SlotStart(a.Key.Slot), lastCall})
		}
	}
	return snapshot
}

// Winner answers a query if it can, with nil for no bid. Read the monotonic clock after taking the snapshot.
func (s *Snapshot) Winner(q Query, now time.Duration) (bid *auction.Bid, answered bool) {
	if s == nil {
		return nil, false
	}
	networkTime := now + s.networkOffset
	for i := range s.auctions {
		if a := &s.auctions[i]; a.bare == q.Key.Bare() && now < a.freshUntil && networkTime <= a.lastCall && q.mismatch(a.opening) == nil {
			asOf := q.asOf(networkTime)
			bid = a.register.Winner(asOf, now)
			return bid, networkTime >= asOf+proofPatience || proved(bid, a.awaited, asOf)
		}
	}
	return nil, false
}

// Upcoming returns the bids that a proposer may yet be given, each auction's best
// first, for the slots that start within a time or have started.
func (s *Snapshot) Upcoming(within, now time.Duration) (bids []*auction.Bid) {
	if s == nil {
		return nil
	}
	networkTime := now + s.networkOffset
	for _, a := range s.auctions {
		if a.startsAt > networkTime+within {
			continue
		}
		leader := a.register.Winner(networkTime, now)
		for _, step := range slices.Backward(a.register.Steps()) {
			if bids = append(bids, step.Bid); step.Bid == leader {
				break
			}
		}
	}
	return bids
}
