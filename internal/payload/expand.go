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

// follow makes the list in run. Each time that is full it calls filled, which returns room for so many more bytes.
func (d Delta) follow(run []byte, filled func(run []byte, next int) []byte) (ok bool) {
	e := expansion{sources: d.Sources, run: run, filled: filled, left: d.ListBytes}
	for _, steps := range d.Steps {
		if !e.follow(steps.Data) {
			return false
		}
	}
	return e.left == 0
}

// expansion is a list that is being made.
type expansion struct {
	sources Payload
	run     []byte
	filled  func(run []byte, next int) []byte
	// at is how much of the run is made, left is how much of the list was not as the run began, and place is where the last copy ended.
	at, left, place int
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
		source := e.sources.from(e.place)
		if room := e.run[e.at:]; len(own) <= shortOwn && length <= shortCopy && len(room) > shortOwn+shortCopy && len(steps) >= shortOwn && len(source) >= shortCopy {
			*(*[shortOwn]byte)(room) = [shortOwn]byte(own[:shortOwn])
			copyShort((*[shortCopy]byte)(room[len(own):]), (*[shortCopy]byte)(source))
			e.at += len(own) + int(length)
		} else if int(length) > len(source) || !e.write(own) || !e.write(source[:length]) {
			return false
		}
		e.place += int(length)
	}
	return true
}

// Most steps have no more than shortOwn bytes, and copy no more than shortCopy. Moving just that much needs no branch on the size.
const shortOwn, shortCopy = 16, 96

func copyShort(to, from *[shortCopy]byte) {
	moved := *from // or the compiler would allow for an overlap, with a call
	*to = moved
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
