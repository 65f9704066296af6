package admission

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

// Offer is a bid of which only the signed trace has been read, and none of it checked.
type Offer struct {
	Request host.RequestID
	Key     auction.Key
	Rank    auction.Rank
	// Source names the sender in a way that another sender cannot imitate.
	Source string
	// Sender is the address that the offer came from, which may speak for many sources.
	Sender string
	// Listed is set if the sender has proved that it is a builder that the co-op
	// knows, and Stranger if the bid is not even in the name of one.
	Listed, Stranger bool
	// SignedLast is set if the signature lies behind the payload, so that anybody could have made the offer.
	SignedLast bool
}

// Waiting is an offer in a queue.
type Waiting struct {
	Offer
	Since time.Duration
	// Upload is set once the offer has been validated.
	Upload *replication.Upload
	// Granted is set once the scheduler has let the offer through, to these holders.
	Granted bool
	holders placement.Placement
	// staged is set if they were sent it while it was simulated.
	staged bool
}

// Queue holds the offers waiting for one auction, lowest first.
type Queue struct {
	waiting []*Waiting
	// earliest is no later than any waiting offer came.
	earliest time.Duration
}

// Len returns the number of offers waiting.
func (q *Queue) Len() int { return len(q.waiting) }

// Add puts an offer in its place.
func (q *Queue) Add(w *Waiting) {
	q.earliest = min(q.earliest, w.Since)
	q.waiting = slices.Insert(q.waiting, q.firstReaching(&w.Rank), w)
}

func (q *Queue) firstReaching(rank *auction.Rank) int {
	at, _ := slices.BinarySearchFunc(q.waiting, rank, func(w *Waiting, r *auction.Rank) int { return w.Rank.Compare(r) })
	return at
}

// TakeBelow removes and returns the offers that rank beats.
func (q *Queue) TakeBelow(rank *auction.Rank) []*Waiting {
	n := q.firstReaching(rank)
	taken := slices.Clone(q.waiting[:n])
	q.waiting = slices.Delete(q.waiting, 0, n)
	return taken
}

// TakeAll empties the queue, and returns what it held.
func (q *Queue) TakeAll() (taken []*Waiting) {
	taken, q.waiting = q.waiting, nil
	return taken
}

// TakeOlder removes and returns the offers that came before a time. It is called
// on every tick, so it scans the queue only if there may be one.
func (q *Queue) TakeOlder(before time.Duration) (taken []*Waiting) {
	if q.earliest >= before {
		return nil
	}
	q.earliest = math.MaxInt64
	q.waiting = slices.DeleteFunc(q.waiting, func(w *Waiting) bool {
		if w.Since < before {
			taken = append(taken, w)
		} else {
			q.earliest = min(q.earliest, w.Since)
		}
		return w.Since < before
	})
	return taken
}

// Lowest returns a source's lowest offer, or nil.
func (q *Queue) Lowest(source string) *Waiting {
	if at := slices.IndexFunc(q.waiting, func(w *Waiting) bool { return w.Source == source }); at >= 0 {
		return q.waiting[at]
	}
	return nil
}

// Remove takes one offer out.
func (q *Queue) Remove(w *Waiting) {
	from := q.firstReaching(&w.Rank)
	at := from + slices.Index(q.waiting[from:], w)
	q.waiting = slices.Delete(q.waiting, at, at+1)
}

// Unparked returns, lowest first, the offers that bar does not beat. The rest
// are parked behind it. The result is valid until the queue changes.
func (q *Queue) Unparked(bar *auction.Rank) []*Waiting { return q.waiting[q.firstReaching(bar):] }
