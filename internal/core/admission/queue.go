// Package admission chooses which bids are worth a payload upload.
//
// Bids wait in a Queue at the relay that took them. The region's Gate hands out
// turns at a bounded rate, best bid first. Most bids never get one: they are
// outbid while they wait, having cost neither a signature check nor a byte of payload.
package admission

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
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
	// Listed is set for a builder that the co-op knows.
	Listed bool
}

// Waiting is an offer in a queue.
type Waiting struct {
	Offer
	Since time.Duration
	// HadTurn is set once the gate has let the offer through.
	HadTurn bool
	// Upload is set once the offer has been validated.
	Upload *Upload
}

// Upload is the outcome of a turn: a valid bid whose payload is in memory.
type Upload struct {
	Bid *auction.Bid
	// Bytes is the size of the payload, and NewBytes the part not seen before.
	Bytes, NewBytes int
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

// TakeIf removes and returns the offers that match.
func (q *Queue) TakeIf(match func(*Waiting) bool) (taken []*Waiting) {
	q.waiting = slices.DeleteFunc(q.waiting, func(w *Waiting) bool {
		if !match(w) {
			return false
		}
		taken = append(taken, w)
		return true
	})
	return taken
}

// TakeOlder removes and returns the offers that came before a time. It is called
// on every tick, so it scans the queue only if there may be one.
func (q *Queue) TakeOlder(before time.Duration) []*Waiting {
	if q.earliest >= before {
		return nil
	}
	taken := q.TakeIf(func(w *Waiting) bool { return w.Since < before })
	q.earliest = math.MaxInt64
	for _, w := range q.waiting {
		q.earliest = min(q.earliest, w.Since)
	}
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
