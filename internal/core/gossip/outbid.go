package gossip

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// Outechoed reports whether voters' words show that any quorum knows of a stored, firm bid which beats a rank.
func (g *Gossip) Outechoed(key auction.Key, rank auction.Rank) bool {
	return g.Visibility.Words().KnownToEveryQuorum(key, func(echoed *auction.Bid) bool {
		if echoed.Replaceable() || !echoed.Rank.Beats(&rank) {
			return false
		}
		record := g.window.Record(echoed.StepID())
		return record != nil && record.Stored
	})
}
