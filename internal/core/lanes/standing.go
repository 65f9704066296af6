package lanes

import (
	"iter"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// keep is how many builders' bids are kept stored, so that the runner-up is there when the leader falls.
	keep = 2
	// flightLimit is how long a valid bid is expected to be stored for, and parkLimit how long it holds others back meanwhile.
	flightLimit, parkLimit = lastPatience, 250 * time.Millisecond
)

// flight is a replaceable bid that is being stored.
type flight struct {
	bid     *auction.Bid
	step    auction.Hash
	heardAt time.Duration
}

// Valid notes a bid that is being stored.
func (k *Keeper) Valid(bid *auction.Bid) {
	if !bid.Replaceable() {
		return
	}
	k.inFlight = slices.DeleteFunc(k.inFlight, func(f flight) bool { return k.Now-f.heardAt > flightLimit })
	if !slices.ContainsFunc(k.inFlight, func(f flight) bool { return f.bid.Sequence == bid.Sequence && f.bid.ID == bid.ID }) {
		k.inFlight = append(k.inFlight, flight{bid, bid.StepID(), k.Now})
	}
}

// landed forgets the flights that a stored bid has reached, since every offer is weighed against those that are left.
func (k *Keeper) landed(bid *auction.Bid) {
	k.inFlight = slices.DeleteFunc(k.inFlight, func(f flight) bool {
		return f.bid.Rank.Builder == bid.Rank.Builder && f.bid.Key == bid.Key && bid.Replaceable() && f.bid.CompareInLane(bid) <= 0
	})
}

// standingOf yields a builder's replaceable bids on a parent that no stored step replaces, and whether each can be counted on.
func (k *Keeper) standingOf(key auction.Key, builder *auction.PublicKey) iter.Seq2[*auction.Bid, bool] {
	return k.standingBut(nil, key, builder)
}

// standingBut also counts on no futile one.
func (k *Keeper) standingBut(futile func(step auction.Hash) bool, key auction.Key, builder *auction.PublicKey) iter.Seq2[*auction.Bid, bool] {
	return func(yield func(*auction.Bid, bool) bool) {
		lane := k.window.Lanes(key).Of(*builder)
		top := lane.Top()
		if top != nil && !top.IsCut() && !yield(top, !lane.Steps()[len(lane.Steps())-1].PassedOver) {
			return
		}
		for _, f := range k.inFlight {
			if f.bid.Rank.Builder == *builder && f.bid.Key.Bare() == key.Bare() && (top == nil || top.CompareInLane(f.bid) < 0) && !yield(f.bid, k.Now-f.heardAt < parkLimit && (futile == nil || !futile(f.step))) {
				return
			}
		}
	}
}

// Field is the best that builders are known to offer in an auction, going by their latest valid bids.
type Field struct {
	keeper *Keeper
	key    auction.Key
	futile func(step auction.Hash) bool
	// leaders are best first. There is one more than are kept, since a builder does not count against itself.
	leaders []*auction.Rank
}

// Field returns an auction's. It leaves out the bids in flight that are not expected to be stored.
func (k *Keeper) Field(key auction.Key, futile func(step auction.Hash) bool) Field {
	f := Field{k, key, futile, make([]*auction.Rank, 0, keep+2)}
	for _, flight := range slices.Backward(k.inFlight) {
		f.enter(flight.bid)
	}
	for _, lane := range k.window.Lanes(key).Live() {
		f.enter(lane.Top())
	}
	return f
}

func (f *Field) enter(bid *auction.Bid) {
	if f.Excludes(&bid.Rank) || bid.Key != f.key || f.isLedBy(&bid.Rank.Builder) {
		return
	}
	if latest := f.latestOf(&bid.Rank.Builder); latest != nil {
		rank := f.keeper.worth(latest)
		at, _ := slices.BinarySearchFunc(f.leaders, rank, func(a, b *auction.Rank) int { return b.Compare(a) })
		f.leaders = slices.Insert(f.leaders, at, rank)[:min(len(f.leaders)+1, keep+1)]
	}
}

func (f Field) latestOf(builder *auction.PublicKey) (latest *auction.Bid) {
	for bid, sure := range f.keeper.standingBut(f.futile, f.key, builder) {
		if sure && bid.Key == f.key && (latest == nil || bid.Sequence > latest.Sequence) {
			latest = bid
		}
	}
	return latest
}

// worth counts a bid that is known to have been lowered at its new value.
func (k *Keeper) worth(bid *auction.Bid) *auction.Rank {
	rank := &bid.Rank
	if news := k.lowering(bid); news != nil {
		rank = &news.To
	}
	if l := k.find(bid.Key, &rank.Builder); l != nil && l.latest.Sequence > bid.Sequence && rank.Beats(&l.latest.Rank) {
		rank = &l.latest.Rank
	}
	return rank
}

func (f Field) isLedBy(builder *auction.PublicKey) bool {
	return slices.ContainsFunc(f.leaders, func(rank *auction.Rank) bool { return rank.Builder == *builder })
}

// Excludes reports whether no builder's offer of a rank, or a lower one, is wanted.
func (f Field) Excludes(rank *auction.Rank) bool {
	return len(f.leaders) > keep && f.leaders[keep].Beats(rank)
}

// Wants reports whether an offer would be among the best few, and no later bid of its builder is being stored.
func (f Field) Wants(rank *auction.Rank, sequence uint64) bool {
	ahead := 0
	for _, leader := range f.leaders {
		if leader.Beats(rank) && leader.Builder != rank.Builder {
			ahead++
		}
	}
	if ahead >= keep {
		return false
	}
	latest := f.latestOf(&rank.Builder)
	return latest == nil || latest.Sequence <= sequence
}

// IsShort reports whether the auction has no runner-up.
func (f Field) IsShort() bool { return len(f.leaders) < keep }

// Lacks reports whether an auction needs a builder's bid in order to have a runner-up.
func (f Field) Lacks(builder auction.PublicKey) bool {
	return f.IsShort() && !f.isLedBy(&builder)
}
