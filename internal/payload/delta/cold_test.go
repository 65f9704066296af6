package delta_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// BenchmarkCold gives the median times for one builder's bids, with the caches emptied before each step as a running relay's are.
func BenchmarkCold(b *testing.B) {
	for name, replaced := range map[string]int{"steady": 120, "burst": 1000} {
		b.Run(name, func(b *testing.B) {
			var coder delta.Coder
			builder, other, times := storetest.NewBuilder(1), make([]byte, 64<<20), map[string][]time.Duration{}
			timed := func(step string, work func()) {
				for i := 0; i < len(other); i += 64 {
					other[i]++
				}
				start := time.Now()
				work()
				times[step] = append(times[step], time.Since(start))
			}
			for txs, bid := builder.Pieces(1000, 500), 0; b.Loop(); bid++ {
				txs = builder.Replace(txs, replaced)
				p, slot := builder.Block(0, listOf(txs), txs).Payload, auction.Slot(bid/30)
				timed("code", func() { p = coder.CodeAndBundle(slot, p, func(auction.Hash) bool { return false }) })
				coder.Learn()
				timed("root", func() { p.Root() })
			}
			for step, all := range times {
				slices.Sort(all)
				b.ReportMetric(float64(all[len(all)/2].Microseconds()), step+"-µs")
			}
		})
	}
}

func listOf(txs payload.Payload) (runs payload.Payload) {
	var names []uint64
	for _, tx := range txs {
		names = append(names, binary.LittleEndian.Uint64(tx.Name[:]))
	}
	for run := range slices.Chunk(ethtest.AccessListOf(450*len(txs), names, false), payload.RunBytes) {
		runs = append(runs, payload.NewPiece(run))
	}
	return runs
}
