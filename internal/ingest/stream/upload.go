package stream

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// An upload is a count of pieces, then each piece as a length and its bytes,
// or as the mark skipped and its name. So it is the manifest and the new
// pieces in one, and a piece that is sent has no name but the hash that the
// relay computes.
const skipped = math.MaxUint32

// ChunkBytes is the most of an upload that a bid's header waits behind.
const ChunkBytes = 64 << 10

// readAheadBytes spares small pieces a read each. Large ones bypass it.
const readAheadBytes = 16 << 10

// WriteUpload encodes pieces in writes of at most ChunkBytes, naming those that
// skip picks in place of sending them.
func WriteUpload(w io.Writer, pieces payload.Payload, skip func(name auction.Hash) bool) error {
	chunks := chunker{to: w, buffer: takeBuffer()}
	defer buffers.Put(chunks.buffer)
	chunks.addNumber(uint32(len(pieces)))
	for i := range pieces {
		if piece := &pieces[i]; skip(piece.Name) {
			chunks.addNumber(skipped)
			chunks.add(piece.Name[:])
		} else {
			chunks.addNumber(uint32(len(piece.Data)))
			chunks.add(piece.Data)
		}
	}
	return chunks.flush()
}

// chunker gathers bytes into writes of ChunkBytes, and stops at the first error.
type chunker struct {
	to     io.Writer
	buffer *bytes.Buffer
	err    error
}

func (c *chunker) addNumber(n uint32) {
	var encoded [4]byte
	order.PutUint32(encoded[:], n)
	c.add(encoded[:])
}

func (c *chunker) add(data []byte) {
	for len(data) > 0 && c.err == nil {
		n := min(len(data), ChunkBytes-c.buffer.Len())
		c.buffer.Write(data[:n])
		data = data[n:]
		if c.buffer.Len() == ChunkBytes {
			_ = c.flush()
		}
	}
}

func (c *chunker) flush() error {
	if c.err == nil {
		_, c.err = c.buffer.WriteTo(c.to)
	}
	return c.err
}

// ReadUpload decodes an upload and hashes the pieces in it. Skipped pieces have
// a name and nil Data. An upload past the limits gets an *auction.Refusal.
// arrived, unless nil, is given each piece that was sent as soon as it has been read.
func ReadUpload(from io.Reader, arrived func(payload.Piece)) (pieces payload.Payload, err error) {
	r := bufio.NewReaderSize(from, readAheadBytes)
	count, err := readNumber(r)
	if err != nil {
		return nil, err
	}
	if count > payload.MaxPieces {
		return nil, auction.Refuse(auction.TooLarge, "upload has %d pieces, the limit is %d", count, payload.MaxPieces)
	}
	room := payload.MaxBytes
	for range count {
		piece, err := readPiece(r, room)
		if err != nil {
			return nil, err
		}
		if piece.Data != nil && arrived != nil {
			arrived(piece)
		}
		room -= len(piece.Data)
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

func readPiece(r *bufio.Reader, room int) (piece payload.Piece, err error) {
	size, err := readNumber(r)
	if err != nil {
		return piece, err
	}
	if size == skipped {
		name, err := next(r, len(piece.Name))
		copy(piece.Name[:], name)
		return piece, err
	}
	if int64(size) > int64(room) {
		return piece, auction.Refuse(auction.TooLarge, "upload is over the limit of %d bytes", payload.MaxBytes)
	}
	data, err := submission.ReadBytes(r, int(size))
	return payload.NewPiece(data), err
}

func readNumber(r *bufio.Reader) (uint32, error) {
	encoded, err := next(r, 4)
	if err != nil {
		return 0, err
	}
	return order.Uint32(encoded), nil
}

// next consumes n bytes, which stay valid until the following read.
func next(r *bufio.Reader, n int) ([]byte, error) {
	b, err := r.Peek(n)
	if err == nil {
		_, err = r.Discard(n)
	}
	return b, err
}

// MissingRecord calls for the pieces at the given positions of an upload.
func MissingRecord(id uint64, positions []int) Record {
	body := make([]byte, 0, 2*len(positions))
	for _, position := range positions {
		body = order.AppendUint16(body, uint16(position)) // payload.MaxPieces fits.
	}
	return Record{Kind: KindMissing, ID: id, Body: body}
}

// ParseMissing decodes the body of a KindMissing record.
func ParseMissing(body []byte) (positions []int, err error) {
	if len(body) == 0 || len(body)%2 != 0 {
		return nil, errors.New("list of missing pieces is empty or cut short")
	}
	for ; len(body) > 0; body = body[2:] {
		positions = append(positions, int(order.Uint16(body)))
	}
	return positions, nil
}
