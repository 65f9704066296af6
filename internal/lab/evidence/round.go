package evidence

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Round is a set of header requests, for one auction, that should name one winner.
type Round []*history.Ask

// Rounds lists the rounds of a kind.
func (x *Index) Rounds(kind history.AskKind) []Round {
	type id struct {
		key   history.Key
		round int
	}
	asks := Filter(x.Asks, func(a *history.Ask) bool { return a.Kind == kind })
	var rounds []Round
	for _, group := range GroupBy(asks, func(a *history.Ask) id { return id{a.Key, a.Round} }) {
		rounds = append(rounds, group)
	}
	return rounds
}

// Answered reports whether a relay gave a header or said that there was no bid.
func Answered(ask *history.Ask) bool {
	return ask.Outcome == history.OK || ask.Outcome == history.NoBid
}

// Dissenter returns an ask whose answer differs from the first one's, or nil.
func (r Round) Dissenter() *history.Ask {
	for _, ask := range r {
		if ask.Outcome != r[0].Outcome || ask.Served.CompareHeader(&r[0].Served) != 0 {
			return ask
		}
	}
	return nil
}

// Span returns when the first request left and the last answer came.
func (r Round) Span() (from, to history.Time) {
	from = r[0].Sent
	for _, ask := range r {
		from, to = min(from, ask.Sent), max(to, ask.Answered)
	}
	return from, to
}

// Settled reports whether every bid that could have reached the round was
// answered at least Grace before it, whatever a recorder called the round.
func (x *Index) Settled(round Round) bool {
	from, to := round.Span()
	return !slices.ContainsFunc(x.Auction(round[0].Key).Bids, func(b *history.Bid) bool {
		return (MayBeStored(b) || Replaceable(b)) && b.Sent <= to.Add(x.Skew) && b.Answered > from.Add(-Grace-x.Skew)
	})
}
