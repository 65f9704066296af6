package courier

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// What the table charges itself for a piece's record, for each builder that may name it, and for each payload that has it.
const (
	recordBytes  = 256
	builderBytes = 56
	pointerBytes = 8
)

const maxPinned = 4

// manyKeys is more than a chunk usually has, and fewer than a payload.
const manyKeys = 256

// Key is enough of a piece's name to find it. A payload's root still checks the whole names.
type Key [16]byte

// KeyOf shortens a name.
func KeyOf(name auction.Hash) Key { return Key(name[:]) }

func keysOf(p payload.Payload) []Key {
	keys := make([]Key, len(p))
	for i := range p {
		keys[i] = KeyOf(p[i].Alias())
	}
	return keys
}

// slotKey scopes sharing: nothing carries over between slots.
type slotKey struct {
	slot auction.Slot
	key  Key
}

// record is all that a relay knows of one piece. Its Data is nil while the piece is only elsewhere.
type record struct {
	payload.Piece
	key slotKey
	// used is the generation in which it last was.
	used *generation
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
	// broughtBy is the first bid that had it, if that came from a peer.
	broughtBy *auction.Bid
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

// noteAt adds relays to records' lists. Neighbours mostly have the same, and then go on sharing one.
func noteAt(relays []roster.RelayID, urgency transport.Urgency, records ...*record) {
	var before, after []roster.RelayID
	for _, r := range records {
		list := &r.at
		if urgency == transport.Background {
			list = &r.eventuallyAt
		}
		if len(*list) == 0 {
			*list = relays
		} else if !r.isAt(relays, urgency) {
			if !slices.Equal(*list, before) {
				before, after = *list, slices.Concat(*list, relays)
				slices.Sort(after)
				after = slices.Compact(after)
			}
			*list = after
		}
	}
}

func (r *record) bytes() int { return recordBytes + len(r.Data) + len(r.builders)*builderBytes }

type whole struct {
	bid    *auction.Bid
	pieces []*record
	// added is the generation that it is charged to.
	added *generation
}

func (w whole) bytes() int { return recordBytes + len(w.bid.Header) + len(w.pieces)*pointerBytes }

// Table is the one place where a relay keeps pieces and payloads in memory. When it is full,
// it drops those that have gone unused for longest.
type Table struct {
	limit, bytes int
	records      index
	payloads     map[auction.Ref]whole
	// latest is what the last long findAll found, until a record leaves the index.
	// One payload is looked up several times on its way, and the index is mostly cache misses.
	latest []*record
	// public lists the records that are so.
	public []*record
	// generations are oldest first. young is the last, and aged is the one that the latest Age began.
	generations []*generation
	young, aged *generation
	watches     watches
	// pinned are the payloads of the latest signed blocks, newest last. They stay whatever else is dropped.
	pinned []whole
}

// NewTable returns a table of about so many bytes at most. It copies no piece, so none may be part of a larger buffer.
func NewTable(limit int) *Table {
	t := &Table{limit: limit, payloads: map[auction.Ref]whole{}, watches: watches{}}
	t.Age()
	return t
}

// find returns a piece's record, or nil.
func (t *Table) find(slot auction.Slot, key Key) *record {
	name := slotKey{slot, key}
	return t.use(t.records.Get(name.place()).ifFor(name))
}

// findAll is find for many keys. It takes each step for all of them in turn, so that their cache misses overlap.
func (t *Table) findAll(slot auction.Slot, keys []Key) []*record {
	found, unknown := make([]*record, len(keys)), []int(nil)
	if len(keys) == len(t.latest) {
		for i, r := range t.latest {
			found[i] = r.ifFor(slotKey{slot, keys[i]})
		}
	}
	for i, r := range found {
		if t.use(r) == nil {
			unknown = append(slices.Grow(unknown, len(keys)-i), i)
		}
	}
	places := make([]uint64, len(unknown))
	for n, i := range unknown {
		places[n] = slotKey{slot, keys[i]}.place()
	}
	t.records.Prefetch(places)
	for n, i := range unknown {
		found[i] = t.records.Get(places[n])
	}
	for _, i := range unknown {
		found[i] = t.use(found[i].ifFor(slotKey{slot, keys[i]}))
	}
	if len(keys) >= manyKeys {
		t.latest = found
	}
	return found
}

func (t *Table) use(r *record) *record {
	if r != nil {
		r.used = t.young
	}
	return r
}

// named returns the record of the piece that answers to a name, or nil unless its bytes are here.
func (t *Table) named(slot auction.Slot, name auction.Hash) *record {
	return t.find(slot, KeyOf(name)).ifNamed(name)
}

func (r *record) ifNamed(name auction.Hash) *record {
	if r.here() && r.AnswersTo(name) {
		return r
	}
	return nil
}

func (t *Table) ensure(slot auction.Slot, key Key) *record {
	r := t.find(slot, key)
	if r == nil {
		r = t.insert(slotKey{slot, key})
	}
	return r
}

func (t *Table) insert(key slotKey) *record {
	r, place := &record{key: key, used: t.young}, key.place()
	if t.records.Get(place) != nil {
		t.latest = nil
	}
	t.records.Set(place, r)
	t.young.records = append(t.young.records, r)
	t.charge(r.bytes())
	return r
}

func (t *Table) keepAll(slot auction.Slot, pieces payload.Payload) []*record {
	records := t.findAll(slot, keysOf(pieces))
	for i := range pieces {
		records[i] = t.keepUnless(records[i], slot, &pieces[i])
	}
	return records
}

// keepUnless is keep, for a caller that has looked for the piece's record.
func (t *Table) keepUnless(found *record, slot auction.Slot, piece *payload.Piece) *record {
	if found.here() && found.Name == piece.Name {
		return found
	}
	return t.keep(slot, *piece)
}

func (t *Table) keep(slot auction.Slot, piece payload.Piece) *record {
	r := t.ensure(slot, KeyOf(piece.Alias()))
	if r.here() && r.Name != piece.Name {
		r = t.insert(r.key) // another piece with this key
	}
	if !r.here() {
		r.Piece = piece
		t.charge(len(piece.Data))
		t.watches.came(r.key)
	}
	return r
}

// Add keeps a payload that its caller vouches for, and returns how much of it was in no bid that has been sent or received.
// A bid that goes no further counts for nothing, or its builder could use it to have the next one stored for free.
func (t *Table) Add(bid *auction.Bid, p payload.Payload) (newBytes int) {
	return t.add(bid, t.keepAll(bid.Key.Slot, p), false)
}

func (t *Table) add(bid *auction.Bid, pieces []*record, received bool) (newBytes int) {
	defer t.trim()
	kept := whole{bid, pieces, t.young}
	for _, r := range pieces {
		if !r.counted {
			r.counted, newBytes = received, newBytes+len(r.Data)
			if received {
				r.broughtBy = bid
			}
		}
	}
	if earlier, found := t.payloads[bid.Ref()]; found {
		t.bytes -= earlier.bytes()
	}
	t.payloads[bid.Ref()], t.young.payloads = kept, append(t.young.payloads, bid.Ref())
	t.charge(kept.bytes())
	return newBytes
}

func (t *Table) whole(ref auction.Ref) whole {
	found := t.payloads[ref]
	if at := slices.IndexFunc(t.pinned, func(w whole) bool { return w.bid.Ref() == ref }); found.bid == nil && at >= 0 {
		return t.pinned[at]
	}
	return found
}

// Payload returns a bid and its payload, whose bytes must not be modified, or nils.
func (t *Table) Payload(ref auction.Ref) (*auction.Bid, payload.Payload) {
	found := t.whole(ref)
	if found.bid == nil {
		return nil, nil
	}
	return found.bid, appendPieces(payload.Payload{}, found.pieces)
}

func appendPieces(p payload.Payload, records []*record) payload.Payload {
	p = slices.Grow(p, len(records))
	for _, r := range records {
		p = append(p, r.Piece)
	}
	return p
}

// Pin keeps a payload that is here until several others have been pinned.
func (t *Table) Pin(ref auction.Ref) {
	if found := t.whole(ref); found.bid != nil {
		t.pinned = append(slices.DeleteFunc(t.pinned, func(w whole) bool { return w.bid.Ref() == ref }), found)
		t.pinned = slices.Delete(t.pinned, 0, max(len(t.pinned)-maxPinned, 0))
	}
}

// Placed notes that relays have some pieces, or soon will, so that they are new to no bid.
func (t *Table) Placed(slot auction.Slot, relays []roster.RelayID, names ...auction.Hash) {
	defer t.trim()
	for _, name := range names {
		r := t.ensure(slot, KeyOf(name))
		noteAt(relays, transport.Normal, r)
		r.counted = true
	}
}

// Restarted forgets what a peer was believed to have, which saves it from having to ask.
func (t *Table) Restarted(peer roster.RelayID) {
	for r := range t.records.Values() {
		r.at, r.eventuallyAt = without(r.at, peer), without(r.eventuallyAt, peer)
	}
}

// Missed forgets that a peer was being sent the pieces that were new in a bid, as their sender has been lost.
func (t *Table) Missed(peer roster.RelayID, ref auction.Ref) {
	for _, r := range t.whole(ref).pieces {
		if r.broughtBy != nil && r.broughtBy.Ref() == ref {
			r.at = without(r.at, peer)
		}
	}
}

func without(relays []roster.RelayID, peer roster.RelayID) []roster.RelayID {
	if at := slices.Index(relays, peer); at >= 0 {
		return slices.Concat(relays[:at], relays[at+1:])
	}
	return relays
}
