package relay

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

func (r *Relay) watchPQKey(ctx context.Context) {
	r.pqCheck.Chain, r.pqCheck.Keys = r.beacon, r.onChain.Held
	r.pqCheck.Policy = func() *config.Policy {
		policy, _ := r.policies.In(r.slotOnSale())
		return policy
	}
	r.pqCheck.Watch(ctx)
}

func (r *Relay) openLeases() {
	r.leases = onchain.NewLeases(onchain.LeasesConfig{
		Self: r.setup.Self.ID, Network: r.network, Peers: r.calls, Now: r.networkTime, Monotonic: sinceBoot, Position: r.beacon.Position,
		TermOf: func(slot auction.Slot) (term leases.Term) {
			r.driver.inspect(func(l *membership.Epochs, _ node.Time) { term = l.LeaseTerm(slot) })
			return term
		},
	})
	r.holdBuilderKeys(r.setup.BuilderKeys)
}

func (r *Relay) prepareLeaves(ctx context.Context) { r.onChain.PrepareLeaves(ctx, r.leases) }

// signsEnvelopes is what a quorum must say before any relay signs a bid, so that the bid's envelope outlives that relay.
func (r *Relay) signsEnvelopes() bool {
	return r.leases != nil && r.hasBuilderKey() && (!r.leases.AreNeeded() || r.onChain.HasLeaf(r.leases.NearestSlot()))
}
