// Package evidence works out what a history proves: which relays were certainly
// cut off or certainly well, which parents were live, and what had been bid by
// when. The checker and the report draw on it, so that they never disagree.
package evidence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Limits stated by the promises.
const (
	// Grace is how long an acknowledgement, a reorg or a partition may go unnoticed.
	Grace = 400 * time.Millisecond
	// DeliveryLimit is the time allowed from a signed block to its payload.
	DeliveryLimit = time.Second
	// RestartLimit is how long a restarted relay may refuse.
	RestartLimit = 3 * time.Second
)

// transit allows for a request's way to a relay in another region.
const transit = 100 * time.Millisecond

// Index is a history arranged for questions. It is not safe for concurrent use.
type Index struct {
	*history.History
	Network *Network
	Chain   *Chain
	// Skew is the margin for comparing times that different recorders may have read.
	Skew time.Duration
	// NoExcuses is set if only the promises' plain words count. See NewWithoutExcuses.
	NoExcuses bool

	auctions map[history.Key]*Auction
	releases map[uint64]*Release
}

// New indexes a history without changing it.
func New(h *history.History) *Index { return newIndex(h, false) }

// NewWithoutExcuses is New for a judge that lets a relay off only while it is stopped, or can reach no running relay
// in most regions. Who votes, bad disks, links, clocks and feeds, and the time to recover excuse nothing.
func NewWithoutExcuses(h *history.History) *Index { return newIndex(h, true) }

func newIndex(h *history.History, noExcuses bool) *Index {
	x := &Index{History: h, Skew: h.Run.ClockUncertainty, NoExcuses: noExcuses, Network: newNetwork(h, noExcuses)}
	x.Chain = newChain(h, x.Network)
	x.auctions = indexAuctions(h.Bids, x.Acknowledged)
	x.releases = indexReleases(h)
	return x
}

// Acknowledged reports whether a bid's answer binds the relays. With no excuses, so does that to a spoilt twin of a valid bid.
func (x *Index) Acknowledged(bid *history.Bid) bool {
	return Acknowledged(bid) || x.NoExcuses && bid.Outcome == history.OK
}

// Margin is Skew, for the comparisons in which it only gives a relay more time.
func (x *Index) Margin() time.Duration {
	if x.NoExcuses {
		return 0
	}
	return x.Skew
}

// Auction returns the bids for a key, which may be none.
func (x *Index) Auction(key history.Key) *Auction {
	if auction := x.auctions[key]; auction != nil {
		return auction
	}
	return &Auction{Key: key}
}

// Auctions lists, by slot, every auction that had a bid.
func (x *Index) Auctions() []*Auction {
	return slices.SortedFunc(maps.Values(x.auctions), func(a, b *Auction) int {
		return cmp.Or(cmp.Compare(a.Key.Slot, b.Key.Slot), slices.Compare(a.Key.Parent[:], b.Key.Parent[:]))
	})
}

// Cutoff is the last moment at which a request for a slot is sure to be on time.
// Relays allow until attestations are due.
func (x *Index) Cutoff(slot uint64) history.Time {
	return x.Run.SlotStart(slot).Add(x.Run.AttestationsDue(slot) - transit - x.Skew)
}

// ClosingTime is when a slot stops taking bids. Without a closing time, it never does.
func (x *Index) ClosingTime(slot uint64) history.Time {
	if x.Run.CloseAt == nil {
		return forever
	}
	return x.Run.SlotStart(slot).Add(*x.Run.CloseAt)
}

// GroupBy splits items by key, keeping their order and the order of first appearance.
func GroupBy[T any, K comparable](items []T, keyOf func(T) K) [][]T {
	var groups [][]T
	places := make(map[K]int)
	for _, item := range items {
		key := keyOf(item)
		place, seen := places[key]
		if !seen {
			place, places[key] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[place] = append(groups[place], item)
	}
	return groups
}

// Filter returns a new slice of the items to keep.
func Filter[T any](items []T, keep func(T) bool) []T {
	var kept []T
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// InOrder returns a copy of items sorted by time.
func InOrder[T any](items []T, timeOf func(T) history.Time) []T {
	sorted := slices.Clone(items)
	slices.SortStableFunc(sorted, func(a, b T) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	return sorted
}
