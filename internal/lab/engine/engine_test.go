package engine

import (
	"errors"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// onGenesis returns a way to bid, and a relay's client of the engine's simulator.
func onGenesis(t testing.TB, gas uint64) (bid func(Flaw) blocksim.Block, _ *blocksim.Simulator) {
	e, err := New(gas, 1)
	require.NoError(t, err)
	t.Cleanup(e.Close)
	handler, err := e.Simulator()
	require.NoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)

	network := ethtest.Network(eth.Gloas, time.Unix(1_700_000_000, 0), 12*time.Second)
	genesis, gasLimit := e.Genesis()
	a := ethtest.Attributes(network, 1, genesis, 0)
	pool, err := e.NewPool(a)
	require.NoError(t, err)
	builder, err := pool.NewBuilder(0)
	require.NoError(t, err)
	blobs := payload.Payload{ethtest.NewBlob(eth.Gloas, 1).Piece}
	return func(flaw Flaw) blocksim.Block {
		s, err := builder.Bid(t.Context(), ethtest.NewBid(network, a, ethtest.Builder(0), auction.Wei(1e16)), blobs, flaw)
		require.NoError(t, err)
		require.GreaterOrEqual(t, s.Trace.GasUsed, gas)
		_, _, err = eth.NewValidator(network).Summarise(s.Trace, s.Payload, a, eth.Registration{Validator: a.Proposer, FeeRecipient: ethtest.FeeRecipient(0), GasLimit: gasLimit})
		require.NoError(t, err, "a relay's own checks find no flaw")
		return blocksim.Block{Fork: eth.Gloas, Payload: s.Payload, ParentRoot: a.ParentRoot, RegisteredGasLimit: gasLimit}
	}, blocksim.New(slog.Default(), server.URL)
}

func TestARelayGetsAVerdictOnEachFlaw(t *testing.T) {
	bid, simulator := onGenesis(t, 2e6)
	for flaw := Sound + 1; flaw <= Flaws; flaw++ {
		require.NoError(t, simulator.Validate(t.Context(), bid(Sound)))
		refusal, refused := errors.AsType[*auction.Refusal](simulator.Validate(t.Context(), bid(flaw)))
		require.True(t, refused, "flaw %d", flaw)
		require.Equal(t, auction.SimulationFailed, refusal.Code, "flaw %d: %s", flaw, refusal.Detail)
	}
}

func BenchmarkHundredMillionGas(b *testing.B) {
	bid, simulator := onGenesis(b, 100e6)
	block := bid(Sound)
	b.Logf("%d bytes in %d pieces", block.Payload.Size(), len(block.Payload))
	b.Run("simulate", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, simulator.Validate(b.Context(), block))
		}
	})
	b.Run("raise", func(b *testing.B) {
		for b.Loop() {
			bid(Sound)
		}
	})
}
