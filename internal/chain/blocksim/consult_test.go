package blocksim

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var (
	passing   = answering(200, `{"jsonrpc":"2.0","id":1,"result":null}`)
	underpaid = objecting(-32000, "inaccurate payment 1, expected 2")
	invalid   = objecting(-32000, "nonce too low")
)

// inMemory reaches nodes without sockets, so that the clock can be a test's own.
type inMemory map[string]http.Handler

func (nodes inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	defer r.Body.Close()
	reply := httptest.NewRecorder()
	nodes[r.URL.Host].ServeHTTP(reply, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return reply.Result(), nil
}

func pairOf(first, second http.Handler) *Simulator {
	s := New(slog.New(slog.DiscardHandler), "http://first", "http://second")
	s.http = &http.Client{Transport: inMemory{"first": first, "second": second}}
	return s
}

func after(delay time.Duration, then http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-time.After(delay):
			then.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}
}

func TestAStrictNodeIsAskedFirstAgainOnceItWorks(t *testing.T) {
	for name, fault := range map[string]http.Handler{"down": faults["down"], "hung": after(time.Hour, passing), "a wrong state": invalid} {
		synctest.Test(t, func(t *testing.T) {
			s := pairOf(counted(new(atomic.Int32), fault, underpaid), passing)
			require.NoError(t, s.Validate(t.Context(), block), name)
			for range 3 {
				require.Equal(t, auction.SimulationFailed, codeOf(s.Validate(t.Context(), block)), name)
			}
		})
	}
}

func TestALaxNodeDoesNotOverruleAStrictOneByBeingFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := pairOf(after(900*time.Millisecond, underpaid), passing)
		for range 3 {
			require.Equal(t, auction.SimulationFailed, codeOf(s.Validate(t.Context(), block)))
		}
	})
}

func TestAStrictNodeDoesNotOverruleAnEarlierOneByBeingFaster(t *testing.T) {
	for takes, want := range map[time.Duration]auction.Code{900 * time.Millisecond: "", 1100 * time.Millisecond: auction.SimulationFailed} {
		synctest.Test(t, func(t *testing.T) {
			require.Equal(t, want, codeOf(pairOf(after(takes, passing), underpaid).Validate(t.Context(), block)))
		})
	}
}

// flood sends blocks 20 ms apart, and counts their answers and those that took long.
func flood(t *testing.T, s *Simulator, block Block, blocks int) (answers map[auction.Code]int, slow int) {
	return floodWith(blocks, func() error { return s.Validate(t.Context(), block) })
}

func floodWith(blocks int, validate func() error) (answers map[auction.Code]int, slow int) {
	var mu sync.Mutex
	var bids sync.WaitGroup
	answers = map[auction.Code]int{}
	for range blocks {
		bids.Go(func() {
			start := time.Now()
			code := codeOf(validate())
			mu.Lock()
			defer mu.Unlock()
			if answers[code]++; time.Since(start) >= patience {
				slow++
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	bids.Wait()
	return answers, slow
}

func TestAHungNodeHoldsUpFewBlocks(t *testing.T) {
	hung := after(time.Hour, passing)
	synctest.Test(t, func(t *testing.T) {
		s := pairOf(hung, passing)
		require.NoError(t, s.Validate(t.Context(), block))
		answers, slow := flood(t, s, block, 250)
		assert.Equal(t, map[auction.Code]int{"": 250}, answers)
		assert.LessOrEqual(t, slow, 3)
	})
	synctest.Test(t, func(t *testing.T) {
		s := pairOf(invalid, hung)
		require.Equal(t, auction.SimulationFailed, codeOf(s.Validate(t.Context(), block)))
		answers, _ := flood(t, s, block, 250)
		assert.Equal(t, 250, answers[auction.SimulationFailed]+answers[auction.Unavailable], "none waits for a place")
	})
}

func TestOneSlowAnswerTakesAwayNoNodesSay(t *testing.T) {
	const usual = 150 * time.Millisecond
	slowOnce := func(then http.Handler) http.Handler {
		return counted(new(atomic.Int32), after(time.Hour, then), after(usual, then))
	}
	for name, c := range map[string]struct {
		first, second http.Handler
		want          auction.Code
	}{
		"the sound one, first":  {slowOnce(passing), invalid, ""},
		"the sound one, second": {invalid, slowOnce(passing), ""},
		"the strict one":        {slowOnce(underpaid), passing, auction.SimulationFailed},
		"both":                  {counted(new(atomic.Int32), after(time.Hour, passing), after(3*usual, underpaid)), slowOnce(passing), auction.SimulationFailed},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := pairOf(c.first, c.second)
			_ = s.Validate(t.Context(), block)
			answers, _ := flood(t, s, block, 10)
			assert.Equal(t, map[auction.Code]int{c.want: 10}, answers, name)
		})
	}
}

func TestOneSlowAnswerDoesNotLetALaxNodeOverruleASlowerStrictOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		strict := counted(new(atomic.Int32), after(time.Hour, passing), after(350*time.Millisecond, underpaid))
		s := pairOf(strict, after(300*time.Millisecond, passing))
		require.NoError(t, s.Validate(t.Context(), block))
		time.Sleep(12 * time.Second)
		answers, _ := flood(t, s, block, 6)
		require.Equal(t, map[auction.Code]int{auction.SimulationFailed: 6}, answers)
	})
}

