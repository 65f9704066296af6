package eth_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAHeaderEndsInItsRequestsUntilGloas(t *testing.T) {
	const offsets, deposit, consolidation = 3 * 4, 192, 116
	for fork, size := range map[eth.Fork]int{eth.Electra: offsets + deposit + 2*consolidation, eth.Gloas: 0} {
		f := newFixture(fork, 1000, 0)
		bid, err := f.validate(f.submit())
		require.NoError(t, err)
		require.Len(t, eth.RequestBytes(bid), size)
	}
	require.Empty(t, eth.RequestBytes(&auction.Bid{}))
}
