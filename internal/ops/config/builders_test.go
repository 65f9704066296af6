package config

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

func TestACapIsAnExactAmountOfEther(t *testing.T) {
	parse := func(amount string) (b Builder, err error) {
		_, err = tomlfile.Parse("roster.toml", []byte("max_bid_eth = "+amount), &b)
		return b, err
	}
	for amount, wei := range map[string]uint64{`"2.5"`: 2.5e18, `2.5`: 2.5e18, `10`: 10e18, `"0.000000000000000001"`: 1} {
		b, err := parse(amount)
		require.NoError(t, err, amount)
		require.Equal(t, auction.Wei(wei), b.Terms().MaxBid, amount)
		again, err := parse(b.MaxBid.String())
		require.NoError(t, err, amount)
		require.Equal(t, b, again)
	}
	for _, amount := range []string{`0`, `"0.0"`, `-1`, `"1 ETH"`, `""`, `"0.0000000000000000001"`, `"1000000000000000000"`} {
		_, err := parse(amount)
		require.ErrorContains(t, err, "not an amount of ETH", amount)
	}
}
