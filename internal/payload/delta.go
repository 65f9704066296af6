package payload

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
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

// Delta sorts the pieces of a delta. It fails for any other payload.
func (p Payload) Delta() (d Delta, ok bool) {
	if !p.IsDelta() {
		return d, false
	}
	head, rest := p[0].Data[len(deltaMark):], p[1:]
	number := func(i int) int { return int(min(binary.LittleEndian.Uint32(head[4*i:]), MaxBytes)) }
	cuts := number(2)
	sources := cuts + number(3)
	own := sources + number(4)
	if own >= len(rest) {
		return d, false
	}
	d = Delta{ListBytes: number(0), CutBytes: number(1), Steps: rest[:cuts], Cuts: rest[cuts:sources], Sources: rest[sources:own], Rest: rest[own:]}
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

// Expand returns the payload that a delta stands for, and any other as it is.
func (p Payload) Expand() (Payload, error) {
	if !p.IsDelta() {
		return p, nil
	}
	d, ok := p.Delta()
	made := make(Payload, 0, min(len(d.Rest)+d.ListBytes/RunBytes+1+d.Cuts.Size()/2, MaxPieces))
	add := func(piece Piece) { made = append(made, piece) }
	if !ok || !d.expand(add, func(run []byte) { add(NewPiece(bytes.Clone(run))) }) {
		return nil, ErrBadDelta
	}
	return made, nil
}

// deltaRoot keeps nothing that it makes. A malformed delta has the root of its own pieces, which is no valid bid's.
func (p Payload) deltaRoot() auction.Hash {
	names, name := sha256.New(), new(auction.Hash)
	add := func(piece Piece) {
		*name = piece.Name
		names.Write(name[:])
	}
	if d, ok := p.Delta(); !ok || !d.expand(add, func(run []byte) { add(NewPiece(run)) }) {
		return p.RootOfNames()
	}
	return auction.Hash(names.Sum(nil))
}

// expand gives out the payload's pieces in order. Each of the list's runs overwrites the last.
func (d Delta) expand(add func(Piece), addRun func([]byte)) (ok bool) {
	e := expansion{sources: d.Sources, left: d.ListBytes, addRun: addRun, run: make([]byte, 0, min(d.ListBytes, RunBytes))}
	add(d.Rest[0])
	for _, steps := range d.Steps {
		if !e.follow(steps.Data) {
			return false
		}
	}
	return e.left == 0 && d.cut(1+(d.ListBytes+RunBytes-1)/RunBytes, add)
}

// bytesAt returns some bytes of one source, or nil if it does not have them all.
func (p Payload) bytesAt(place, length int) []byte {
	from := place % RunBytes
	if place < 0 || place/RunBytes >= len(p) || from+length > len(p[place/RunBytes].Data) {
		return nil
	}
	return p[place/RunBytes].Data[from : from+length : from+length]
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

// expansion is a list that is being made.
type expansion struct {
	sources Payload
	addRun  func([]byte)
	run     []byte
	// left is how many bytes are still to come, and place is where the last copy ended.
	left, place int
}

func (e *expansion) follow(steps []byte) (ok bool) {
	for len(steps) > 0 {
		first, n := binary.Uvarint(steps)
		if n <= 0 {
			return false
		}
		length, m := binary.Uvarint(steps[n:])
		if m <= 0 || length > RunBytes || first>>moveBits > uint64(len(steps)-n-m) {
			return false
		}
		own, move := steps[n+m:][:first>>moveBits], int(first%(1<<moveBits))
		steps, e.place = steps[n+m+len(own):], e.place+len(own)+move-maxDrift
		if move == jump {
			if e.place, steps = readPlace(steps); e.place < 0 {
				return false
			}
		}
		if !e.write(own) || length > 0 && !e.copy(int(length)) {
			return false
		}
	}
	return true
}

func (e *expansion) copy(length int) (ok bool) {
	data := e.sources.bytesAt(e.place, length)
	e.place += length
	return data != nil && e.write(data)
}

func (e *expansion) write(data []byte) (ok bool) {
	if len(data) > e.left {
		return false
	}
	for len(data) > 0 {
		n := min(len(data), RunBytes-len(e.run))
		e.run, e.left, data = append(e.run, data[:n]...), e.left-n, data[n:]
		if len(e.run) == RunBytes || e.left == 0 {
			e.addRun(e.run)
			e.run = e.run[:0]
		}
	}
	return true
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
		w.Pieces()
	}
}

// Pieces ends the piece that is being written, and returns them all.
func (w *StepWriter) Pieces() Payload {
	if w.open != nil {
		w.pieces, w.open = append(w.pieces, NewPiece(w.open)), nil
	}
	return w.pieces
}
