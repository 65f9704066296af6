package eth_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/level"
)

func TestAGloasHeaderHasTheCoinbase(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	bid, err := f.validate(f.submit())
	require.NoError(t, err)
	header, err := eth.ParseHeader(bid)
	require.NoError(t, err)
	require.Equal(t, eth.Address(bid.Rank.Builder[:]), header.Coinbase())

	f.validator.Level = func() level.Level { return level.First }
	earlier, err := f.validate(f.submit())
	require.NoError(t, err)
	require.Equal(t, bid.ID, earlier.ID)
	require.Len(t, earlier.Header, len(bid.Header)-len(eth.Address{}), "v0.6.0 must be able to read it")
	_, err = eth.ParseHeader(earlier)
	require.NoError(t, err)
}
