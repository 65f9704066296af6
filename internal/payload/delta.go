package payload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// A delta stands for a payload that mostly repeats earlier ones, or that has many small pieces. Its pieces are:
//
//	a head     deltaMark, the bytes that the steps and the cuts make, and how many pieces the next three rows have, in 4 bytes each
//	steps      which make the access list from bytes of their own and of the sources
//	cuts       which take whole pieces from the sources
//	sources    plain bytes, which earlier payloads may have had too
//	the rest   the payload's other pieces. The list's runs follow the first, and what is cut follows those
//
// So a delta names every piece that it needs, and never needs another delta to be expanded first.
// Whatever sends, stores or repairs pieces does the same for it. docs/dev/stream.md has the steps' form.
const (
	// RunBytes is the size of each piece of an access list but its last, and the most that a source has.
	RunBytes = 1 << 14
	// MaxSources makes a place in the sources fit three bytes.
	MaxSources = 1 << 10
	// MaxMade bounds what a delta's steps and cuts make, and so the time to expand it.
	MaxMade = 4 << 20

	// No frame is as short as a head.
	deltaMark = "\xff\xff\xffdelta"
	headBytes = len(deltaMark) + 5*4

	// A step's first number ends in its move: how far its copy is from where it is expected, plus maxDrift, or else jump.
	moveBits, maxDrift, jump = 3, 3, 7
)

// ErrBadDelta is for a delta that cannot be expanded.
var ErrBadDelta = errors.New("the delta is malformed, or over a limit")

// MaxSourceBytes bounds what so many bytes of a list or of cuts may depend on, and so what a new holder waits for.
func MaxSourceBytes(made int) int { return min(8*made, 5<<20) }

// Delta is a delta's pieces, sorted by kind.
type Delta struct {
	ListBytes, CutBytes        int
	Steps, Cuts, Sources, Rest Payload
}

// Payload returns the pieces in order, with their head.
func (d Delta) Payload() Payload {
	head := []byte(deltaMark)
	for _, number := range []int{d.ListBytes, d.CutBytes, len(d.Steps), len(d.Cuts), len(d.Sources)} {
		head = binary.LittleEndian.AppendUint32(head, uint32(number))
	}
	return slices.Concat(Payload{NewPiece(head)}, d.Steps, d.Cuts, d.Sources, d.Rest)
}

// Made returns the size of the pieces that the steps and cuts make.
func (d Delta) Made() int { return d.ListBytes + d.CutBytes }

// WithinLimits reports whether the delta is of a size that relays take.
func (d Delta) WithinLimits() bool {
	return d.Made() > 0 && d.Made() <= MaxMade && d.Steps.Size() <= d.ListBytes &&
		len(d.Sources) <= MaxSources && d.Sources.Size() <= MaxSourceBytes(d.Made())
}

// IsDelta reports whether p starts as a delta does.
func (p Payload) IsDelta() bool {
	return len(p) > 0 && len(p[0].Data) == headBytes && bytes.HasPrefix(p[0].Data, []byte(deltaMark))
}

// FrontPieces returns how many pieces come before the rest, in a delta that starts as p does. It is 0 for any other payload.
func (p Payload) FrontPieces() int {
	if !p.IsDelta() {
		return 0
	}
	return 1 + p.headNumber(2) + p.headNumber(3) + p.headNumber(4)
}

func (p Payload) headNumber(i int) int {
	return int(min(binary.LittleEndian.Uint32(p[0].Data[len(deltaMark)+4*i:]), MaxBytes))
}

// Delta sorts the pieces of a delta. It fails for any other payload.
func (p Payload) Delta() (d Delta, ok bool) {
	rest := p.FrontPieces()
	if rest == 0 || rest >= len(p) {
		return d, false
	}
	cuts, sources := 1+p.headNumber(2), rest-p.headNumber(4)
	d = Delta{ListBytes: p.headNumber(0), CutBytes: p.headNumber(1), Steps: p[1:cuts], Cuts: p[cuts:sources], Sources: p[sources:rest], Rest: p[rest:]}
	return d, d.WithinLimits() && !d.Rest.IsDelta()
}

// Frame returns the bytes of the first piece of the payload that p is or stands for, or nil.
func (p Payload) Frame() []byte {
	if d, ok := p.Delta(); ok {
		p = d.Rest
	}
	if len(p) == 0 {
		return nil
	}
	return p[0].Data
}

// from returns the bytes of one source from a place on, or nil.
func (p Payload) from(place int) []byte {
	source, offset := uint(place)/RunBytes, uint(place)%RunBytes //nolint:gosec // a place below 0 is past every source
	if source >= uint(len(p)) || offset > uint(len(p[source].Data)) {
		return nil
	}
	return p[source].Data[offset:]
}

// readPlace returns -1 if b is too short.
func readPlace(b []byte) (place int, rest []byte) {
	if len(b) < 3 {
		return -1, nil
	}
	return int(b[0]) | int(b[1])<<8 | int(b[2])<<16, b[3:]
}

func appendPlace(b []byte, place int) []byte {
	return append(b, byte(place), byte(place>>8), byte(place>>16))
}

// StepWriter writes a delta's steps. The zero value is ready.
type StepWriter struct {
	pieces Payload
	open   []byte
	place  int
}

// Add adds some bytes to the list, and then length more from a place: a source's number times RunBytes, plus an offset in it.
func (w *StepWriter) Add(own []byte, place, length int) {
	if w.open == nil {
		w.open = make([]byte, 0, RunBytes+RunBytes/8)
	}
	if length == 0 {
		place = w.place + len(own)
	}
	move := place - w.place - len(own) + maxDrift
	if move < 0 || move > jump {
		move = jump
	}
	w.open = binary.AppendUvarint(binary.AppendUvarint(w.open, uint64(len(own)<<moveBits|move)), uint64(length))
	if w.open = append(w.open, own...); move == jump {
		w.open = appendPlace(w.open, place)
	}
	if w.place = place + length; len(w.open) >= RunBytes {
		w.endPiece()
	}
}

// Pieces ends the piece that is being written, and returns them all.
func (w *StepWriter) Pieces() Payload {
	w.endPiece()
	w.pieces.NameAll()
	return w.pieces
}

func (w *StepWriter) endPiece() {
	if w.open != nil {
		w.pieces, w.open = append(w.pieces, Piece{Data: w.open}), nil
	}
}
