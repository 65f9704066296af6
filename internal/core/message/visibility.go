package message

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Said{})

// Milli is a network time in whole milliseconds, as a proposer's date is.
type Milli int64

// MilliOf rounds a network time down.
func MilliOf(t time.Duration) Milli { return Milli(t / time.Millisecond) }

// Time returns the network time.
func (m Milli) Time() time.Duration { return time.Duration(m) * time.Millisecond }

// BidName stands for a bid's ID. Half of it is enough: two bids that share
// one would take 2^64 hashes, and could not be sought before their parent is known.
type BidName [16]byte

// NameBid returns the name of the bid with an ID.
func NameBid(id auction.Hash) (name BidName) {
	for i, b := range id {
		name[i%len(name)] ^= b
	}
	return name
}

// Date is an entry relay's word that a bid is valid, and should be served from a moment on.
type Date struct {
	At    Milli
	Entry roster.RelayID
	// To are the regions whose receipts it counts on.
	To roster.Regions
	// Wary is set if they may not come in time, so that no voter echoes the bid until it is stored.
	Wary bool `level:"9"`
}

// Contender is enough of a bid to tell whether it could win.
type Contender struct {
	Key      auction.Key
	ID       auction.Hash
	Rank     auction.Rank
	Sequence uint64
	Pledged  bool
}

// ContenderOf returns a bid's.
func ContenderOf(b *auction.Bid) Contender {
	return Contender{Key: b.Key, ID: b.ID, Rank: b.Rank, Sequence: b.Sequence, Pledged: b.Pledged}
}

// AsBid returns one that has no header.
func (c *Contender) AsBid() *auction.Bid {
	return &auction.Bid{Key: c.Key, ID: c.ID, Rank: c.Rank, Sequence: c.Sequence, Pledged: c.Pledged}
}

// Progress says how much of the future the sender of a State knows.
type Progress struct{ Words Words }

// Said has the words of the sender's region.
type Said struct {
	Words Words
	// PassOn asks a neighbour to tell every voter.
	PassOn bool
	// AskedUntil is how long some request keeps words coming.
	AskedUntil Milli
}

// Words says which bids some voters have echoed, for which moments.
type Words struct {
	// Every moment below is counted from At, and every span's slot from Oldest.
	At     Milli
	Oldest auction.Slot
	// Voters has a bit for each voter in roster order, and Spans an entry for each that is set.
	Voters   uint64
	Spans    []Span
	Auctions []Echoes
}

// Spoken says how far a relay has each voter's word, in roster order and counted from At. The zero value has none.
type Spoken struct {
	At    Milli
	Until []int16
}

// Span is what a voter's word is about: the moments from Since and before Until, in the slots from Oldest on.
type Span struct {
	Since, Until Milli
	Oldest       auction.Slot
	// Doubts is empty if the voter has had none at any moment that its word covers. Otherwise those before its first are unknown.
	Doubts []Doubt
}

// Doubt names the voters that a word does not count on, from a moment until the next Doubt.
type Doubt struct {
	From Milli
	Of   uint64
}

// Echoes are those of one auction.
type Echoes struct {
	Key    auction.Key
	Bids   []BidName
	Echoes []Echo
}

// Echo says that some voters name a bid, by its index, from a moment until their next echo.
type Echo struct {
	Bid    int
	From   Milli
	Voters uint64
}

// Reach returns the moment that so many of the words have come as far as, or zero.
func (w *Words) Reach(voters int) Milli {
	if len(w.Spans) < voters {
		return 0
	}
	spans := slices.SortedFunc(slices.Values(w.Spans), func(a, b Span) int { return cmp.Compare(b.Until, a.Until) })
	return w.At + spans[voters-1].Until
}

// IsSound reports whether every voter has a span, and every echo a bid.
func (w *Words) IsSound() bool {
	return bits.OnesCount64(w.Voters) == len(w.Spans) && !slices.ContainsFunc(w.Auctions, func(a Echoes) bool {
		return slices.ContainsFunc(a.Echoes, func(e Echo) bool { return e.Bid < 0 || e.Bid >= len(a.Bids) })
	})
}
