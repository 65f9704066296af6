package transfer

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// FuzzMessages gives an endpoint any two messages, while it holds a bid that they may refer to.
func FuzzMessages(f *testing.F) {
	builder := storetest.NewBuilder(1)
	txs := builder.Pieces(4, 10)
	held, sent := builder.Block(7, txs), builder.Block(7, builder.Replace(txs, 1))
	held.Bid.Header, sent.Bid.Header = nil, nil

	last := &manifest{Origin: neighbour, Bid: *sent.Bid}
	for _, p := range sent.Payload {
		last.Pieces = append(last.Pieces, keyOf(p.Name))
	}
	encode := func(m message, pieces ...payload.Piece) []byte { return bytes.Join(m.encode(pieces), nil) }
	first := encode(message{Slot: 7, Chunk: &chunk{Route: placement.Placement{{holder, neighbour}}, Manifest: last}})
	f.Add(first, encode(message{Slot: 7, Refetch: &refetch{Ref: held.Ref(), Positions: []int{0, 2}}}))
	f.Add(first, encode(message{Slot: 7, Chunk: &chunk{Route: placement.At(holder)}}, sent.Payload...))

	f.Fuzz(func(t *testing.T, a, b []byte) {
		inWorld(t, func(t *testing.T, w *world) {
			w.fate = lose
			r := w.start(holder)
			r.Add(held.Bid, held.Payload)
			r.handle(neighbour, a)
			r.handle(neighbour, b)
			w.run(time.Minute)
			assert.Empty(t, r.assemblies)
		})
	})
}
