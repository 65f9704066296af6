package lanes

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Every pull names every ceiling, and a builder that raises past a limit needs another for each offer. These keep them few.
const (
	// ceilingBeat is the least time between a lane's rounds of ceilings.
	ceilingBeat = 100 * time.Millisecond
	// maxCeilings is how many a lane needs before two are joined.
	maxCeilings = 16
	// maxUnannounced is how many parents that have no auction may have ceilings, since a builder can name any.
	maxUnannounced = 8
)

// ceilings is a set of one builder's in which none implies another, in order of sequence and so of value.
type ceilings []*auction.Bid

func (cs ceilings) imply(ceiling *auction.Bid) bool {
	return slices.ContainsFunc(cs, func(c *auction.Bid) bool { return register.Implies(c, ceiling) })
}

func (cs ceilings) with(ceiling *auction.Bid) ceilings {
	if cs.imply(ceiling) {
		return cs
	}
	cs = slices.DeleteFunc(cs, func(c *auction.Bid) bool { return register.Implies(ceiling, c) })
	at, _ := slices.BinarySearchFunc(cs, ceiling, func(a, b *auction.Bid) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return slices.Insert(cs, at, ceiling)
}

// joined returns at most maxCeilings that imply them all. Two become one with the later sequence and the lower value, which also ends
// a bid that lies between them in both. So it picks the two nearest in value that have no known bid between them.
func (cs ceilings) joined(known []*auction.Bid) ceilings {
	for len(cs) > maxCeilings {
		var best *auction.Bid
		var least *big.Int
		for i, later := range cs[1:] {
			both := auction.Ceiling(later.Key, later.Rank.Builder, later.Sequence, cs[i].Rank.Value)
			if slices.ContainsFunc(known, func(b *auction.Bid) bool {
				return register.Ends(both, b) && !register.Ends(cs[i], b) && !register.Ends(later, b)
			}) {
				continue
			}
			if gap := new(big.Int).Sub(later.Rank.Value.Big(), cs[i].Rank.Value.Big()); best == nil || gap.Cmp(least) < 0 {
				best, least = both, gap
			}
		}
		if best == nil {
			known = known[1:] // an earlier bid is the lesser loss
		} else {
			cs = cs.with(best)
		}
	}
	return cs
}

// takesCeilings reports whether a lane's parent has an auction, or may have one at another relay.
func (k *Keeper) takesCeilings(l *lane) bool {
	isUnannounced := func(p *window.Parent) bool { return len(k.window.Rivals(p.Key)) == 0 }
	room := maxUnannounced
	for _, p := range k.window.Parents() {
		if p.Key == l.key {
			return true
		} else if isUnannounced(p) {
			room--
		}
	}
	return room > 0 && k.isOnSale(l.key.Slot)
}

func (k *Keeper) isOnSale(slot auction.Slot) bool {
	return slot >= k.window.Oldest() && k.node.MayTakeBids(slot)
}

// seek starts a round for the ceilings that a lane wants, unless one is under way for them.
func (k *Keeper) seek(l *lane, wanted ceilings) {
	wanted = slices.DeleteFunc(wanted, func(c *auction.Bid) bool { return l.sought.imply(c) })
	if len(wanted) == 0 || k.Now < l.nextCeiling {
		return
	}
	l.nextCeiling = k.Now + ceilingBeat
	var held ceilings
	top := k.window.Unpledged(l.key).Of(l.latest.Rank.Builder).Top()
	for _, c := range k.window.Ceilings(l.key) {
		if c.Bid.Rank.Builder == l.latest.Rank.Builder && (top == nil || top.Sequence < c.Bid.Sequence) {
			held = held.with(c.Bid)
		}
	}
	all := slices.Clone(held)
	for _, c := range wanted {
		all = all.with(c)
	}
	for _, c := range all.joined(k.known(l)) {
		// One that this relay holds may have had no quorum's votes.
		if held.imply(c) && !slices.ContainsFunc(wanted, func(w *auction.Bid) bool { return register.Implies(c, w) }) {
			continue
		}
		l.sought = l.sought.with(c)
		r := k.cut(c)
		r.waiting = append(r.waiting, func(won bool) {
			if l.sought = slices.DeleteFunc(l.sought, func(other *auction.Bid) bool { return other == c }); won {
				l.ceilings = l.ceilings.with(c)
			}
		})
	}
}

// known returns the bids of a lane's builder that stand or may yet, earliest first.
func (k *Keeper) known(l *lane) []*auction.Bid {
	bids := k.onSale(l)
	for _, r := range l.owed {
		if r.answer == nil && k.unanswered[r.Request] == r {
			bids = append(bids, &auction.Bid{Rank: r.Rank, Sequence: r.Sequence})
		}
	}
	slices.SortFunc(bids, func(a, b *auction.Bid) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return bids
}
