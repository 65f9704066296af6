//go:build unix

package ingest_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// reportCPU returns a function that reports the CPU time per bid since now.
// The client runs in the same process, so it is counted too.
func reportCPU(b *testing.B) (report func()) {
	b.Helper()
	used := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	b.ReportAllocs()
	return func() { b.ReportMetric(float64((used()-before).Microseconds())/float64(b.N), "cpu-µs/op") }
}

// typicalBid is 1.5 MB: nine blobs and the rest in transactions.
func typicalBid() ethtest.Submission {
	return submission(0, 100, ethtest.NewBody(eth.Electra, 1, 320_000, 9))
}

func BenchmarkWholeBody(b *testing.B) {
	bid := typicalBid()
	encodings := webtest.EncodingsOf(b, bid.SSZ(), bid.JSON())
	for _, outcome := range []struct {
		name    string
		backend *fakeBackend
		status  int
	}{{"beaten", refusing(outbid), 202}, {"fetched", fetching(), 200}} {
		for _, name := range slices.Sorted(maps.Keys(encodings)) {
			b.Run(outcome.name+"/"+name, func(b *testing.B) {
				e, relay := encodings[name], serve(b, outcome.backend, unmetered)
				defer reportCPU(b)()
				for b.Loop() {
					require.Equal(b, outcome.status, relay.Post(b, blocksPath, e.Headers, e.Body).Status)
				}
			})
		}
	}
}

// BenchmarkBeatenStreamBid keeps a fixed number of bids in flight, so the more
// connections share them, the fewer go in each write.
func BenchmarkBeatenStreamBid(b *testing.B) {
	const inFlight = 300
	bid := lazy(smallBid(0, 100))
	for _, connections := range []int{1, 30, 300} {
		b.Run(fmt.Sprint(connections, " connections"), func(b *testing.B) {
			relay, clients := serve(b, refusing(outbid), ingest.Limits{}), make([]*meteredClient, connections)
			for i := range clients {
				clients[i] = relay.dial(b, 0)
			}
			var unanswered sync.WaitGroup
			answered := func(answer builder.Answer, _ error) {
				if answer.Code != builder.Outbid {
					b.Errorf("got %+v", answer)
				}
				unanswered.Done()
			}
			defer reportCPU(b)()
			for i := 1; b.Loop(); i++ {
				unanswered.Add(1)
				if err := clients[i%connections].Send(bid, answered); err != nil {
					b.Fatal(err)
				}
				if i%inFlight == 0 {
					unanswered.Wait()
				}
			}
			unanswered.Wait()
		})
	}
}

func BenchmarkStreamUpload(b *testing.B) {
	for name, slotStep := range map[string]builder.Slot{"every piece new": 2, "no piece new": 0} {
		b.Run(name, func(b *testing.B) {
			bid, client := typicalBid(), serve(b, fetching(), unmetered).dial(b, 0)
			defer reportCPU(b)()
			for b.Loop() {
				bid.Trace.Slot += slotStep
				answer, err := client.SubmitBid(b.Context(), lazy(bid))
				require.NoError(b, err)
				require.Equal(b, builder.Saved, answer.Code)
			}
		})
	}
}
