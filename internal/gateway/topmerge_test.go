package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestMergedTopBidsFallOnlyForANewAuction(t *testing.T) {
	type frame struct {
		relay int
		wei   uint64
	}
	// Frames that follow a stall were made before it.
	pause, stall := frame{relay: -1}, frame{relay: -2}
	for name, c := range map[string]struct {
		frames []frame
		want   []uint64
	}{
		"one relay is behind":             {[]frame{{0, 10}, {0, 30}, {1, 10}, {1, 30}, {1, 40}, {0, 40}}, []uint64{10, 30, 40}},
		"the slower relay falls first":    {[]frame{{0, 30}, {1, 30}, {1, 5}, {1, 7}, {0, 5}, {0, 7}}, []uint64{30, 5, 7}},
		"one falls after the others":      {[]frame{{0, 50}, {1, 50}, {0, 10}, {0, 60}, {1, 10}, {1, 60}}, []uint64{50, 10, 60}},
		"the slower relay goes back":      {[]frame{{0, 10}, {1, 10}, {0, 60}, {1, 60}, {1, 10}}, []uint64{10, 60, 10}},
		"one is seconds late":             {[]frame{{0, 10}, {0, 20}, {0, 30}, pause, {1, 10}, {1, 20}, {1, 30}}, []uint64{10, 20, 30}},
		"one stream stalls":               {[]frame{{0, 10}, {1, 10}, {0, 30}, stall, {1, 20}, {1, 25}, {1, 30}, {1, 40}}, []uint64{10, 30, 40}},
		"its first frame stalls":          {[]frame{{0, 30}, stall, {1, 20}, {1, 30}}, []uint64{30}},
		"a new relay has a new auction":   {[]frame{{0, 30}, pause, {1, 5}, {1, 7}}, []uint64{30, 5, 7}},
		"one is still on the old auction": {[]frame{{0, 30}, {1, 30}, {0, 5}, {1, 40}, {1, 5}}, []uint64{30, 5, 40, 5}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var got, want []auction.Value
			m := topMerge{changed: func(top builder.TopBid) { got = append(got, top.Value) }}
			relays := []func(builder.TopBid){m.newSource(new(link)), m.newSource(new(link))}
			made := time.Now()
			for _, f := range c.frames {
				if f == pause || f == stall {
					if time.Sleep(2 * catchUpTime); f == pause {
						made = time.Now()
					}
					continue
				}
				relays[f.relay](builder.TopBid{Time: made, Value: auction.Wei(f.wei)})
			}
			for _, wei := range c.want {
				want = append(want, auction.Wei(wei))
			}
			require.Equal(t, want, got, name)
		})
	}
}

// A new auction's bid of 10 comes top 600 ms after the old one's 120.
func TestANewAuctionsTopBidOutlastsABrokenStream(t *testing.T) {
	type source = func(builder.TopBid)
	for name, story := range map[string]func(open func(relay int) source, old, fresh builder.TopBid){
		"the relay is dialled again at once": func(open func(int) source, _, fresh builder.TopBid) { open(0)(fresh) },
		"another is dialled later": func(open func(int) source, _, fresh builder.TopBid) {
			time.Sleep(catchUpTime)
			open(1)(fresh)
		},
		"another's backlog comes late": func(open func(int) source, old, fresh builder.TopBid) {
			stalled := open(1)
			open(0)(fresh)
			stalled(old)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var got []auction.Value
			m := topMerge{changed: func(top builder.TopBid) { got = append(got, top.Value) }}
			relays := []*link{{}, {}}
			open := func(relay int) source { return m.newSource(relays[relay]) }
			old := builder.TopBid{Time: time.Now(), Value: auction.Wei(120)}
			open(0)(old)
			time.Sleep(600 * time.Millisecond)
			story(open, old, builder.TopBid{Time: time.Now(), Value: auction.Wei(10)})
			assert.Equal(t, []auction.Value{auction.Wei(120), auction.Wei(10)}, got, name)
		})
	}
}

func TestAStalledStreamReplaysNothingThoughItsRelaysClockIsAhead(t *testing.T) {
	var breach error
	synctest.Test(t, func(*testing.T) {
		m := topMerge{changed: func(top builder.TopBid) {
			if top.Value != auction.Wei(30) {
				breach = errors.New("a beaten bid was sent as the top")
			}
		}}
		made := time.Now()
		stalled := m.newSource(new(link))
		m.newSource(new(link))(builder.TopBid{Time: made, Value: auction.Wei(30)})
		time.Sleep(2 * catchUpTime)
		stalled(builder.TopBid{Time: made.Add(catchUpTime), Value: auction.Wei(20)})
	})
	knownbug.Expect(t, "V7", breach)
}
