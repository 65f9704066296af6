package transfer

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

var errMalformed = errors.New("malformed transfer")

// message is the head of everything that an endpoint sends. The bytes of a chunk's pieces follow it.
type message struct {
	Slot    auction.Slot
	Urgency transport.Urgency
	// One of these is set.
	Chunk   *chunk
	Refetch *refetch
}

// chunk is some pieces on their way to holders.
type chunk struct {
	// Route is the receiver, and those to whom it must forward the chunk.
	Route placement.Placement
	// Reaches lists every relay that has the pieces, or is being sent them.
	Reaches  []roster.RelayID
	Sizes    []int
	Manifest *manifest
}

// manifest says which pieces make up a bid's payload.
type manifest struct {
	Origin roster.RelayID
	Bid    auction.Bid
	Note   []byte
	Pieces []key
}

// refetch asks a payload's origin for some of its pieces.
type refetch struct {
	Ref       auction.Ref
	Positions []int
}

func (m message) encode(pieces []payload.Piece) [][]byte {
	parts := make([][]byte, 1, 1+len(pieces))
	for _, p := range pieces {
		m.Chunk.Sizes, parts = append(m.Chunk.Sizes, len(p.Data)), append(parts, p.Data)
	}
	parts[0] = codec.Marshal(&m)
	return parts
}

func decode(msg []byte) (m message, data []byte, err error) {
	data, err = codec.UnmarshalFirst(msg, &m)
	switch c := m.Chunk; {
	case err != nil:
	case m.Urgency > transport.Background, (c == nil) == (m.Refetch == nil):
		err = errMalformed
	case c != nil && (!c.Route.WellFormed() || c.Manifest != nil && len(c.Manifest.Pieces) > payload.MaxPieces):
		err = errMalformed
	}
	return m, data, err
}

// pieces cuts a chunk's bytes up, and names each by its hash.
func (c *chunk) pieces(data []byte) ([]payload.Piece, error) {
	pieces := make([]payload.Piece, len(c.Sizes))
	for i, size := range c.Sizes {
		if size < 0 || size > len(data) {
			return nil, errMalformed
		}
		pieces[i], data = payload.NewPiece(data[:size]), data[size:]
	}
	return pieces, nil
}
