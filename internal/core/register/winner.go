package register

import (
	"math/big"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Lowering says that a bid's builder has since made a lower offer. From is a network time by which every relay should know.
type Lowering struct {
	To   auction.Rank
	From time.Duration
}

// SlightlyBelow returns the least value that is only a slight fall from another: 2% less.
func SlightlyBelow(v auction.Value) *big.Int {
	value := v.Big()
	return value.Sub(value, new(big.Int).Div(value, big.NewInt(50)))
}

// Lower returns the lanes with a lowering noted on its builder's bids of a sequence. Of several, the earliest counts.
func (ls Lanes) Lower(sequence uint64, news *Lowering) Lanes {
	for i, step := range ls.Of(news.To.Builder).steps {
		if step.Bid.Sequence == sequence && !step.Bid.IsCut() && news.precedes(step.Lowered) {
			at, _ := search(ls.live, &news.To.Builder)
			ls = ls.withCopyOf(at)
			ls.live[at].steps[i].Lowered = news
		}
	}
	return ls
}

// PassOver returns the lanes with just those bids passed over that a rule picks.
func (ls Lanes) PassOver(picks func(*auction.Bid) bool) Lanes {
	for at, lane := range ls.live {
		for i, step := range lane.steps {
			if !step.Bid.IsCut() && picks(step.Bid) != step.PassedOver {
				ls = ls.withCopyOf(at)
				ls.live[at].steps[i].PassedOver = !step.PassedOver
			}
		}
	}
	return ls
}

// PassesAnyOver reports whether some bid is passed over.
func (ls Lanes) PassesAnyOver() bool {
	return slices.ContainsFunc(ls.live, func(lane *Register) bool {
		return slices.ContainsFunc(lane.steps, func(step Step) bool { return step.PassedOver })
	})
}

func (ls Lanes) withCopyOf(at int) Lanes {
	ls.live = slices.Clone(ls.live)
	ls.live[at] = new(ls.live[at].Clone())
	return ls
}

func (l *Lowering) precedes(other *Lowering) bool {
	return other == nil || l.From < other.From || l.From == other.From && other.To.Beats(&l.To)
}

// Moment says how far an auction has come: the step that each register is at, and whether a network time has been reached.
type Moment struct {
	Head    func(*Register) Step
	Reached func(time.Duration) bool
}

// Best returns the best of an auction's firm winner and its lanes' bids. One that has made way wins only if there is no other.
func (ls Lanes) Best(key auction.Key, firm *Register, at Moment) *auction.Bid {
	best, spare := at.Head(firm).Bid, (*auction.Bid)(nil)
	for _, lane := range ls.live {
		step := at.Head(lane)
		succeeds := func(r *Register) bool { return r.succeeds(step, at) }
		switch {
		case Compare(step.Bid, best) <= 0 || step.Bid.IsCut() || step.PassedOver || step.Bid.Key != key:
		case step.Lowered == nil || !at.Reached(step.Lowered.From) || !succeeds(firm) && !slices.ContainsFunc(ls.live, succeeds):
			best = step.Bid
		case Compare(step.Bid, spare) > 0:
			spare = step.Bid
		}
	}
	if best == nil {
		return spare
	}
	return best
}

// succeeds reports whether a lowered step makes way for one here: that became visible after it, and beats its builder's lower offer.
func (r *Register) succeeds(lowered Step, at Moment) bool {
	return slices.ContainsFunc(r.steps, func(next Step) bool {
		return !next.PassedOver && next.VisibleAt > lowered.VisibleAt && next.Bid.Key == lowered.Bid.Key && next.Bid.Rank.Beats(&lowered.Lowered.To) && at.Reached(next.VisibleAt)
	})
}

// Winner returns the best bid of an auction that is visible as of a moment, or is past its deadline.
func (ls Lanes) Winner(key auction.Key, firm *Register, asOf, now time.Duration) *auction.Bid {
	return ls.Best(key, firm, Moment{func(r *Register) Step { return r.Winner(asOf, now) }, func(at time.Duration) bool { return at <= asOf }})
}
