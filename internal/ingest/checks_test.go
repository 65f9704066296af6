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