// pingable answers a call with no block quickly, as reth and geth do.
func pingable(blocks http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength == int64(emptyCall(block.Fork).size) {
			after(40*time.Millisecond, objecting(invalidParams, "invalid params"))(w, r)
		} else {
			blocks.ServeHTTP(w, r)
		}
	}
}

func TestANodeThatIsBackHasItsFullTime(t *testing.T) {
	const usual, lapse = 900 * time.Millisecond, 3 * time.Second
	hung := after(time.Hour, passing)
	for name, c := range map[string]struct {
		fault  http.Handler
		blocks int
		idle   time.Duration
	}{
		"after one slow block": {pingable(hung), 1, 0},
		"after a pause":        {hung, 250, 0},
		"after it was stuck":   {pingable(hung), 250, lapse},
	} {
		synctest.Test(t, func(t *testing.T) {
			var back atomic.Bool
			returning := func(then http.Handler) http.HandlerFunc {
				return func(w http.ResponseWriter, r *http.Request) {
					if back.Load() {
						pingable(after(usual, then))(w, r)
					} else {
						c.fault.ServeHTTP(w, r)
					}
				}
			}
			for place, s := range []*Simulator{pairOf(returning(underpaid), passing), pairOf(invalid, returning(passing))} {
				want := []auction.Code{auction.SimulationFailed, ""}[place]
				back.Store(false)
				flood(t, s, block, c.blocks)
				back.Store(true)
				time.Sleep(c.idle)
				answers, _ := flood(t, s, block, 6)
				assert.Equal(t, map[auction.Code]int{want: 6}, answers, name)
			}
		})
	}
}

func TestSlowBlocksAmongOthersDoNotRestANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		strict := counted(new(atomic.Int32), after(time.Hour, passing), after(290*time.Millisecond, underpaid))
		listed := block
		listed.Listed = true
		answers, _ := flood(t, pairOf(strict, passing), listed, 100)
		require.Equal(t, map[auction.Code]int{"": 1, auction.SimulationFailed: 99}, answers)
	})
}

func TestRefusalsDoNotWaitForANodeThatIsKnownToHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := pairOf(invalid, after(time.Hour, passing))
		require.Equal(t, auction.SimulationFailed, codeOf(s.Validate(t.Context(), block)))
		answers, slow := flood(t, s, block, 250)
		require.Equal(t, map[auction.Code]int{auction.SimulationFailed: 250}, answers)
		require.LessOrEqual(t, slow, 3)
	})
}

func TestANodeThatAnswersOnlyPingsHoldsUpFewBlocks(t *testing.T) {
	stuck := pingable(after(time.Hour, passing))
	for want, nodes := range map[auction.Code][2]http.Handler{"": {stuck, passing}, auction.SimulationFailed: {invalid, stuck}} {
		synctest.Test(t, func(t *testing.T) {
			s := pairOf(nodes[0], nodes[1])
			for range 2 {
				require.Equal(t, want, codeOf(s.Validate(t.Context(), block)))
			}
			answers, slow := flood(t, s, block, 250)
			assert.Equal(t, map[auction.Code]int{want: 250}, answers)
			assert.LessOrEqual(t, slow, 3)
		})
	}
}
