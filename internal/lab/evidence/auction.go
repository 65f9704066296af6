package evidence

import (
	"slices"
	"sort"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Auction is every bid sent for one slot and parent.
type Auction struct {
	Key history.Key
	// Bids are in the order sent.
	Bids []*history.Bid
	// Acknowledged rises as acknowledgements arrive.
	Acknowledged Ladder
	// Storable rises as firm bids that may have been stored are sent.
	Storable Ladder

	// lanes has each builder's replaceable bids, in the order sent.
	lanes   [][]*history.Bid
	byBlock map[history.Hash][]*history.Bid
}

func indexAuctions(bids []*history.Bid, acknowledged func(*history.Bid) bool) map[history.Key]*Auction {
	auctions := make(map[history.Key]*Auction)
	for _, group := range GroupBy(bids, func(b *history.Bid) history.Key { return b.Key }) {
		sent := func(b *history.Bid) history.Time { return b.Sent }
		a := &Auction{Key: group[0].Key, Bids: InOrder(group, sent), byBlock: make(map[history.Hash][]*history.Bid)}
		a.Acknowledged = NewLadder(Filter(a.Bids, acknowledged), func(b *history.Bid) history.Time { return b.Answered })
		a.Storable = NewLadder(Filter(a.Bids, func(b *history.Bid) bool { return MayBeStored(b) && !Replaceable(b) }), sent)
		a.lanes = GroupBy(Filter(a.Bids, Replaceable), func(b *history.Bid) history.PublicKey { return b.Builder })
		for _, bid := range a.Bids {
			a.byBlock[bid.BlockHash] = append(a.byBlock[bid.BlockHash], bid)
		}
		auctions[a.Key] = a
	}
	return auctions
}

// WithBlock lists the submissions of a block, in the order sent.
func (a *Auction) WithBlock(hash history.Hash) []*history.Bid { return a.byBlock[hash] }

// Copies lists the submissions with a rank, in the order sent. A rank with no
// builder, as in a served header, matches any builder.
func (a *Auction) Copies(rank history.Rank) []*history.Bid {
	return Filter(a.byBlock[rank.BlockHash], func(b *history.Bid) bool {
		return b.Value == rank.Value && (rank.Builder == history.PublicKey{} || b.Builder == rank.Builder)
	})
}

// Acknowledged reports whether a valid bid was answered as saved.
func Acknowledged(bid *history.Bid) bool { return bid.Outcome == history.OK && bid.Invalid == "" }

// Stored reports whether a valid bid was answered as being on disk, whether or not it is firm.
func Stored(bid *history.Bid) bool {
	return Acknowledged(bid) || bid.Outcome == history.Stored && bid.Invalid == ""
}

// Decided reports whether a bid was stored, or passed over for another. A firm one must be acknowledged or outbid.
func Decided(bid *history.Bid) bool {
	return bid.Outcome == history.OK || bid.Outcome == history.Outbid || Replaceable(bid) && bid.Outcome.Decided()
}

// InDoubt reports whether a bid's fate was left open, so that it may land at any later time.
func InDoubt(bid *history.Bid) bool {
	return bid.Outcome == history.NoAnswer || bid.Outcome == history.Outcome(auction.Unavailable)
}

// overtaken lists the refusals that can befall a bid after it is stored and
// before it is acknowledged.
var overtaken = []auction.Code{auction.Outbid, auction.Replaced, auction.AbandonedParent, auction.PastSlot, auction.AuctionClosed}

// MayBeStored reports whether a bid was valid and sent whole, and its answer
// leaves room for it to have been stored.
func MayBeStored(bid *history.Bid) bool {
	return bid.Invalid == "" && !bid.Withheld &&
		(Stored(bid) || InDoubt(bid) || slices.Contains(overtaken, auction.Code(bid.Outcome)))
}

// Step is a bid that was the best so far, and when it became so.
type Step struct {
	At  history.Time
	Bid *history.Bid
}

// Ladder is the best bid over time. Each step is later and higher than the last.
type Ladder []Step

// NewLadder keeps the bids that beat all before them.
func NewLadder(bids []*history.Bid, timeOf func(*history.Bid) history.Time) Ladder {
	var ladder Ladder
	for _, bid := range InOrder(bids, timeOf) {
		if best := ladder.Top(); best == nil || bid.Compare(&best.Rank) > 0 {
			ladder = append(ladder, Step{timeOf(bid), bid})
		}
	}
	return ladder
}

// Top returns the best bid of all, or nil.
func (l Ladder) Top() *history.Bid {
	if len(l) == 0 {
		return nil
	}
	return l[len(l)-1].Bid
}

// At returns the best bid up to and including a moment, or nil.
func (l Ladder) At(t history.Time) *history.Bid {
	return l[:sort.Search(len(l), func(i int) bool { return l[i].At > t })].Top()
}
