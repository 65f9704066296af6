package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// BenchmarkStoringASlot has 200 bids from 10 builders in each, and reports the disk that they take at a voter.
func BenchmarkStoringASlot(b *testing.B) {
	n := newNetwork(b)
	r, rows := n.relays[0], make([]Row, 200)
	var builders [10]auction.PublicKey
	for i := range builders {
		builders[i] = ethtest.Builder(i).Public()
	}
	slot := auction.Slot(0)
	for ; b.Loop(); slot++ {
		for i := range uint64(len(rows)) {
			name := uint64(slot)<<16 | i
			rows[i] = Row{
				ID: ethtest.Hash("id", name), Key: auction.Key{Slot: slot, Parent: ethtest.Hash("parent", uint64(slot))},
				Rank:     auction.Rank{Value: auction.Wei(1e16 + name*7919e3), BlockHash: ethtest.Hash("block", name), Builder: builders[i%10]},
				Proposer: builders[0], GasLimit: 60e6, GasUsed: 30e6 + name*104729%1e6, BlockNumber: uint64(slot), NumTx: 100 + i,
				ReceivedMs: 1.8e12 + int64(slot)*12000 + int64(i)*37,
			}
		}
		require.NoError(b, r.book.Absorb(closingSheets(span{slot, slot + 1}, rows, true)))
	}
	require.NoError(b, r.book.DB().Write((*pebble.DB).Flush))
	files, err := os.ReadDir(r.config.Dir + bookSuffix)
	require.NoError(b, err)
	var size int64
	for _, file := range files {
		if info, err := file.Info(); err == nil && filepath.Ext(file.Name()) == ".sst" {
			size += info.Size()
		}
	}
	b.ReportMetric(float64(size)/float64(slot)/float64(len(rows)), "disk-B/bid")
}
