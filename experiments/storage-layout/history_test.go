package main

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// BenchmarkOpen shows how start-up depends on history. Payloads are tiny, since opening reads no pack.
func BenchmarkOpen(b *testing.B) {
	const bidsPerSlot = 200
	dir, builder, filled := b.TempDir(), storetest.NewBuilder(1), auction.Slot(0)
	open := func() *store.Store {
		s, err := store.Open(dir, store.Options{})
		require.NoError(b, err)
		return s
	}
	for _, slots := range []auction.Slot{0, 50, 500, 5000} {
		s := open()
		for ; filled < slots; filled++ {
			var puts sync.WaitGroup
			for range bidsPerSlot {
				block := builder.Block(filled)
				puts.Go(func() { assert.NoError(b, s.Put(block.Bid, block.Payload, time.Now())) })
			}
			puts.Wait()
		}
		require.NoError(b, s.Close())
		b.Run(fmt.Sprint(slots*bidsPerSlot, " bids"), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, open().Close())
			}
			defer open().Close()
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
			b.ReportMetric(float64(runtime.NumGoroutine()), "goroutines")
		})
	}
}
