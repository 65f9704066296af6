package terms

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestWithNoSimulatorAGasLimitIsCheckedBeforeItsBidIsTaken(t *testing.T) {
	raised := registered
	raised.GasLimit *= 2
	const slow, dead = 800 * time.Millisecond, time.Hour
	right, wrong := raised.NextGasLimit(ethtest.GasLimit), uint64(ethtest.GasLimit)
	for name, c := range map[string]struct {
		node          time.Duration
		lent, bid     uint64
		simulated     bool
		want          auction.Code
		answeredAfter time.Duration
	}{
		"right, with a slow node":   {node: slow, bid: right, answeredAfter: slow},
		"wrong, with a slow node":   {node: slow, bid: wrong, want: auction.WrongAttributes, answeredAfter: slow},
		"right, by a peer's node":   {node: dead, lent: ethtest.GasLimit, bid: right, answeredAfter: parentPatience},
		"wrong, by a peer's node":   {node: dead, lent: ethtest.GasLimit, bid: wrong, want: auction.WrongAttributes, answeredAfter: parentPatience},
		"with no node":              {node: dead, bid: wrong, want: auction.Unavailable, answeredAfter: parentLimit},
		"the target, with no node":  {node: dead, bid: raised.GasLimit, answeredAfter: parentPatience},
		"a simulator, with no node": {node: dead, bid: right, simulated: true, answeredAfter: parentPatience},
	} {
		t.Run(name, func(t *testing.T) {
			w := &world{parentDelay: c.node}
			w.here.Store(&raised)
			synctest.Test(t, func(t *testing.T) {
				a, trace, start := New(w, w, slog.New(slog.DiscardHandler)), traceFor(attributes, raised), time.Now()
				a.Simulated, a.BorrowGasLimit = c.simulated, func(context.Context, auction.Key) uint64 { return c.lent }
				a.Open(attributes.Opening())
				defer time.Sleep(c.node)
				trace.GasLimit = c.bid
				require.Equal(t, c.want, refusalOf(a, trace))
				require.Equal(t, c.answeredAfter, time.Since(start))
			})
		})
	}
}

// oneRoot is a chain whose nodes have only one beacon block.
type oneRoot struct{ *world }

func (oneRoot) ParentGasLimit(ctx context.Context, a *eth.Attributes) (uint64, error) {
	if a.ParentRoot == attributes.ParentRoot {
		return ethtest.GasLimit, nil
	}
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestARivalAuctionOnAnUnknownRootHoldsNoBid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, raised, rival := new(world), registered, *attributes
		raised.GasLimit *= 2
		rival.ParentRoot[0]++
		w.here.Store(&raised)
		a, trace, start := New(oneRoot{w}, w, slog.New(slog.DiscardHandler)), traceFor(attributes, raised), time.Now()
		a.Open(attributes.Opening())
		a.Open(rival.Opening())
		defer time.Sleep(network.SlotDuration)
		trace.GasLimit = raised.NextGasLimit(ethtest.GasLimit)
		require.Empty(t, refusalOf(a, trace))
		require.Equal(t, parentPatience, time.Since(start))
	})
}

// Each wait holds its sender's turn, and so keeps out that sender's bids on other parents.
func TestBidsWaitForAParentsGasLimitOnlyInItsAuctionsFirstSecond(t *testing.T) {
	raised := registered
	raised.GasLimit *= 2
	w, trace := &world{parentDelay: 5 * time.Second}, traceFor(attributes, raised)
	trace.GasLimit = raised.NextGasLimit(ethtest.GasLimit)
	w.here.Store(&raised)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		start := time.Now()
		for range 3 {
			require.Equal(t, auction.Unavailable, refusalOf(a, trace))
			require.Equal(t, time.Second, time.Since(start))
		}
		time.Sleep(w.parentDelay)
		require.Empty(t, refusalOf(a, trace))
	})
}
