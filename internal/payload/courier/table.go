package courier

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// What the table charges itself for a piece's record, and for each mention of a piece or a builder.
const (
	recordBytes  = 256
	mentionBytes = 56
)

const maxPinned = 4

// Key is enough of a piece's name to find it. A payload's root still checks the whole names.
type Key [16]byte

// KeyOf shortens a name.
func KeyOf(name auction.Hash) Key { return Key(name[:]) }

// slotKey scopes sharing: nothing carries over between slots.
type slotKey struct {
	slot auction.Slot
	key  Key
}

// record is all that a relay knows of one piece. Its Data is nil while the piece is only elsewhere.
type record struct {
	payload.Piece
	// at are the relays that are believed to have it. Records share these lists, so they are never modified.
	at []roster.RelayID
	// eventuallyAt are those that it was sent in the background. It may be long in coming, so nothing more urgent counts on it.
	eventuallyAt []roster.RelayID
	// builders may leave it out of their uploads, and any listed builder may join them if it is public.
	builders []auction.PublicKey
	public   bool
	// ahead is set once this relay has agreed to send it before any bid, and counted once it has gone to holders as part of one.
	ahead, counted bool
	asked          *asking
}

// asking is the latest request for a piece.
type asking struct {
	of      roster.RelayID
	at      time.Duration
	urgency transport.Urgency
}

func (r *record) here() bool { return r != nil && r.Data != nil }

func (r *record) isAt(relays []roster.RelayID, urgency transport.Urgency) bool {
	return !slices.ContainsFunc(relays, func(id roster.RelayID) bool {
		return r == nil || !slices.Contains(r.at, id) && (urgency != transport.Background || !slices.Contains(r.eventuallyAt, id))
	})
}

func (r *record) noteAt(relays []roster.RelayID, urgency transport.Urgency) {
	list := &r.at
	if urgency == transport.Background {
		list = &r.eventuallyAt
	}
	if len(*list) == 0 {
		*list = relays
	} else if !r.isAt(relays, urgency) {
		*list = slices.Compact(slices.Sorted(slices.Values(slices.Concat(*list, relays))))
	}
}

func (r *record) bytes() int { return recordBytes + len(r.Data) + len(r.builders)*mentionBytes }

type whole struct {
	bid     *auction.Bid
	payload payload.Payload
}

type generation struct {
	records  map[slotKey]*record
	payloads map[auction.Ref]whole
	// public lists the records that became so in this generation.
	public []slotKey
	bytes  int
}

// Table is the one place where a relay keeps pieces and payloads in memory. Whatever is used moves to the
// young generation. When that has half the limit, or a slot ends, it becomes the old one, which is dropped.
type Table struct {
	limit      int
	young, old generation
	watches    watches
	// pinned are the payloads of the latest signed blocks, newest last. They stay whatever else is dropped.
	pinned []whole
}

// NewTable returns a table of about so many bytes at most. It copies no piece, so none may be part of a larger buffer.
func NewTable(limit int) *Table {
	t := &Table{limit: limit, watches: watches{}}
	t.Age()
	return t
}

// Age drops whatever has not been used since the last time.
func (t *Table) Age() {
	t.old, t.young = t.young, generation{records: map[slotKey]*record{}, payloads: map[auction.Ref]whole{}}
}

// trim follows each operation that adds to the table, so that none loses what it has just found.
func (t *Table) trim() {
	if t.young.bytes > t.limit/2 {
		t.Age()
	}
}

// Bytes returns how much the table holds.
func (t *Table) Bytes() int { return t.young.bytes + t.old.bytes }

// find returns a piece's record, or nil.
func (t *Table) find(slot auction.Slot, key Key) *record {
	name := slotKey{slot, key}
	if r := t.young.records[name]; r != nil {
		return r
	}
	r := t.old.records[name]
	if r != nil {
		delete(t.old.records, name)
		t.young.records[name], t.young.bytes, t.old.bytes = r, t.young.bytes+r.bytes(), t.old.bytes-r.bytes()
	}
	return r
}

// named returns the record of the piece that answers to a name, or nil unless its bytes are here.
func (t *Table) named(slot auction.Slot, name auction.Hash) *record {
	if r := t.find(slot, KeyOf(name)); r.here() && r.AnswersTo(name) {
		return r
	}
	return nil
}

func (t *Table) ensure(slot auction.Slot, key Key) *record {
	r := t.find(slot, key)
	if r == nil {
		r = &record{}
		t.young.records[slotKey{slot, key}], t.young.bytes = r, t.young.bytes+r.bytes()
	}
	return r
}

func (t *Table) keep(slot auction.Slot, piece payload.Piece) *record {
	r := t.ensure(slot, KeyOf(piece.Name))
	if r.here() && r.Name != piece.Name {
		*r = record{} // another piece with this key
	}
	if !r.here() {
		r.Piece, t.young.bytes = piece, t.young.bytes+len(piece.Data)
		t.watches.came(slotKey{slot, KeyOf(piece.Name)})
	}
	return r
}

// Add keeps a payload that its caller vouches for, and returns how much of it was in no bid that has been sent or received.
// A bid that goes no further counts for nothing, or its builder could use it to have the next one stored for free.
func (t *Table) Add(bid *auction.Bid, p payload.Payload) (newBytes int) { return t.add(bid, p, false) }

