package blocksim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/turns"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const blockTime = 90 * time.Millisecond

// A block's registered gas limit tells the test's node what to do with it.
const (
	hangs uint64 = iota + 1
	fails
)

// region is three relays and the simulator that they share. Relay 0 keeps the desk.
type region struct {
	relays   []*Queue
	desk     rpc.Handler
	deskDown atomic.Bool
	runs     atomic.Int32
}

type link struct {
	rpc.Peers
	*region
}

func (l link) Handle(_ rpc.Method, handler rpc.Handler) {
	if l.desk == nil {
		l.desk = handler
	}
}

func (l link) Call(ctx context.Context, _ roster.RelayID, _ rpc.Method, request []byte) ([]byte, error) {
	if l.deskDown.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return l.desk(ctx, 1, request)
}

func inRegion(t *testing.T, capacity int, test func(*testing.T, *region)) {
	synctest.Test(t, func(t *testing.T) {
		r, mock := &region{}, chain.Simulator{Delay: blockTime, Capacity: chain.NewCapacity(capacity)}
		node := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			r.runs.Add(1)
			text, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(text))
			switch marked := func(mark uint64) bool {
				return bytes.Contains(text, fmt.Appendf(nil, `"registered_gas_limit":"%d"`, mark))
			}; {
			case marked(hangs):
				<-request.Context().Done()
			case marked(fails):
				after(blockTime, invalid)(w, request)
			default:
				mock.ServeHTTP(w, request)
			}
		})
		for id := range roster.RelayID(3) {
			s := New(slog.New(slog.DiscardHandler), "http://node")
			s.http = &http.Client{Transport: inMemory{"node": node}}
			r.relays = append(r.relays, NewQueue(s, id, link{region: r}, func(auction.Slot) []roster.RelayID { return []roster.RelayID{0} }))
		}
		test(t, r)
		time.Sleep(time.Minute) // for the last reports
	})
}

func worth(wei uint64) Block {
	b := block
	b.Bid = &auction.Bid{ID: auction.Hash(auction.Wei(wei)), Rank: auction.Rank{Value: auction.Wei(wei)}}
	b.GasUsed, b.Listed, b.Believed = 100e6, true, true
	return b
}

// bid has a block validated at one of the relays, and stored a while later if it passes.
func (r *region) bid(ctx context.Context, relay int, b Block) (auction.Code, time.Duration) {
	start := time.Now()
	code := codeOf(r.relays[relay%len(r.relays)].Validate(ctx, b))
	for _, q := range r.relays {
		if code == "" {
			q.Valid(b.Bid)
			q.InFlight(b.Bid)
			time.AfterFunc(200*time.Millisecond, func() { q.Outbidding(b.Bid) })
		}
	}
	return code, time.Since(start)
}

func TestARegionsBestBidPassesInABurstThatItsSimulatorCannotCarry(t *testing.T) {
	inRegion(t, 1, func(t *testing.T, r *region) {
		for n := range 59 {
			go func() {
				code, _ := r.bid(context.WithoutCancel(t.Context()), n, worth(uint64(1+n)))
				assert.Contains(t, []auction.Code{"", auction.Outbid}, code)
			}()
			time.Sleep(time.Second / 60)
		}
		code, took := r.bid(t.Context(), 1, worth(60))
		assert.Empty(t, code)
		assert.LessOrEqual(t, took, 2*blockTime)
	})
}

func TestABeatenBidIsNeverRun(t *testing.T) {
	inRegion(t, 8, func(t *testing.T, r *region) {
		r.bid(t.Context(), 0, worth(1)) // so that there is a second place
		go r.bid(t.Context(), 0, worth(100))
		var bids sync.WaitGroup
		for n := range 20 { // while the better one runs, while it is stored, and afterwards
			time.Sleep(20 * time.Millisecond)
			bids.Go(func() {
				code, _ := r.bid(t.Context(), n, worth(uint64(10+n)))
				assert.Equal(t, auction.Outbid, code)
			})
		}
		bids.Wait()
		assert.EqualValues(t, 2, r.runs.Load())
	})
}

func TestABidRunsAfterAllIfTheBetterOneComesToNothing(t *testing.T) {
	for _, mark := range []uint64{hangs, fails, block.RegisteredGasLimit} { // the last passes, and is never stored
		inRegion(t, 1, func(t *testing.T, r *region) {
			for n := range uint64(6) {
				better := worth(100 - n)
				better.RegisteredGasLimit, better.Bid.Rank.Builder[0] = mark, 7
				go func() { _ = r.relays[1].Validate(t.Context(), better) }()
				if synctest.Wait(); mark > fails {
					break
				}
			}
			code, took := r.bid(t.Context(), 2, worth(1))
			assert.Empty(t, code)
			assert.LessOrEqual(t, took, patience+turns.Refresh+blockTime+time.Millisecond)
		})
	}
}

