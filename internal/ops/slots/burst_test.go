package slots

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAProposerDoesNotWaitForTheRecord(t *testing.T) {
	r := newRelay()
	r.mu.Lock() // as a bid does, whose thread may lose its core meanwhile
	r.serves()
	r.getsBlock(ours.Rank.BlockHash, nil)
	r.mu.Unlock()
	require.Eventually(t, func() bool {
		record := r.Details(Span{slot, 1})[0]
		return len(record.Headers) == 1 && len(record.Blocks) == 1
	}, time.Minute, time.Millisecond)
}

// BenchmarkHeaderInABurst is the time that recording adds to a header request, while bids are answered in batches on every core.
func BenchmarkHeaderInABurst(b *testing.B) {
	r := NewRecorder(&eth.Network{GenesisTime: time.Now().Add(-slot * time.Hour), SlotDuration: time.Hour}, time.Now)
	for wei := range uint64(maxItems) {
		r.Reached(key, bidFor(100+wei).Rank, "granted", 0)
	}
	var builders sync.WaitGroup
	b.Cleanup(builders.Wait)
	outbid := auction.Refuse(auction.Outbid, "a better bid is stored")
	for range 4 * runtime.GOMAXPROCS(0) {
		builders.Go(func() {
			for b.Context().Err() == nil {
				for range 1000 {
					r.BidAnswered(key, ours.Rank, outbid)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	var waits []time.Duration
	for b.Loop() {
		time.Sleep(time.Millisecond)
		start := time.Now()
		r.HeaderAnswered(b.Context(), slot, ours.Rank, nil)
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	for unit, percent := range map[string]int{"p50-µs": 50, "p99-µs": 99, "max-µs": 100} {
		b.ReportMetric(float64(waits[(len(waits)-1)*percent/100].Nanoseconds())/1000, unit)
	}
}