func (t *Table) add(bid *auction.Bid, p payload.Payload, received bool) (newBytes int) {
	defer t.trim()
	kept := make(payload.Payload, len(p))
	for i := range p {
		r := t.keep(bid.Key.Slot, p[i])
		if kept[i] = r.Piece; !r.counted {
			r.counted, newBytes = received, newBytes+len(r.Data)
		}
	}
	t.young.payloads[bid.Ref()] = whole{bid, kept}
	t.young.bytes += recordBytes + len(bid.Header) + len(p)*mentionBytes
	return newBytes
}

// Payload returns a bid and its payload, which must not be modified, or nils.
func (t *Table) Payload(ref auction.Ref) (*auction.Bid, payload.Payload) {
	found, young := t.young.payloads[ref]
	if !young {
		found = t.old.payloads[ref]
	}
	if at := slices.IndexFunc(t.pinned, func(w whole) bool { return w.bid.Ref() == ref }); found.bid == nil && at >= 0 {
		found = t.pinned[at]
	}
	return found.bid, found.payload
}

// Pin keeps a payload that is here until several others have been pinned.
func (t *Table) Pin(ref auction.Ref) {
	if bid, p := t.Payload(ref); bid != nil {
		t.pinned = append(slices.DeleteFunc(t.pinned, func(w whole) bool { return w.bid.Ref() == ref }), whole{bid, p})
		t.pinned = slices.Delete(t.pinned, 0, max(len(t.pinned)-maxPinned, 0))
	}
}

// Placed notes that relays have some pieces, or soon will, so that they are new to no bid.
func (t *Table) Placed(slot auction.Slot, relays []roster.RelayID, names ...auction.Hash) {
	defer t.trim()
	for _, name := range names {
		r := t.ensure(slot, KeyOf(name))
		r.noteAt(relays, transport.Normal)
		r.counted = true
	}
}

// Restarted forgets what a peer was believed to have, which saves it from having to ask.
func (t *Table) Restarted(peer roster.RelayID) {
	for _, g := range []*generation{&t.young, &t.old} {
		for _, r := range g.records {
			r.at, r.eventuallyAt = without(r.at, peer), without(r.eventuallyAt, peer)
		}
	}
}

func without(relays []roster.RelayID, peer roster.RelayID) []roster.RelayID {
	if at := slices.Index(relays, peer); at >= 0 {
		return slices.Concat(relays[:at], relays[at+1:])
	}
	return relays
}

// Complete keeps the pieces that a builder has uploaded, and fills in those that it has only named. It returns
// the positions of those that it could not. A builder may name only what is public or it has sent itself: anything
// else would let it borrow, or test for, another's transactions.
func (t *Table) Complete(slot auction.Slot, builder auction.PublicKey, pieces payload.Payload) (missing []int) {
	defer t.trim()
	for i, piece := range pieces {
		if piece.Data != nil {
			r := t.keep(slot, piece)
			t.allow(r, builder)
			pieces[i] = r.Piece
		} else if r := t.named(slot, piece.Name); r != nil && (r.public || slices.Contains(r.builders, builder)) {
			t.allow(r, builder)
			pieces[i] = r.Piece
		} else {
			missing = append(missing, i)
		}
	}
	return missing
}

func (t *Table) allow(r *record, builder auction.PublicKey) {
	if !slices.Contains(r.builders, builder) {
		r.builders, t.young.bytes = append(r.builders, builder), t.young.bytes+mentionBytes
	}
}

// Publish keeps a blob that a builder has sent ahead of its bids, and so has chosen to share.
func (t *Table) Publish(slot auction.Slot, blob payload.Piece) {
	t.keep(slot, blob)
	t.Share(slot, blob.Name)
}

// Share makes a blob public, whether it is here already or comes later.
func (t *Table) Share(slot auction.Slot, name auction.Hash) {
	defer t.trim()
	if r := t.ensure(slot, KeyOf(name)); !r.public {
		r.public, t.young.public, t.young.bytes = true, append(t.young.public, slotKey{slot, KeyOf(name)}), t.young.bytes+mentionBytes
	}
}

// Lendable returns the public blobs that are here, and that a builder has not yet named.
func (t *Table) Lendable(slot auction.Slot, builder auction.PublicKey) (names []auction.Hash) {
	for _, blob := range slices.Concat(t.old.public, t.young.public) {
		if blob.slot != slot {
			continue
		}
		if r := t.find(slot, blob.key); r.here() && r.public && !slices.Contains(r.builders, builder) {
			names = append(names, r.Name)
		}
	}
	return names
}

// Pieces returns those of some pieces that are here.
func (t *Table) Pieces(slot auction.Slot, names []auction.Hash) (pieces []payload.Piece) {
	for _, name := range names {
		if r := t.named(slot, name); r != nil {
			pieces = append(pieces, r.Piece)
		}
	}
	return pieces
}

// Lend counts a public blob as sent by a builder, and reports whether there is one.
func (t *Table) Lend(slot auction.Slot, builder auction.PublicKey, name auction.Hash) bool {
	r := t.named(slot, name)
	if r == nil || !r.public {
		return false
	}
	t.allow(r, builder)
	return true
}
