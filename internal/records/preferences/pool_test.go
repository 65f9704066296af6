package preferences

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

// setPool gives a token to more validators than fill a stage, and sets terms for all but the first.
func setPool(t *testing.T, table *Table, stages int) (pool []auction.PublicKey, repeat Request) {
	t.Helper()
	for i := range stages*stageSize + 2 {
		pool = append(pool, auction.PublicKey{0: 1, 46: byte(i >> 8), 47: byte(i)})
	}
	require.NoError(t, table.Grant(t.Context(), pool, TokenDigest("own"), noon))
	repeat = Request{Validators: pool[1:], Token: "own", Terms: eth.Terms{SimulatedOnly: true}, Periodic: true}
	require.NoError(t, table.SetTerms(t.Context(), repeat, noon))
	return pool, repeat
}

func requireSimulatedOnly(t *testing.T, table *Table, validator auction.PublicKey) {
	t.Helper()
	terms, _, err := table.StandingTerms(t.Context(), validator)
	require.NoError(t, err)
	require.True(t, terms.SimulatedOnly)
}

func TestAPoolsRepeatCostsOneCallToEachVoter(t *testing.T) {
	for _, id := range []int{0, replicatedtest.Follower} {
		bubble.Test(t, func(t *testing.T) {
			n, tables := openAll(t)
			running, stop := context.WithTimeout(t.Context(), 5*time.Second)
			defer stop()
			tables[id].Run(running) // a follower's copy is settled by its first pull
			_, repeat := setPool(t, tables[id], 4)
			n.Settle(t)
			calls := n.Ports[id].Calls.Load()
			require.NoError(t, tables[id].SetTerms(t.Context(), repeat, noon))
			n.Settle(t)
			require.LessOrEqual(t, int(n.Ports[id].Calls.Load()-calls), len(n.Roster.AllVoters()), "relay %d", id)
		})
	}
}

func TestAPoolsRepeatMissesNoChangeThatItsRelayHasMissed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tables := openAll(t)
		pool, repeat := setPool(t, tables[5], 1)
		n.Settle(t)
		n.SetDown(true, 5)
		require.NoError(t, tables[0].SetTerms(t.Context(), Request{Validators: pool[1:2], Token: "own"}, noon.Add(time.Second)))
		require.NoError(t, tables[0].Grant(t.Context(), pool[2:3], TokenDigest("another"), noon.Add(time.Second)))
		n.Settle(t)
		n.SetDown(false, 5)
		err := tables[5].SetTerms(t.Context(), repeat, noon.Add(2*time.Second))
		requireRefusal(t, err, "unauthorized")
		require.ErrorContains(t, err, pool[2].String())
		requireSimulatedOnly(t, tables[0], pool[1])
	})
}

func TestAPoolsAbandonedChangeCostsThePeersNothingButItsNewValidator(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tables := openAll(t)
		pool, change := setPool(t, tables[0], 1)
		n.Settle(t)
		calls := n.Ports[0].Calls.Load()
		change.Terms.Builders, change.Periodic, change.SenderGone = pool[:1], false, func() bool { return true }
		require.ErrorIs(t, tables[0].SetTerms(t.Context(), change, noon), errLapsed)
		require.Equal(t, calls, n.Ports[0].Calls.Load())

		change.Validators = pool
		require.ErrorIs(t, tables[0].SetTerms(t.Context(), change, noon), errLapsed)
		requireSimulatedOnly(t, tables[5], pool[0])
	})
}
