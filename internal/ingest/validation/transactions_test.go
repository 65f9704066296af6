package validation

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestTransactionsGoAheadToHoldersOnlyAsFarAsTheirBuildersValidBidsHaveEarned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		leaves := func(builder int, transactions payload.Payload) bool {
			synctest.Wait()
			before := w.bytesSent()
			w.TransactionsAhead(7, ethtest.Builder(builder).Public(), transactions)
			synctest.Wait()
			return w.bytesSent() > before
		}
		some := func(seed uint64) payload.Payload { return ethtest.NewBody(eth.Fulu, seed, 100_000, 0).Transactions }
		require.False(t, leaves(0, some(2)))
		_, err := w.run(t, submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0)), nil)
		require.NoError(t, err)
		require.False(t, leaves(1, some(3)), "another builder's")
		require.False(t, leaves(0, payload.Payload{payload.NewPiece(make([]byte, 100_000))}), "junk")
		require.True(t, leaves(0, some(4)))
		require.False(t, leaves(0, some(5)))
	})
}
