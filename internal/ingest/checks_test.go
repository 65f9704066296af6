package ingest_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestReplacementsAreCheckedWithinAShareOfTheCores(t *testing.T) {
	const bids = 20
	for name, hangsUp := range map[string]bool{"the builder waits": false, "it hangs up": true} {
		bubble.Run(t, name, func(t *testing.T) {
			checked := make(chan uint64, bids)
			backend := &fakeBackend{bid: func(_ context.Context, offer ingest.Offer) error {
				checked <- offer.Sequence
				return outbid
			}}
			relay := serveWith(t, backend, ingest.Limits{}, func(t testing.TB, mux *web.Mux) *webtest.Server {
				t.Helper()
				mux.Replacements.Charge(web.Client{}, time.Duration(mux.Replacements.Cores*float64(time.Second))) // as by other builders
				return webtest.Serve(t, mux)
			})
			client := relay.dial(t, 0)
			var answers sync.WaitGroup
			for sequence := uint64(1); sequence <= bids; sequence++ {
				bid := lazy(smallBid(0, 100-sequence))
				bid.Sequence = sequence
				answers.Add(1)
				require.NoError(t, client.Send(bid, func(answer builder.Answer, _ error) {
					assert.True(t, hangsUp || answer.Code.Replaces(), answer)
					answers.Done()
				}))
				time.Sleep(20 * time.Millisecond)
			}
			if hangsUp {
				require.NoError(t, client.Close())
			}
			answers.Wait()
			require.ElementsMatch(t, []uint64{1, bids}, []uint64{<-checked, <-checked})
		})
	}
}

// crowd has builders send a replaceable bid each while the queue of checks is in debt for a time. It returns their answers, and when each sequence was passed on.
func crowd(t *testing.T, debt time.Duration, bids ...builder.Bid) (answers []auction.Code, checkedAt map[uint64]time.Time) {
	t.Helper()
	var mu sync.Mutex
	answers, checkedAt = make([]auction.Code, len(bids)), map[uint64]time.Time{}
	backend := &fakeBackend{bid: func(_ context.Context, offer ingest.Offer) error {
		mu.Lock()
		defer mu.Unlock()
		checkedAt[offer.Sequence] = time.Now()
		return outbid
	}}
	var checks *web.Queue
	relay := serveWith(t, backend, ingest.Limits{}, func(t testing.TB, mux *web.Mux) *webtest.Server {
		t.Helper()
		checks = mux.Replacements
		return webtest.Serve(t, mux)
	})
	var clients []*meteredClient
	for i := range bids {
		clients = append(clients, relay.dial(t, i))
	}
	checks.Cores = 0.001 // so each turn takes 100 ms
	checks.Charge(web.Client{}, debt/1000)
	var answered sync.WaitGroup
	for i, bid := range bids {
		bid.Sequence = uint64(i + 1)
		answered.Add(1)
		require.NoError(t, clients[i].Send(bid, func(answer builder.Answer, _ error) {
			answers[i] = answer.Code
			answered.Done()
		}))
		time.Sleep(time.Millisecond)
	}
	answered.Wait()
	return answers, checkedAt
}

func TestTheBestOfACrowdIsCheckedFirstAndABadSignatureSpoilsNoOther(t *testing.T) {
	bubble.Run(t, "crowd", func(t *testing.T) {
		const builders, best, forger = 30, 15, 16
		var bids []builder.Bid
		for i := range builders {
			bid := smallBid(i, map[int]uint64{best: 100, forger: 200}[i]+1)
			if i == forger {
				bid.Trace.Signature = smallBid(i, 5).Trace.Signature
			}
			bids = append(bids, lazy(bid))
		}
		answers, checkedAt := crowd(t, time.Second, bids...)
		require.Equal(t, auction.BadSignature, answers[forger])
		require.Len(t, checkedAt, builders-1)
		for _, at := range checkedAt {
			require.False(t, at.Before(checkedAt[best+1]))
		}
	})
}

func TestAReplacementThatGetsNoCheckInTimeIsRefused(t *testing.T) {
	bubble.Run(t, "late", func(t *testing.T) {
		answers, checkedAt := crowd(t, 5*time.Second, lazy(smallBid(0, 1)))
		require.Equal(t, []auction.Code{auction.Overloaded}, answers)
		require.Empty(t, checkedAt)
	})
}

func TestAReplacementsTwoSecondsIncludeItsWaitBehindAnEarlierCheck(t *testing.T) {
	bubble.Run(t, "late", func(t *testing.T) {
		var checks *web.Queue
		client := serveWith(t, &fakeBackend{}, ingest.Limits{}, func(t testing.TB, mux *web.Mux) *webtest.Server {
			t.Helper()
			checks = mux.Replacements
			return webtest.Serve(t, mux)
		}).dial(t, 0)
		checks.Charge(web.Client{}, time.Duration(checks.Cores*float64(10*time.Second)))
		var answered sync.WaitGroup
		for sequence := range uint64(2) {
			bid, sent := lazy(smallBid(0, 1)), time.Now()
			bid.Sequence = sequence + 1
			answered.Add(1)
			require.NoError(t, client.Send(bid, func(answer builder.Answer, _ error) {
				assert.Equal(t, auction.Overloaded, answer.Code)
				assert.InDelta(t, 2, time.Since(sent).Seconds(), 0.1)
				answered.Done()
			}))
			time.Sleep(100 * time.Millisecond)
		}
		answered.Wait()
	})
}

func TestAReplacementThatWouldBeRefusedAnywayIsNotChecked(t *testing.T) {
	bubble.Run(t, "stale", func(t *testing.T) {
		client := serveWith(t, &fakeBackend{unheard: auction.NoMajority}, ingest.Limits{}, webtest.Serve).dial(t, 0)
		forged := smallBid(0, 1)
		forged.Trace.Signature = smallBid(0, 5).Trace.Signature
		bid := lazy(forged)
		bid.Sequence = 1
		codes := make(chan auction.Code, 1)
		require.NoError(t, client.Send(bid, func(answer builder.Answer, _ error) { codes <- answer.Code }))
		require.Equal(t, auction.Unavailable, <-codes)
	})
}
