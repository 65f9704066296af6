package payload

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Made is what a delta's steps and cuts make. That needs none of its rest, which may still be arriving.
type Made struct {
	runs Payload
	// cut has an empty piece for each that the rest gives.
	cut Payload
}

// Make follows the steps, and then the cuts. It tells of each piece as soon as it has it.
func (d Delta) Make(run, cut func(Piece)) (made Made, ok bool) {
	made.runs, made.cut = make(Payload, 0, d.listPieces()), make(Payload, 0, min(d.Cuts.Size()/2, MaxPieces))
	return made, d.follow(make([]byte, min(d.ListBytes, RunBytes)), func(data []byte, next int) []byte {
		made.runs = append(made.runs, NewPiece(data))
		run(made.runs[len(made.runs)-1])
		return make([]byte, next)
	}) && d.cut(func(data []byte) {
		var piece Piece
		if data != nil {
			piece = NewPiece(data)
			cut(piece)
		}
		made.cut = append(made.cut, piece)
	})
}

// Join returns the payload that a delta stands for, given its rest.
func (m Made) Join(rest Payload) (Payload, error) {
	whole := make(Payload, 0, len(m.runs)+len(m.cut)+len(rest))
	whole, rest = append(append(whole, rest[0]), m.runs...), rest[1:]
	for _, piece := range m.cut {
		if piece.Data == nil {
			if len(rest) == 0 {
				return nil, ErrBadDelta
			}
			piece, rest = rest[0], rest[1:]
		}
		whole = append(whole, piece)
	}
	return slices.Clip(append(whole, rest...)), nil
}

// Expand returns the payload that a delta stands for, and any other as it is.
func (p Payload) Expand() (Payload, error) {
	if !p.IsDelta() {
		return p, nil
	}
	if d, ok := p.Delta(); ok {
		if made, ok := d.Make(func(Piece) {}, func(Piece) {}); ok {
			return made.Join(d.Rest)
		}
	}
	return nil, ErrBadDelta
}

var spareRuns = sync.Pool{New: func() any { return new([RunBytes]byte) }}

// deltaRoot keeps nothing that it makes. A malformed delta has the root of its own pieces, which is no valid bid's.
func (p Payload) deltaRoot() auction.Hash {
	d, ok := p.Delta()
	if !ok {
		return p.RootOfNames()
	}
	room, _ := spareRuns.Get().(*[RunBytes]byte)
	defer spareRuns.Put(room)
	names, rest, enough := newRootHasher(), d.Rest[1:], true
	names.add(d.Rest[0].Name)
	ok = d.follow(room[:min(d.ListBytes, RunBytes)], func(run []byte, next int) []byte {
		names.add(sha256.Sum256(run))
		return room[:next]
	}) && d.cut(func(data []byte) {
		if data != nil {
			names.add(sha256.Sum256(data))
		} else if enough = len(rest) > 0; enough {
			names.add(rest[0].Name)
			rest = rest[1:]
		}
	})
	if !ok || !enough {
		return p.RootOfNames()
	}
	for i := range rest {
		names.add(rest[i].Name)
	}
	return names.root()
}

// listPieces counts the frame too.
func (d Delta) listPieces() int { return 1 + (d.ListBytes+RunBytes-1)/RunBytes }

const (
	// stepsAtOnce is how many steps are read before any is taken. Their sources are cold, and the waits for memory then overlap.
	stepsAtOnce = 64
	// Most steps have no more than shortOwn bytes, and copy no more than shortCopy. Moving just that much needs no branch on the size.
	shortOwn, shortCopy = 16, 64
)

// step has the bytes from the start of each of its two parts on, and their sizes.
type step struct {
	own, source      []byte
	ownBytes, copied int
}

// follow makes the list in run. Each time that is full it calls filled, which returns room for so many more bytes.
func (d Delta) follow(run []byte, filled func(run []byte, next int) []byte) (ok bool) {
	list, from := expansion{run: run, left: d.ListBytes, filled: filled}, stepReader{sources: d.Sources}
	var room [stepsAtOnce]step
	for _, piece := range d.Steps {
		for from.steps = piece.Data; len(from.steps) > 0; {
			steps, ok := from.read(room[:])
			if warm(steps); !ok || !list.take(steps) {
				return false
			}
		}
	}
	return list.left == 0
}

// stepReader has the place where the last copy ended.
type stepReader struct {
	sources Payload
	steps   []byte
	place   int
}

func (r *stepReader) read(room []step) (read []step, ok bool) {
	steps, place, count := r.steps, r.place, 0
	for ; count < len(room) && len(steps) > 0; count++ {
		var first, length uint64
		if len(steps) >= 2 && steps[0]|steps[1] < 0x80 {
			first, length, steps = uint64(steps[0]), uint64(steps[1]), steps[2:]
		} else if first, length, steps = readPair(steps); length > RunBytes {
			return nil, false
		}
		if first>>moveBits > uint64(len(steps)) {
			return nil, false
		}
		s, move := &room[count], int(first%(1<<moveBits))
		s.own, s.ownBytes, s.source, s.copied = steps, int(first>>moveBits), nil, int(length)
		steps, place = steps[s.ownBytes:], place+s.ownBytes+move-maxDrift
		if move == jump {
			if place, steps = readPlace(steps); place < 0 {
				return nil, false
			}
		}
		if s.source = r.sources.from(place); len(s.source) < s.copied {
			return nil, false
		}
		place += s.copied
	}
	r.steps, r.place = steps, place
	return room[:count], true
}

// readPair reads two varints. If it cannot, the second is too large for any step.
func readPair(b []byte) (first, second uint64, rest []byte) {
	if first, n := binary.Uvarint(b); n > 0 {
		if second, m := binary.Uvarint(b[n:]); m > 0 {
			return first, second, b[n+m:]
		}
	}
	return 0, RunBytes + 1, nil
}

// warm reads the start of each copy. It is not inlined, so that the reads are made.
//
//go:noinline
func warm(steps []step) (sum byte) {
	for i := range steps {
		if source := steps[i].source; len(source) >= shortCopy {
			sum += source[0] + source[shortCopy-1]
		}
	}
	return sum
}

// expansion is a list that is being made.
type expansion struct {
	run    []byte
	filled func(run []byte, next int) []byte
	// at is how much of the run is made, and left is how much of the list was not as the run began.
	at, left int
}

func (e *expansion) take(steps []step) (ok bool) {
	for i := range steps {
		s, room := &steps[i], e.run[e.at:]
		if s.ownBytes <= shortOwn && s.copied <= shortCopy && len(room) > shortOwn+shortCopy && len(s.own) >= shortOwn && len(s.source) >= shortCopy {
			*(*[shortOwn]byte)(room) = [shortOwn]byte(s.own)
			*(*[shortCopy]byte)(room[s.ownBytes:]) = [shortCopy]byte(s.source)
			e.at += s.ownBytes + s.copied
		} else if !e.write(s.own[:s.ownBytes]) || !e.write(s.source[:s.copied]) {
			return false
		}
	}
	return true
}

func (e *expansion) write(data []byte) (ok bool) {
	for len(data) > 0 && len(e.run) > 0 {
		n := copy(e.run[e.at:], data)
		if data, e.at = data[n:], e.at+n; e.at == len(e.run) {
			e.left -= e.at
			e.run, e.at = e.filled(e.run, min(e.left, RunBytes)), 0
		}
	}
	return len(data) == 0
}
