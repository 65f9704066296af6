package transfer

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

var errMalformed = errors.New("malformed courier message")

// message is the CBOR head of everything that a courier sends. One field is
// set. The bytes of any pieces follow the head, unframed.
type message struct {
	Shipment *shipment `cbor:"1,keyasint,omitempty"`
	Want     *want     `cbor:"2,keyasint,omitempty"`
	Supply   *supply   `cbor:"3,keyasint,omitempty"`
	Bundle   *bundle   `cbor:"4,keyasint,omitempty"`
}

// shipment describes a whole payload, and carries the pieces that the receiver is thought to lack.
type shipment struct {
	_       struct{} `cbor:",toarray"`
	Bid     *auction.Bid
	Note    []byte
	Urgency transport.Urgency
	// Base is a bid of the same slot that the receiver is thought to have.
	Base     *auction.Ref
	Manifest []byte
}

// want asks for pieces by their positions, as their names may not be known.
type want struct {
	_         struct{} `cbor:",toarray"`
	Ref       auction.Ref
	Urgency   transport.Urgency
	Positions positions
}

// supply answers a want.
type supply struct {
	_   struct{} `cbor:",toarray"`
	Ref auction.Ref
	// Positions are those of the pieces that Manifest carries.
	Positions positions
	Manifest  []byte
}

// bundle carries pieces ahead of the shipments that will name them.
type bundle struct {
	_    struct{} `cbor:",toarray"`
	Slot auction.Slot
	// Route has the receiver's group first. Last is set if that has been served.
	Route Route
	Last  bool
	// Common is set for one piece that goes to every voter.
	Common   bool
	Manifest []byte
}

func (b *bundle) wellFormed() bool {
	return len(b.Route) > 0 && !slices.ContainsFunc(b.Route, func(group []roster.RelayID) bool { return len(group) == 0 })
}

func (m message) encode() []byte {
	head, err := cbor.Marshal(m)
	if err != nil {
		panic(err) // every field is plain data
	}
	return head
}

func decode(msg []byte) (m message, data []byte, err error) {
	data, err = cbor.UnmarshalFirst(msg, &m)
	switch {
	case err != nil:
	case m.Shipment != nil && (m.Shipment.Bid == nil || m.Shipment.Urgency > transport.Background):
		err = errMalformed
	case m.Want != nil && m.Want.Urgency > transport.Background:
		err = errMalformed
	case m.Bundle != nil && !m.Bundle.wellFormed():
		err = errMalformed
	}
	return m, data, err
}

// positions is a set of places in a payload, as a bitmap.
type positions []byte

func (p *positions) add(i int) {
	for len(*p) <= i/8 {
		*p = append(*p, 0)
	}
	(*p)[i/8] |= 1 << (i % 8)
}

// below yields the positions under limit, in order.
func (p positions) below(limit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range min(limit, 8*len(p)) {
			if p[i/8]&(1<<(i%8)) != 0 && !yield(i) {
				return
			}
		}
	}
}

// source says where the piece for a position comes from.
type source uint8

const (
	unknown  source = iota
	carried         // in the message
	named           // in the receiver's cache, by name
	fromBase        // at a position of the base
)

// manifestWriter writes a list of steps. Each starts with a varint that has a
// source in its low two bits, and above them the size of a carried piece or
// the length of a run from the base. A name or the run's start follows.
type manifestWriter struct {
	steps            []byte
	data             [][]byte
	runStart, runLen int
	usesBase         bool
}

func (w *manifestWriter) step(from source, number int) {
	w.endRun()
	w.steps = binary.AppendUvarint(w.steps, uint64(number)<<2|uint64(from))
}

func (w *manifestWriter) carry(data []byte) {
	w.step(carried, len(data))
	w.data = append(w.data, data)
}

func (w *manifestWriter) name(name auction.Hash) {
	w.step(named, 0)
	w.steps = append(w.steps, name[:]...)
}

func (w *manifestWriter) copyBase(position int) {
	if position != w.runStart+w.runLen {
		w.endRun()
		w.runStart = position
	}
	w.runLen++
	w.usesBase = true
}

func (w *manifestWriter) endRun() {
	if w.runLen > 0 {
		w.steps = binary.AppendUvarint(w.steps, uint64(w.runLen)<<2|uint64(fromBase))
		w.steps = binary.AppendUvarint(w.steps, uint64(w.runStart))
		w.runLen = 0
	}
}

func (w *manifestWriter) manifest() []byte {
	w.endRun()
	return w.steps
}

// parts returns a message's head followed by the carried pieces.
func (w *manifestWriter) parts(m message) [][]byte { return append([][]byte{m.encode()}, w.data...) }

// hint is what a manifest says of one position.
type hint struct {
	source source
	name   auction.Hash // if carried or named
	inBase int32        // if fromBase
}

// item is a hint, with the piece's bytes if it was carried.
type item struct {
	hint
	data []byte
}

func (i item) piece() payload.Piece { return payload.Piece{Name: i.name, Data: i.data} }

// parseManifest expands a manifest to one item a position, and hashes the carried pieces.
func parseManifest(steps, data []byte) (items []item, err error) {
	items = make([]item, 0, min(len(steps)/2, payload.MaxPieces))
	for len(steps) > 0 {
		step, n := binary.Uvarint(steps)
		if n <= 0 {
			return nil, errMalformed
		}
		steps = steps[n:]
		switch from, number := source(step&3), step>>2; {
		case from == carried && number <= uint64(len(data)):
			p := payload.NewPiece(data[:number])
			items, data = append(items, item{hint{source: carried, name: p.Name}, p.Data}), data[number:]
		case from == named && len(steps) >= len(auction.Hash{}):
			name := auction.Hash(steps)
			items, steps = append(items, item{hint: hint{source: named, name: name}}), steps[len(name):]
		case from == fromBase && number <= payload.MaxPieces:
			start, n := binary.Uvarint(steps)
			if n <= 0 || start > payload.MaxPieces {
				return nil, errMalformed
			}
			for i := range number {
				items = append(items, item{hint: hint{source: fromBase, inBase: int32(start + i)}})
			}
			steps = steps[n:]
		default:
			return nil, errMalformed
		}
		if len(items) > payload.MaxPieces {
			return nil, errMalformed
		}
	}
	if len(data) > 0 {
		return nil, errMalformed
	}
	return items, nil
}
