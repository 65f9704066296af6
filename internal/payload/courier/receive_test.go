package courier

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// deaf is a world in which nothing answers.
type deaf struct{ Outside }

func (deaf) Transmit(roster.RelayID, *Message, func(time.Duration)) {}
func (deaf) Now() time.Duration                                     { return 0 }
func (deaf) Arrived(*Manifest, int)                                 {}

func numbered(count int) (p payload.Payload) {
	for n := range uint64(count) {
		p = append(p, payload.NewPiece(binary.AppendUvarint(nil, n)))
	}
	return p
}

func manifestOf(p payload.Payload) *Message {
	m := &Manifest{Bid: auction.Bid{ID: p.Root(), Root: p.Root()}}
	for _, piece := range p {
		m.Pieces = append(m.Pieces, KeyOf(piece.Name))
	}
	return &Message{Chunk: &Chunk{Route: placement.At(1), Manifest: m}}
}

func chunkOf(p payload.Payload) *Message {
	return &Message{Chunk: &Chunk{Route: placement.At(1), Pieces: p}}
}

func TestPayloadsThatWaitForTheSamePiecesEndApart(t *testing.T) {
	c, p := New(1, deaf{}, 1<<20), numbered(4)
	c.Receive(0, 0, manifestOf(p))
	c.Receive(lifetime/2, 0, manifestOf(slices.Concat(p[:2], p[:2])))
	c.Tick(lifetime)
	c.Receive(lifetime, 0, chunkOf(p[:1]))
	c.Age()
	c.Age()
	c.Receive(lifetime, 0, chunkOf(p[1:2]))
	require.Zero(t, c.Counts.Arrived, "its first piece was dropped meanwhile")
	c.Receive(lifetime, 0, chunkOf(p[:1]))
	require.Equal(t, [2]uint64{1, 1}, [2]uint64{c.Counts.Arrived, c.Counts.Dropped})
	require.Empty(t, c.watches)
}

// BenchmarkManifestsAheadOfTheirPieces has ten payloads of 10,000 pieces wait at once.
func BenchmarkManifestsAheadOfTheirPieces(b *testing.B) {
	var messages []*Message
	all := numbered(100_000)
	for p := range slices.Chunk(all, 10_000) {
		messages = append(messages, manifestOf(p))
	}
	for p := range slices.Chunk(all, 64) {
		messages = append(messages, chunkOf(p))
	}
	for b.Loop() {
		c := New(1, deaf{}, 160<<20)
		for _, m := range messages {
			c.Receive(0, 0, m)
		}
		require.EqualValues(b, 10, c.Counts.Arrived)
	}
}

// BenchmarkManifestsOfKnownPieces goes round many tables, since a relay's caches are cold by its next bid.
func BenchmarkManifestsOfKnownPieces(b *testing.B) {
	var couriers []*Courier
	var manifests []*Message
	all := numbered(41_000)
	for range 40 {
		couriers = append(couriers, New(1, deaf{}, 160<<20))
		couriers[len(couriers)-1].Receive(0, 0, chunkOf(all))
	}
	slices.SortFunc(all, func(a, b payload.Piece) int { return slices.Compare(a.Name[:], b.Name[:]) })
	for p := range slices.Chunk(all, 1000) {
		manifests = append(manifests, manifestOf(p))
	}
	for i := 0; b.Loop(); i++ {
		couriers[i%len(couriers)].Receive(0, 0, manifests[i%len(manifests)])
	}
}