func TestABidIsRunOnceWhereverItEnters(t *testing.T) {
	for mark, want := range map[uint64]auction.Code{block.RegisteredGasLimit: "", fails: auction.SimulationFailed} {
		inRegion(t, 8, func(t *testing.T, r *region) {
			r.bid(t.Context(), 0, worth(1))
			var bids sync.WaitGroup
			for relay := range r.relays {
				b := worth(2)
				b.RegisteredGasLimit = mark
				bids.Go(func() {
					err := r.relays[relay].Validate(t.Context(), b)
					assert.Equal(t, want, codeOf(err))
					if refusal, is := errors.AsType[*auction.Refusal](err); is {
						assert.Equal(t, auction.CauseOfVerdict(refusal.Detail), refusal.Cause)
					}
				})
			}
			bids.Wait()
			r.relays[1].Valid(worth(3).Bid) // from another region
			require.NoError(t, r.relays[1].Validate(t.Context(), worth(3)))
			assert.EqualValues(t, 2, r.runs.Load())
		})
	}
}

func TestAVerdictIsNotLentToABlockThatMustPayAnother(t *testing.T) {
	inRegion(t, 8, func(t *testing.T, r *region) {
		require.NoError(t, r.relays[1].Validate(t.Context(), worth(1)))
		r.relays[1].Valid(worth(1).Bid)
		trustless := worth(1)
		trustless.Wallet[0], trustless.Bid.Header = 1, []byte("pays the wallet")
		require.NoError(t, r.relays[1].Validate(t.Context(), trustless))
		assert.EqualValues(t, 2, r.runs.Load())
	})
}

func TestBidsGoOnWithoutTheDesk(t *testing.T) {
	inRegion(t, 1, func(t *testing.T, r *region) {
		go r.bid(t.Context(), 1, worth(1))
		synctest.Wait()
		r.deskDown.Store(true) // so that it never hears how that ended
		code, _ := r.bid(t.Context(), 0, worth(1))
		assert.Empty(t, code)
		code, took := r.bid(t.Context(), 2, worth(2))
		assert.Empty(t, code)
		assert.LessOrEqual(t, took, deskSilence+blockTime+time.Millisecond)
	})
}

func TestStrangersCannotTakeTheListedBuildersPlaces(t *testing.T) {
	inRegion(t, 1, func(t *testing.T, r *region) {
		for n := range 64 {
			b := worth(uint64(1000 + n))
			b.RegisteredGasLimit, b.Listed, b.Believed = hangs, false, false
			go r.bid(t.Context(), n, b)
		}
		synctest.Wait()
		for n := range 40 {
			b := worth(uint64(1 + n))
			b.Believed = n%2 == 0
			code, took := r.bid(t.Context(), n, b)
			require.Empty(t, code)
			require.LessOrEqual(t, took, blockTime+patience*time.Duration(n%2)+time.Millisecond)
		}
	})
}

func TestAStrangerHasATurnWhileListedBuildersFillTheSimulator(t *testing.T) {
	inRegion(t, 1, func(t *testing.T, r *region) {
		go func() {
			for n := range 180 {
				go r.bid(t.Context(), n, worth(uint64(1+n)))
				time.Sleep(time.Second / 60)
			}
		}()
		time.Sleep(patience)
		for n := range uint64(3) {
			b := worth(1000 + n)
			b.Listed, b.Believed, b.Bid.Key.Slot = false, false, 1
			code, took := r.bid(t.Context(), 1, b)
			assert.Empty(t, code)
			assert.Less(t, took, patience+blockTime)
		}
	})
}

func TestInvalidBlocksKeepNoValidOneWaitingWhenTheSecondNodeHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bad, good = 32, 5
		s := pairOf(counted(new(atomic.Int32), append(slices.Repeat([]http.Handler{invalid}, bad), passing)...), after(time.Hour, passing))
		q := NewQueue(s, 0, link{region: &region{}}, func(auction.Slot) []roster.RelayID { return nil })
		var wei atomic.Uint64
		answers, slow := floodWith(bad+good, func() error { return q.Validate(t.Context(), worth(wei.Add(1))) })
		require.Equal(t, map[auction.Code]int{auction.SimulationFailed: bad, "": good}, answers)
		require.Equal(t, bad, slow)
	})
}

func TestOnlyOneMachinesRelaysShareANodeOnLoopback(t *testing.T) {
	assert.Equal(t, nameOf("http://user:secret@reth:8545", "ada"), nameOf("http://reth:8545", "bob"))
	assert.NotEqual(t, nameOf("http://localhost:8545", "ada"), nameOf("http://localhost:8545", "bob"))
	assert.NotEqual(t, nameOf("http://[::1]:8545", "ada"), nameOf("http://[::1]:8545", "bob"))
}
