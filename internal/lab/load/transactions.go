package load

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// sendTransactions has each honest builder send its whole pool ahead as it learns of it, on every stream that it will bid on.
func (b *bidding) sendTransactions(ctx context.Context) {
	if !b.config.Traffic.Pool.GoesAhead() || len(b.offers) == 0 {
		return
	}
	bidders := map[*link]*offer{}
	for _, o := range b.offers {
		for _, l := range o.links {
			if o.Conduct == traffic.Honest && o.HasPool() {
				bidders[l] = o
			}
		}
	}
	last := b.offers[len(b.offers)-1].Due
	for from, to := traffic.AtOpening, opening(b.chain.Network().SlotDuration); to < last && wait.Until(ctx, b.start.Add(to)); from, to = to, to+traffic.AheadEvery {
		for l, o := range bidders {
			if client := l.state.Load().client; client != nil {
				_ = client.SendTransactions(b.slot, o.draft.Transactions(o.Learned(from, to))) // they can go with a bid
			}
		}
	}
}
