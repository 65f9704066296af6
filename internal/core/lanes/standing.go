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
	heardAt time.Duration
}

// Valid notes a bid that is being stored.
func (k *Keeper) Valid(bid *auction.Bid) {
	if !bid.Replaceable() {
		return
	}
	k.inFlight = slices.DeleteFunc(k.inFlight, func(f flight) bool { return k.Now-f.heardAt > flightLimit })
	if !slices.ContainsFunc(k.inFlight, func(f flight) bool { return f.bid.Sequence == bid.Sequence && f.bid.ID == bid.ID }) {
		k.inFlight = append(k.inFlight, flight{bid, k.Now})
	}
}

// landed forgets the flights that a stored bid has reached, since every offer is weighed against those that are left.
func (k *Keeper) landed(bid *auction.Bid) {
	k.inFlight = slices.DeleteFunc(k.inFlight, func(f flight) bool {
		return f.bid.Rank.Builder == bid.Rank.Builder && f.bid.Key == bid.Key && bid.Replaceable() && f.bid.CompareInLane(bid) <= 0
	})
}

// standing yields the replaceable bids on a parent that no stored step replaces, and whether each can be counted on.
func (k *Keeper) standing(key auction.Key) iter.Seq2[*auction.Bid, bool] {
	return func(yield func(*auction.Bid, bool) bool) {
		stored := k.window.Lanes(key)
		for _, lane := range stored {
			if top := lane.Top(); !top.IsCut() && !yield(top, !lane.Steps()[len(lane.Steps())-1].PassedOver) {
				return
			}
		}
		for _, f := range k.inFlight {
			top := stored.Of(f.bid.Rank.Builder).Top()
			if f.bid.Key.Bare() == key.Bare() && (top == nil || top.CompareInLane(f.bid) < 0) && !yield(f.bid, k.Now-f.heardAt < parkLimit) {
				return
			}
		}
	}
}

// Field is what builders are known to offer in an auction, going by their latest valid bids.
type Field []entry

type entry struct {
	rank     *auction.Rank
	sequence uint64
}

// Field returns an auction's. A bid that is known to have been lowered counts at its new value.
func (k *Keeper) Field(key auction.Key) (field Field) {
	for bid, sure := range k.standing(key) {
		if !sure || bid.Key != key {
			continue
		}
		e := entry{&bid.Rank, bid.Sequence}
		if news := k.lowering(bid); news != nil {
			e.rank = &news.To
		}
		if at := field.index(&bid.Rank.Builder); at < 0 {
			field = append(field, e)
		} else if e.sequence > field[at].sequence {
			field[at] = e
		}
	}
	for i, e := range field {
		if l := k.find(key, &e.rank.Builder); l != nil && l.latest.Sequence > e.sequence && e.rank.Beats(&l.latest.Rank) {
			field[i].rank = &l.latest.Rank
		}
	}
	return field
}

func (f Field) index(builder *auction.PublicKey) int {
	return slices.IndexFunc(f, func(e entry) bool { return e.rank.Builder == *builder })
}

// Wants reports whether an offer would be among the best few, and no later bid of its builder is being stored.
func (f Field) Wants(rank *auction.Rank, sequence uint64) bool {
	ahead := 0
	for _, e := range f {
		if e.rank.Builder == rank.Builder {
			if e.sequence > sequence {
				return false
			}
		} else if e.rank.Beats(rank) {
			ahead++
		}
	}
	return ahead < keep
}

// Lacks reports whether an auction needs a builder's bid in order to have a runner-up.
func (f Field) Lacks(builder auction.PublicKey) bool { return len(f) < keep && f.index(&builder) < 0 }
