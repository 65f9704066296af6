package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// In a script, 1a30 is a top bid of 30 in auction a from relay 1, and 1x0 is the end of that relay's stream.
func TestMergedTopBidsFallOnlyForANewAuction(t *testing.T) {
	for name, c := range map[string]struct{ frames, want string }{
		"one relay is behind":                 {"0a10 0a30 1a10 1a30 1a40 0a40", "10 30 40"},
		"the slower relay falls first":        {"0a30 1a30 1b5 1b7 0b5 0b7", "30 5 7"},
		"one falls after the others":          {"0a50 1a50 0b10 0b60 1b10 1b60", "50 10 60"},
		"the slower relay goes back":          {"0a10 1a10 0b60 1b60 1a10", "10 60 10"},
		"one is seconds late":                 {"0a10 0a20 0a30 1a10 1a20 1a30", "10 20 30"},
		"one stream stalls":                   {"0a10 1a10 0a30 1a20 1a25 1a30 1a40", "10 30 40"},
		"its first frame stalls":              {"0a30 1a20 1a30", "30"},
		"a new relay has a new auction":       {"0a30 1b5 1b7", "30 5 7"},
		"one is still on the old auction":     {"0a30 1a30 0b5 1a40 1b5", "30 5"},
		"a backlog has a reorg and its end":   {"0a10 1a10 0b60 0a20 1b60 1b70 1a15 1a30", "10 60 20 30"},
		"a bid is replaced between reorgs":    {"0a20 0a100 0b0 0b10 0a20 0a30", "20 100 0 10 20 30"},
		"the relay is dialled again":          {"0a120 0x0 0a120 0x0 0b10", "120 10"},
		"another's backlog comes late":        {"0a120 0x0 0b10 1a120", "120 10"},
		"the only one to turn has since gone": {"0a30 1a30 0b5 0x0 1a40", "30 5 40"},
	} {
		for _, lead := range []time.Duration{-time.Hour, 0, time.Hour} { // of the second relay's clock
			var got []string
			m := topMerge{changed: func(top builder.TopBid) { got = append(got, top.Value.String()) }}
			relays := []*link{{}, {}}
			for frame := range strings.FieldsSeq(c.frames) {
				var relay int
				var attributes byte
				var wei uint64
				_, err := fmt.Sscanf(frame, "%1d%c%d", &relay, &attributes, &wei)
				require.NoError(t, err)
				if attributes == 'x' {
					m.forget(relays[relay])
					continue
				}
				m.take(relays[relay], builder.TopBid{Time: time.Now().Add(time.Duration(relay) * lead), Attributes: auction.Hash{attributes}, Value: auction.Wei(wei)})
			}
			assert.Equal(t, c.want, strings.Join(got, " "), name)
		}
	}
}

func TestAFarRelayBringsNoReplacedBidBack(t *testing.T) {
	var got []string
	m := topMerge{changed: func(top builder.TopBid) { got = append(got, top.Value.String()) }}
	for _, relay := range []*link{{}, {}} {
		m.take(relay, builder.TopBid{Value: auction.Wei(201)})
		m.take(relay, builder.TopBid{Value: auction.Wei(102)})
	}
	require.Equal(t, []string{"201", "102"}, got)
}

// Three relays tell one story of rises, falls and reorgs, each at its own pace. BlockNumber is a frame's place in it.
func TestMergedTopBidsKeepTheirOrderAndEndOnTheTruth(t *testing.T) {
	for seed := range uint64(2000) {
		random, faulty := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		truth := make([]builder.TopBid, 40)
		var root byte
		for i := range truth {
			if random.IntN(10) == 0 {
				root ^= 1
			}
			truth[i] = builder.TopBid{Attributes: auction.Hash{root}, BlockHash: auction.Hash{byte(i)}, Value: auction.Wei(random.Uint64N(100))}
			if faulty && i > 0 && random.IntN(5) == 0 {
				truth[i] = truth[random.IntN(i)] // a fall to the runner-up
			}
			truth[i].BlockNumber, truth[i].Time = uint64(i), time.UnixMilli(50*int64(i))
		}
		var last builder.TopBid
		shown := 0
		m := topMerge{changed: func(top builder.TopBid) {
			require.True(t, faulty || top == truth[shown], "seed %d", seed)
			last, shown = top, shown+1
		}}
		relays, next := []*link{{}, {}, {}}, make([]int, 3)
		for min(next[0], next[1]) < len(truth) {
			r := random.IntN(len(relays))
			if next[r] == len(truth) {
				continue
			}
			if faulty && random.IntN(6) == 0 { // it restarts, and misses some
				m.forget(relays[r])
				next[r] = min(next[r]+random.IntN(5), len(truth)-1)
			}
			m.take(relays[r], truth[next[r]])
			next[r]++
		}
		m.forget(relays[2])
		m.catchUp(time.Now().Add(topLag))
		require.True(t, sameAs(truth[len(truth)-1])(last), "seed %d", seed)
	}
}

func TestARelayThatStoppedEarlyBringsNoReplacedBidBack(t *testing.T) {
	for _, stoppedOn := range []uint64{100, 150} { // the other relay skipped the second
		var got []string
		m, healthy, strayed := topMerge{changed: func(top builder.TopBid) { got = append(got, top.Value.String()) }}, &link{}, &link{}
		m.take(healthy, builder.TopBid{Time: time.UnixMilli(0), Value: auction.Wei(100)})
		m.take(healthy, builder.TopBid{Time: time.UnixMilli(90), Value: auction.Wei(10)})
		m.take(strayed, builder.TopBid{Time: time.UnixMilli(20), Value: auction.Wei(stoppedOn)})
		m.forget(healthy)
		m.catchUp(time.Now().Add(topLag))
		assert.Equal(t, []string{"100", "10"}, got)
	}
}
