package gateway

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestMergedTopBidsFallOnlyForANewAuction(t *testing.T) {
	type frame struct {
		relay int
		wei   uint64
	}
	for name, c := range map[string]struct {
		frames []frame
		want   []uint64
	}{
		"one relay is behind":             {[]frame{{0, 10}, {0, 30}, {1, 10}, {1, 30}, {1, 40}, {0, 40}}, []uint64{10, 30, 40}},
		"the slower relay falls first":    {[]frame{{0, 30}, {1, 30}, {1, 5}, {1, 7}, {0, 5}, {0, 7}}, []uint64{30, 5, 7}},
		"one is still on the old auction": {[]frame{{0, 30}, {1, 30}, {0, 5}, {1, 40}, {1, 5}}, []uint64{30, 5, 40, 5}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var got, want []auction.Value
			m := topMerge{changed: func(top builder.TopBid) { got = append(got, top.Value) }}
			relays := []func(builder.TopBid){m.newSource(), m.newSource()}
			for _, f := range c.frames {
				relays[f.relay](builder.TopBid{Value: auction.Wei(f.wei)})
			}
			for _, wei := range c.want {
				want = append(want, auction.Wei(wei))
			}
			require.Equal(t, want, got, name)
		})
	}
}
