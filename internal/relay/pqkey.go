package relay

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func (r *Relay) watchPQKey(ctx context.Context) {
	r.pqCheck.Chain, r.pqCheck.Key = r.beacon, r.setup.PQKey
	r.pqCheck.Policy = func() *config.Policy {
		policy, _ := r.policies.In(r.slotOnSale())
		return policy
	}
	r.pqCheck.Watch(ctx)
}
