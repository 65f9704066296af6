package delta_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestAFloodOfNewTransactionsGoesInAFewPiecesAndNoneGoesTwice(t *testing.T) {
	builder, s := storetest.NewBuilder(1), sender{}
	txs, blob := builder.Pieces(400, 300), builder.Pieces(1, 130_000)
	for i := range 8 {
		txs = builder.Replace(txs, 350)
		coded, _ := s.send(t, 7, builder.Block(7, txs, blob).Payload)
		require.Equal(t, i >= 4, coded.IsDelta(), i)
		require.Equal(t, blob[0], coded[len(coded)-1])
		require.True(t, i < 7 || len(coded) < 40, len(coded))
	}
	for range 10 {
		txs = builder.Replace(txs, 20)
		_, sent := s.send(t, 7, builder.Block(7, txs, blob).Payload)
		require.Less(t, sent, 20*300+3000)
	}
}

func TestAPoolsTransactionsStayPiecesThatBuildersShare(t *testing.T) {
	builder, s, random := storetest.NewBuilder(1), sender{}, rand.New(rand.NewPCG(1, 1))
	pool := builder.Pieces(1200, 100)
	for range 60 {
		pool = builder.Replace(pool, 30)
		random.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
		coded, _ := s.send(t, 7, builder.Block(7, pool[:400]).Payload)
		require.False(t, coded.IsDelta())
	}
}

func TestTransactionsThatWentAheadAreNotBundled(t *testing.T) {
	var coder delta.Coder
	for builder, i := storetest.NewBuilder(1), 0; i < 8; i++ {
		require.False(t, coder.CodeAndBundle(7, builder.Pieces(400, 100), func(auction.Hash) bool { return true }).IsDelta())
	}
}

func TestAnyMixOfListsAndTransactionsComesBackExactly(t *testing.T) {
	builder, s, random := storetest.NewBuilder(1), sender{}, rand.New(rand.NewPCG(1, 1))
	txs, both := slices.Concat(builder.Pieces(300, 200), builder.Pieces(5, 8192), builder.Pieces(5, 8193), builder.Pieces(2, 0)), 0
	for range 150 {
		txs = builder.Replace(txs, []int{5, 100, 140, 300}[random.IntN(4)])
		txs[random.IntN(300)] = txs[random.IntN(300)]
		coded, _ := s.send(t, 7, slices.Concat(listFrom(random.IntN(2000), 100), txs))
		if d, _ := coded.Delta(); d.ListBytes > 0 && d.CutBytes > 0 {
			both++
		}
	}
	require.Positive(t, both)
}

func BenchmarkFlood(b *testing.B) {
	var coder delta.Coder
	var plain []payload.Payload
	var coded payload.Payload
	none := func(auction.Hash) bool { return false }
	for builder := storetest.NewBuilder(1); len(plain) < 20; {
		plain = append(plain, builder.Block(7, builder.Pieces(1000, 500)).Payload)
		coded = coder.CodeAndBundle(7, plain[len(plain)-1], none)
	}
	b.Run("code", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			coder.CodeAndBundle(7, plain[i%len(plain)], none)
		}
	})
	b.Run("root", func(b *testing.B) {
		for b.Loop() {
			coded.Root()
		}
	})
}
