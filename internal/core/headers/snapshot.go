package headers

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// Snapshot is what a Server would answer, each auction with a deadline. It never changes, so
// any number of goroutines may read it. It stays right however old it is, as long as
// it is replaced before the relay acts on a later event. Nil answers nothing.
type Snapshot struct {
	// networkOffset is network time less monotonic time.
	networkOffset time.Duration
	words         *agreement.Words
	backing       opinions.Backing
	auctions      []servable
}

type servable struct {
	key              auction.Key
	opening          *auction.Opening
	register         register.Register
	lanes, unpledged register.Lanes
	freshUntil       time.Duration
	// lastCall is network time.
	lastCall    time.Duration
	deliverable bool
	// These say whether it is served to a query that names its root, and to one that names none.
	byRoot, byHash bool
}

// Snapshot returns the auctions that a proposer can be served from just now.
func (s *Server) Snapshot() *Snapshot {
	h := s.host
	snapshot := &Snapshot{networkOffset: h.NetworkTime - h.Now, words: s.gossip.Visibility.Words(), backing: s.Opinions.Backing}
	for _, a := range s.window.Auctions() {
		lastCall := s.lastCall(a.Key.Slot)
		if h.NetworkTime > lastCall {
			continue
		}
		freshUntil, byRoot := s.servedUntil(a, a.ParentRoot)
		byHash := byRoot
		if s.gossip.SharesHash(a) {
			var until time.Duration
			if until, byHash = s.servedUntil(a, auction.Hash{}); byHash {
				freshUntil = min(freshUntil, until)
			}
		}
		if byRoot || byHash {
			snapshot.auctions = append(snapshot.auctions, servable{a.Key, a.Opening, a.Register.Clone(), a.Lanes(), s.window.Unpledged(a.Key), freshUntil, lastCall, s.whyNotDeliver(a.Key.Slot) == nil, byRoot, byHash})
		}
	}
	return snapshot
}

// NetworkTime returns that of an instant by the monotonic clock.
func (s *Snapshot) NetworkTime(now time.Duration) time.Duration { return now + s.networkOffset }

func (s *Snapshot) open(a *servable, now time.Duration) bool {
	return now < a.freshUntil && s.NetworkTime(now) <= a.lastCall
}

// Sells reports whether a proposer would be given an auction's winner.
func (s *Snapshot) Sells(key auction.Key, now time.Duration) bool {
	return s != nil && slices.ContainsFunc(s.auctions, func(a servable) bool { return a.key == key && s.open(&a, now) })
}

// Serves reports whether that winner also stands for its parent hash, as it does in the stream of top bids.
func (s *Snapshot) Serves(key auction.Key, now time.Duration) bool {
	return s != nil && slices.ContainsFunc(s.auctions, func(a servable) bool { return a.key == key && a.byHash && s.open(&a, now) })
}

func (a *servable) answers(q Query) bool {
	if q.ParentRoot == nil {
		return a.byHash
	}
	return a.byRoot && q.mismatch(a.opening) == nil
}

// Replaceable yields every such bid that is on sale or passed over, some of them twice.
func (s *Snapshot) Replaceable() iter.Seq[*auction.Bid] {
	return func(yield func(*auction.Bid) bool) {
		for _, a := range cmp.Or(s, new(Snapshot)).auctions {
			for _, lane := range slices.Concat(a.lanes.Live(), a.unpledged.Live()) {
				for _, step := range lane.Steps() {
					if !step.Bid.IsCut() && !yield(step.Bid) {
						return
					}
				}
			}
		}
	}
}

// Winner answers a query if it can, with nil for no bid, and otherwise may return the likely winner.
// Read the monotonic clock after taking the snapshot.
func (s *Snapshot) Winner(q Query, now time.Duration) (bid *auction.Bid, answered bool) {
	if s == nil {
		return nil, false
	}
	networkTime := s.NetworkTime(now)
	for i := range s.auctions {
		if a := &s.auctions[i]; a.key.Bare() == q.Key.Bare() && s.open(a, now) && (a.deliverable || !q.ToSign) && a.answers(q) {
			var refusal *auction.Refusal
			if v := (view{a.key, &a.register, a.lanes, a.unpledged, s.words, now, networkTime, a.freshUntil, 0, nil, nil, nil, nil}); q.Moment == nil {
				bid = v.latest(q)
			} else {
				bid, refusal = v.winner(*q.Moment)
			}
			return bid, refusal == nil && (bid == nil || !q.ToSign || !bid.Raises && s.backing.Backs(bid))
		}
	}
	return nil, false
}
