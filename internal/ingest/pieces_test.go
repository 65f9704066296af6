package ingest

import (
	"testing"
	"unique"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestPieceCacheSharesBytesAndStaysBounded(t *testing.T) {
	const size = 1000
	alice, bob := unique.Make(auction.PublicKey{1}), unique.Make(auction.PublicKey{2})
	piece := func(fill byte) payload.Payload {
		data := make([]byte, size)
		data[0] = fill
		return payload.Payload{payload.NewPiece(data)}
	}
	cache := newPieceCache(2 * (size + pieceOverhead + 2*senderOverhead))
	holds := func(builder builderID, slot auction.Slot, fill byte) bool {
		return cache.complete(builder, slot, payload.Payload{{Name: piece(fill)[0].Name}}) == nil
	}

	hers, his := piece(1), piece(1)
	cache.complete(alice, 7, hers)
	require.False(t, holds(bob, 7, 1))
	cache.complete(bob, 7, his)
	require.Same(t, &hers[0].Data[0], &his[0].Data[0])

	cache.complete(alice, 7, piece(2))
	require.True(t, holds(bob, 7, 1))
	cache.complete(alice, 7, piece(3))
	require.False(t, holds(alice, 7, 2), "the least recently used piece goes")
	require.True(t, holds(alice, 7, 1))

	cache.complete(alice, 9, nil)
	require.Zero(t, cache.used, "old slots go")
	require.Empty(t, cache.byName)
}
