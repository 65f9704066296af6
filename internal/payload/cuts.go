package payload

import "encoding/binary"

// A cut takes one whole piece from a delta's sources. It is twice the piece's length, plus one if a place follows.
// With no place, it starts where the last ended. A cut of 0 takes the next of the delta's own pieces.

// cut gives out the pieces that follow the list, with which so many have been made.
func (d Delta) cut(made int, add func(Piece)) (ok bool) {
	rest, place, room := d.Rest[1:], 0, d.CutBytes
	for _, piece := range d.Cuts {
		for cuts := piece.Data; len(cuts) > 0; made++ {
			cut, n := binary.Uvarint(cuts)
			if n <= 0 || cut/2 > uint64(room) || cut == 0 && len(rest) == 0 || made >= MaxPieces {
				return false
			}
			if cuts = cuts[n:]; cut == 0 {
				add(rest[0])
				rest = rest[1:]
				continue
			}
			if cut%2 == 1 {
				place, cuts = readPlace(cuts)
			}
			data := d.Sources.bytesAt(place, int(cut/2))
			if len(data) == 0 {
				return false
			}
			add(NewPiece(data))
			place, room = place+len(data), room-len(data)
		}
	}
	for _, piece := range rest {
		add(piece)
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
