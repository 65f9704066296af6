package stake

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// History is what relays keep for good: whose money each slot used, and what became of it. A roster is forgotten
// within slots, and a block once the Book has passed it. Copies merge in any order. Its fields are a stored format.
type History struct {
	// Tenures are in order of slot.
	Tenures  []Tenure  `cbor:"1,keyasint,omitempty"`
	Listings []Listing `cbor:"2,keyasint,omitempty"`
	// Strays are the slots whose blocks took stake and were not the relays', and Accepted those that an operator has accepted.
	// They are not found in order, so accepting one says nothing of an earlier one.
	Strays   []auction.Slot `cbor:"6,keyasint,omitempty"`
	Accepted []auction.Slot `cbor:"7,keyasint,omitempty"`
	// Uncounted is the end of the latest slots whose sales a resume left out of the takings.
	Uncounted auction.Slot `cbor:"5,keyasint,omitzero"`
}

// Tenure is what the members agreed on for the slots up to the next one. Builder is zero if they have none, and Wallet if they bid no stake.
type Tenure struct {
	From    auction.Slot      `cbor:"1,keyasint"`
	Builder auction.PublicKey `cbor:"2,keyasint"`
	Wallet  [20]byte          `cbor:"3,keyasint"`
	MaxBid  Gwei              `cbor:"4,keyasint"`
}

// Listing is a builder's place in the chain's list, for relays that can no longer look it up.
type Listing struct {
	Builder auction.PublicKey `cbor:"1,keyasint"`
	// Name is the key that the chain knew it by, which changes at Izar.
	Name  auction.PublicKey `cbor:"2,keyasint"`
	Index uint64            `cbor:"3,keyasint"`
}

func (t Tenure) compare(other Tenure) int {
	return cmp.Or(cmp.Compare(t.From, other.From), bytes.Compare(t.Builder[:], other.Builder[:]), bytes.Compare(t.Wallet[:], other.Wallet[:]), cmp.Compare(t.MaxBid, other.MaxBid))
}

func (l Listing) compare(other Listing) int {
	return cmp.Or(bytes.Compare(l.Builder[:], other.Builder[:]), bytes.Compare(l.Name[:], other.Name[:]), cmp.Compare(l.Index, other.Index))
}

func union[T comparable](a, b []T, compare func(T, T) int) []T {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), compare))
}

// Merge is commutative, associative and idempotent, and changes neither copy.
func (h History) Merge(other History) History {
	return History{
		union(h.Tenures, other.Tenures, Tenure.compare), union(h.Listings, other.Listings, Listing.compare),
		union(h.Strays, other.Strays, cmp.Compare), union(h.Accepted, other.Accepted, cmp.Compare), max(h.Uncounted, other.Uncounted),
	}
}

// Has reports whether news adds nothing.
func (h History) Has(news History) bool {
	all := h.Merge(news)
	return len(all.Tenures) == len(h.Tenures) && len(all.Listings) == len(h.Listings) && len(all.Strays) == len(h.Strays) && len(all.Accepted) == len(h.Accepted) && all.Uncounted == h.Uncounted
}

// In returns a slot's tenure, unless the history begins later.
func (h History) In(slot auction.Slot) (_ Tenure, known bool) {
	for _, t := range slices.Backward(h.Tenures) {
		if t.From <= slot {
			return t, true
		}
	}
	return Tenure{}, false
}

func (h History) says(slot auction.Slot, t Tenure) bool {
	held, known := h.In(slot)
	held.From = t.From
	return known && held == t
}

// Lacks returns what to add, given the tenures of the rosters in hand, oldest first. No slot that has a tenure of its own changes hands.
// So a network that is founded again, or put back from a backup, differs from its history only from the slot on sale.
func (h History) Lacks(inHand []Tenure, onSale auction.Slot) (news History) {
	for _, t := range inHand {
		if !h.says(t.From, t) && !slices.ContainsFunc(h.Tenures, func(held Tenure) bool { return held.From == t.From }) {
			news.Tenures = append(news.Tenures, t)
			h = h.Merge(news)
		}
	}
	if now, known := (History{Tenures: inHand}).In(onSale); known && !h.says(onSale, now) {
		now.From = onSale
		news.Tenures = append(news.Tenures, now)
	}
	return news
}

// Builders returns those that the network has had up to a slot.
func (h History) Builders(upTo auction.Slot) (keys []auction.PublicKey) {
	for _, t := range h.Tenures {
		if t.From <= upTo && t.Builder != (auction.PublicKey{}) && !slices.Contains(keys, t.Builder) {
			keys = append(keys, t.Builder)
		}
	}
	return keys
}

func (h History) hasIndex(builder auction.PublicKey, index uint64) bool {
	return slices.ContainsFunc(h.Listings, func(l Listing) bool { return l.Builder == builder && l.Index == index })
}

// WasAgreed reports whether a block's builder was the network's in its slot.
func (h History) WasAgreed(b Block) bool {
	t, _ := h.In(b.Slot)
	return h.hasIndex(t.Builder, b.Builder)
}

// IsOverLimit reports whether a block took more from its slot's builder than any relay would bid.
func (h History) IsOverLimit(b Block) bool {
	t, _ := h.In(b.Slot)
	return h.WasAgreed(b) && b.Value > t.MaxBid
}

// Left returns the builders that the network had left by a block's slot, and that had its index. The chain gives an index out again.
func (h History) Left(b Block) []auction.PublicKey {
	return slices.DeleteFunc(h.Builders(b.Slot), func(key auction.PublicKey) bool { return h.WasAgreed(b) || !h.hasIndex(key, b.Builder) })
}

// Unaccepted returns the strays that no operator has accepted, oldest first.
func (h History) Unaccepted() []auction.Slot {
	return slices.DeleteFunc(slices.Clone(h.Strays), func(slot auction.Slot) bool {
		_, accepted := slices.BinarySearch(h.Accepted, slot)
		return accepted
	})
}

// News is what must be kept with the account's book, since no audit reads those blocks again.
func (a Account) News() History {
	if a.strays == nil && a.Stray > 0 { // it is a peer's, which keeps the rest
		return History{Strays: []auction.Slot{a.Stray}}
	}
	return History{Strays: a.strays}
}
