package validation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABidThatPanicsFailsAlone(t *testing.T) {
	s := submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	for _, fatal := range []string{"upload", "checks", "simulation"} {
		w := newWorld(t)
		reach := func(step string) {
			if step == fatal {
				fatal = ""
				panic(step)
			}
		}
		w.Covers = func(*auction.Rank) bool { reach("checks"); return false }
		w.Simulate = func(context.Context, blocksim.Block) error { reach("simulation"); return nil }
		_, err := w.run(t, s, func() { reach("upload") })
		require.ErrorIs(t, err, guard.ErrPanicked)
		_, err = w.run(t, s, nil)
		require.NoError(t, err)
	}
}
