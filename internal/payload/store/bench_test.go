package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// BenchmarkPut stores 1.5 MB bids with 230 KB of new bytes, one at a time, 100 a slot.
func BenchmarkPut(b *testing.B) {
	s, err := store.Open(b.TempDir(), store.Options{Reserve: 1})
	require.NoError(b, err)
	defer s.Close()
	builder := storetest.NewBuilder(1)
	txs, blobs := builder.Pieces(500, 500), builder.Pieces(9, 137_000)
	var blocks []storetest.Block
	for range 100 {
		txs = builder.Replace(txs, 440)
		blocks = append(blocks, builder.Block(0, txs, blobs))
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		block := blocks[i%len(blocks)]
		block.Bid.Key.Slot = auction.Slot(i / len(blocks))
		require.NoError(b, s.Put(block.Bid, block.Payload, noon))
	}
}
