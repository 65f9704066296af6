package payload

import "encoding/binary"

// A cut takes one whole piece from a delta's sources. It is twice the piece's length, plus one if a place follows.
// With no place, it starts where the last ended. A cut of 0 takes the next of the delta's own pieces.

// cut gives out what each cut takes, which is nil for one of 0.
func (d Delta) cut(add func(data []byte)) (ok bool) {
	place, room, made := 0, d.CutBytes, d.listPieces()
	for _, piece := range d.Cuts {
		for cuts := piece.Data; len(cuts) > 0; made++ {
			cut, n := binary.Uvarint(cuts)
			if n <= 0 || cut/2 > uint64(room) || made >= MaxPieces {
				return false
			}
			if cuts = cuts[n:]; cut == 0 {
				add(nil)
				continue
			}
			if cut%2 == 1 {
				place, cuts = readPlace(cuts)
			}
			source, size := d.Sources.from(place), int(cut/2)
			if size == 0 || size > len(source) {
				return false
			}
			add(source[:size:size])
			place, room = place+size, room-size
		}
	}
	return room == 0
}

// CutWriter writes a delta's cuts. The zero value is ready.
type CutWriter struct {
	// Bytes is the size of all the pieces cut so far.
	Bytes int
	cuts  []byte
	place int
}

// Add takes the next piece from a place in the sources.
func (w *CutWriter) Add(place, length int) {
	if place == w.place {
		w.cuts = binary.AppendUvarint(w.cuts, uint64(2*length))
	} else {
		w.cuts = appendPlace(binary.AppendUvarint(w.cuts, uint64(2*length+1)), place)
	}
	w.place, w.Bytes = place+length, w.Bytes+length
}

// Pass takes the next piece from the delta's rest.
func (w *CutWriter) Pass() { w.cuts = append(w.cuts, 0) }

// Pieces returns the cuts.
func (w *CutWriter) Pieces() Payload { return Payload{NewPiece(w.cuts)} }
