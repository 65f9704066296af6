package doctor

import (
	"context"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

// checkPQKey warns from Heze on, which is sooner than status does, since a key takes hours to make.
func (e *exam) checkPQKey(ctx context.Context, network *eth.Network) {
	if network == nil || e.setup.Roster.OnChainBuilder == nil {
		return
	}
	const fix = "follow docs/izar.md, and fund the stake before that fork closes deposits"
	check := onchain.PQCheck{Chain: e.beacon, Keys: func() config.BuilderKeys { return e.setup.BuilderKeys }, Policy: e.setup.Roster.Policy}
	fork, _ := network.ForkAt(network.SlotAt(time.Now()))
	switch s := check.Look(ctx); {
	case s == nil && fork == eth.Heze:
		e.warn("pq key", "this relay holds no post-quantum key, and Izar will exit a builder that has none", fix)
	case s == nil:
	case s.Problem != "":
		e.warn("pq key", s.Problem, fix)
	default:
		e.pass("pq key", fmt.Sprintf("the chain has the post-quantum key %s", s.Registered))
	}
}
