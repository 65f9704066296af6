package eth_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

func TestAGloasHeaderHasTheCoinbase(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	bid, err := f.validate(f.submit())
	require.NoError(t, err)
	header, err := eth.ParseHeader(bid)
	require.NoError(t, err)
	require.Equal(t, eth.Address(bid.Rank.Builder[:]), header.Coinbase())

	// A bid that was stored at level 6 has no coinbase.
	const extendedAt, extensionAt = 4, 7 + eth.SignedTraceSize
	earlier, end := *bid, extensionAt+int(bid.Header[extendedAt])
	earlier.Header = slices.Delete(slices.Clone(bid.Header), end-len(eth.Address{}), end)
	earlier.Header[extendedAt] -= byte(len(eth.Address{}))
	header, err = eth.ParseHeader(&earlier)
	require.NoError(t, err)
	require.Zero(t, header.Coinbase())
}
