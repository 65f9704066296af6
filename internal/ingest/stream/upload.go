package stream

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// An upload is a count of pieces, then each piece as a length and its bytes,
// or as the mark skipped and its name. So it is the manifest and the new
// pieces in one, and a piece that is sent has no name but the hash that the
// relay computes.
// Several skipped pieces in a row may instead be skippedRun plus their count, and then the first half of each name.
const skipped, skippedRun, halfName = math.MaxUint32, 1 << 31, len(auction.Hash{}) / 2

// ChunkBytes is the most of an upload that a bid's header waits behind.
const ChunkBytes = 64 << 10

// readers take a chunk in one read, after a name that the last one cut short. Each read is a hand-over between two goroutines.
var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, ChunkBytes+len(auction.Hash{})) }}

// usualPieces is as many as a count alone is given room for.
const usualPieces = 2048

// WriteUpload encodes pieces in writes of at most ChunkBytes, naming those that
// skip picks in place of sending them.
func WriteUpload(w io.Writer, pieces payload.Payload, skip func(name auction.Hash) bool) error {
	return writeUpload(w, pieces, skip, false)
}

// WriteUploadInRuns is WriteUpload for a relay whose terms have Deltas. Its names take under half the room.
func WriteUploadInRuns(w io.Writer, pieces payload.Payload, skip func(name auction.Hash) bool) error {
	return writeUpload(w, pieces, skip, true)
}

func writeUpload(w io.Writer, pieces payload.Payload, skip func(name auction.Hash) bool, inRuns bool) error {
	chunks := chunker{to: w, buffer: takeBuffer()}
	defer buffers.Put(chunks.buffer)
	chunks.addNumber(uint32(len(pieces)))
	for len(pieces) > 0 {
		run := 0
		for run < len(pieces) && skip(pieces[run].Name) {
			run++
		}
		if chunks.addNames(pieces[:run], inRuns); run == len(pieces) {
			break
		}
		chunks.addNumber(uint32(len(pieces[run].Data)))
		chunks.add(pieces[run].Data)
		pieces = pieces[run+1:]
	}
	return chunks.flush()
}

func (c *chunker) addNames(pieces payload.Payload, asRun bool) {
	if asRun && len(pieces) > 0 {
		c.addNumber(skippedRun + uint32(len(pieces)))
	}
	for i := range pieces {
		if asRun {
			c.add(pieces[i].Name[:halfName])
		} else {
			c.addNumber(skipped)
			c.add(pieces[i].Name[:])
		}
	}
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
// nil Data, and a name that may be cut to half. An upload past the limits gets an *auction.Refusal.
// arrived, unless nil, is given each piece as soon as it has been read, even one that is skipped.
func ReadUpload(from io.Reader, arrived func(payload.Piece)) (pieces payload.Payload, err error) {
	if arrived == nil {
		arrived = func(payload.Piece) {}
	}
	r, _ := readers.Get().(*bufio.Reader)
	r.Reset(from)
	defer func() { r.Reset(nil); readers.Put(r) }()
	count, err := readNumber(r)
	if err != nil {
		return nil, err
	}
	if count > payload.MaxPieces {
		return nil, auction.Refuse(auction.TooLarge, "upload has %d pieces, the limit is %d", count, payload.MaxPieces)
	}
	room, pieces := payload.MaxBytes, make(payload.Payload, 0, min(count, usualPieces))
	for len(pieces) < int(count) {
		size, err := readNumber(r)
		if err != nil {
			return nil, err
		}
		if size > skippedRun && size-skippedRun <= count-uint32(len(pieces)) {
			if pieces, err = readRun(r, pieces, size-skippedRun, arrived); err != nil {
				return nil, err
			}
			continue
		}
		piece, err := readPiece(r, size, room)
		if err != nil {
			return nil, err
		}
		arrived(piece)
		room -= len(piece.Data)
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

func readRun(r *bufio.Reader, pieces payload.Payload, count uint32, arrived func(payload.Piece)) (payload.Payload, error) {
	for range count {
		half, err := next(r, halfName)
		if err != nil {
			return nil, err
		}
		var piece payload.Piece
		copy(piece.Name[:], half)
		arrived(piece)
		pieces = append(pieces, piece)
	}
	return pieces, nil
}

func readPiece(r *bufio.Reader, size uint32, room int) (piece payload.Piece, err error) {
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
