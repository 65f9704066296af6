package traffic

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestACrowdThatReplacesEveryBidSendsFirmOnesOnlyIfAsked(t *testing.T) {
	s := Kestrel()
	s.BigBuilders = s.Builders
	draw := func() []Bid {
		source, err := NewSource(s, []Relay{{Name: "a", Region: "a"}, {Name: "b", Region: "b"}}, 1, 1)
		require.NoError(t, err)
		return source.Bids(1)
	}
	values := func(bids []Bid) (all []auction.Value) {
		for _, b := range bids {
			all = append(all, b.Value)
		}
		return all
	}
	plain := draw()
	s.Replacing = true
	require.False(t, slices.ContainsFunc(draw(), func(b Bid) bool { return b.Sequence == 0 }))
	s.Probes.FirmBids = 20
	bids := draw()
	crowd := slices.DeleteFunc(slices.Clone(bids), func(b Bid) bool { return b.Sequence == 0 })
	require.Equal(t, values(plain), values(crowd), "the crowd's own bids stay as they were")
	require.Len(t, bids, len(crowd)+20)
	lowest := slices.MinFunc(crowd, func(a, b Bid) int { return a.Value.Big().Cmp(b.Value.Big()) })
	for _, b := range bids {
		require.True(t, b.Sequence != 0 || b.Value.Big().Cmp(lowest.Value.Big()) < 0)
	}
}
