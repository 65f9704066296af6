package gossip

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Outechoed reports whether any quorum is shown to know of a stored, firm bid which beats a rank.
func (g *Gossip) Outechoed(key auction.Key, rank auction.Rank) bool {
	return g.beatenByDurable(key, &rank) || g.Visibility.Words().KnownToEveryQuorum(key, func(echoed *auction.Bid) bool {
		if echoed.Replaceable() || !echoed.Rank.Beats(&rank) {
			return false
		}
		record := g.window.Record(echoed.StepID())
		return record != nil && record.Stored
	})
}

// beatenByDurable goes by receipts, which come sooner than words. They do not show who knows of a second opinion.
func (g *Gossip) beatenByDurable(key auction.Key, rank *auction.Rank) bool {
	a := g.window.Find(key)
	if a == nil {
		return false
	}
	for _, step := range slices.Backward(a.Register.Steps()) {
		if !step.Bid.Rank.Beats(rank) {
			break
		}
		if g.window.Record(step.Bid.StepID()).Durable && (g.TakesStake == nil || !g.TakesStake(step.Bid)) {
			return true
		}
	}
	return false
}
