package transfer

import (
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

var errMalformed = errors.New("malformed transfer")

// head is a message without its pieces, whose bytes follow it. Their names are not sent, as the receiver hashes them.
type head struct {
	Message courier.Message
	Sizes   []int
	Owned   []owned
}

// owned gives the owner of the piece at some position.
type owned struct {
	At    int
	Owner uint64
}

func encode(m *courier.Message) [][]byte {
	h, parts := head{Message: *m}, [][]byte{nil}
	if m.Chunk != nil {
		h.Message.Chunk = &courier.Chunk{Route: m.Chunk.Route, Reaches: m.Chunk.Reaches, Manifest: m.Chunk.Manifest}
		h.Sizes, parts = slices.Grow(h.Sizes, len(m.Chunk.Pieces)), slices.Grow(parts, len(m.Chunk.Pieces))
		for at, p := range m.Chunk.Pieces {
			if p.Owner != 0 {
				h.Owned = append(h.Owned, owned{at, p.Owner})
			}
			h.Sizes, parts = append(h.Sizes, len(p.Data)), append(parts, p.Data)
		}
	}
	parts[0] = codec.Marshal(&h)
	return parts
}

func decode(data []byte) (*courier.Message, error) {
	var h head
	data, err := codec.UnmarshalFirst(data, &h)
	m, c := &h.Message, h.Message.Chunk
	switch {
	case err != nil:
		return nil, err
	case m.Urgency > transport.Background, (c == nil) == (m.Refetch == nil):
		return nil, errMalformed
	case c == nil:
		return m, nil
	case !c.Route.WellFormed() || c.Manifest != nil && len(c.Manifest.Pieces) > payload.MaxPieces:
		return nil, errMalformed
	}
	c.Pieces = make(payload.Payload, len(h.Sizes))
	for i, size := range h.Sizes {
		if size < 0 || size > len(data) {
			return nil, errMalformed
		}
		c.Pieces[i], data = payload.NewPiece(data[:size]), data[size:]
	}
	for _, o := range h.Owned {
		if o.At < 0 || o.At >= len(c.Pieces) {
			return nil, errMalformed
		}
		c.Pieces[o.At].Owner = o.Owner
	}
	separate(c.Pieces)
	return m, nil
}

// separate copies pieces out of the buffers that they share, or the table could not free one by itself.
func separate(pieces payload.Payload) {
	for i := range pieces {
		pieces[i].Data = append([]byte{}, pieces[i].Data...)
	}
}
