package courier

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// ChunkBytes takes a millisecond at 500 Mbit/s, which is what each hop then adds.
	ChunkBytes = 64 << 10
	// smallChunk is the size below which pieces may as well wait for the manifest, and take its shorter way.
	smallChunk = ChunkBytes / 4
	// A region sends one blob ahead in each aheadGap, and may be early by so many full blocks' worth.
	aheadGap, aheadBlocks = 50 * time.Millisecond, 2
)

// Forward sends a placement the pieces that it lacks, ahead of the Send that will complete their
// payload. It leaves a small remainder to that, and returns the bytes that left.
func (c *Courier) Forward(slot auction.Slot, to placement.Placement, pieces payload.Payload) (bytes int) {
	bytes, _ = c.ForwardWithin(math.MaxInt, slot, to, pieces)
	return bytes
}

// ForwardWithin is Forward, but keeps all back if the placement lacks more than so many bytes.
func (c *Courier) ForwardWithin(room int, slot auction.Slot, to placement.Placement, pieces payload.Payload) (left, kept int) {
	defer c.trim()
	head := Message{Slot: slot, Urgency: transport.Normal}
	lacking := c.lacking(head, to.Without(c.self).Relays(), pieces)
	if lacking.Size() > room {
		return 0, lacking.Size()
	}
	return lacking.Size() - c.stripe(head, to, lacking, smallChunk).Size(), 0
}

// ForwardThrough is Forward for one piece, which a chosen relay of the first region gets first and passes on.
func (c *Courier) ForwardThrough(slot auction.Slot, first roster.RelayID, to placement.Placement, piece payload.Piece) (bytes int) {
	defer c.trim()
	head, route := Message{Slot: slot, Urgency: transport.Normal}, c.nextStripe(to).Through(first)
	lacking := c.lacking(head, route.Without(c.self).Relays(), payload.Payload{piece})
	c.forward(head, Chunk{Reaches: c.with(route), Pieces: lacking}, route.From(c.self))
	return lacking.Size()
}

// TakeAhead reports whether this relay, as one of so many voters, will work on a blob that no bid has yet.
// Most such blobs of a busy auction never win, so the rest go only with a bid that does.
func (c *Courier) TakeAhead(now time.Duration, slot auction.Slot, name auction.Hash, voters, blobsInBlock int) (taken, first bool) {
	defer c.trim()
	r := c.ensure(slot, KeyOf(name))
	if first = !r.ahead && c.aheadUntil < now+aheadBlocks*time.Duration(blobsInBlock)*aheadGap; first {
		r.ahead, c.aheadUntil = true, max(c.aheadUntil, now)+aheadGap*time.Duration(voters)
	}
	return r.ahead, first
}

// Send sends a payload from memory or disk, and a note, to relays which may include this one. Each hears of
// it by Arrived. Unless the payload cannot be found, sent is told how many of its bytes left.
func (c *Courier) Send(to placement.Placement, ref auction.Ref, note []byte, urgency transport.Urgency, sent func(bytes int)) {
	bid, p := c.Payload(ref)
	if bid == nil {
		c.outside.Load(ref, urgency, func(c *Courier) { c.Send(to, ref, note, urgency, sent) })
		return
	}
	defer c.trim()
	c.Counts.Sent++
	head, others := Message{Slot: ref.Slot, Urgency: urgency}, to.Without(c.self)
	relays := others.Relays()
	p = c.cheaperForm(head, relays, p)
	manifest := &Manifest{Origin: c.self, Bid: *bid, Note: note, Pieces: keysOf(p)}
	if p.IsDelta() {
		manifest.Delta = new(p.RootOfNames())
	}
	var lacking payload.Payload
	for i, r := range c.findAll(ref.Slot, manifest.Pieces) {
		if r == nil {
			r = c.ensure(ref.Slot, manifest.Pieces[i])
		}
		if r.counted = true; !r.isAt(relays, urgency) {
			lacking = append(lacking, p[i])
		}
	}
	last := Chunk{Reaches: c.with(to), Manifest: manifest, Pieces: c.stripe(head, to, lacking, ChunkBytes)}
	if last.Pieces.Size() < smallChunk {
		// It is the last to leave, so saving it a hop is worth a copy for each region.
		c.forward(head, last, c.nextStripe(others).Groups())
	} else {
		c.forward(head, last, c.nextStripe(to).From(c.self))
	}
	if to.GroupOf(c.self) != nil {
		c.announce(manifest, 0)
	}
	sent(lacking.Size())
}

// cheaperForm expands a delta for a lone relay that lacks too many of its sources, such as one that has a signed block
// to answer. A placement gets the sources, since it will be sent the builder's next bids too.
func (c *Courier) cheaperForm(head Message, to []roster.RelayID, p payload.Payload) payload.Payload {
	d, ok := p.Delta()
	if !ok || len(to) != 1 || c.lacking(head, to, slices.Concat(d.Steps, d.Sources)).Size() <= d.Made() {
		return p
	}
	if expanded, err := p.Expand(); err == nil {
		return expanded
	}
	return p
}

// stripe sends pieces in chunks, each by another way. It returns the last few if they come to less than least.
func (c *Courier) stripe(head Message, to placement.Placement, pieces payload.Payload, least int) (rest payload.Payload) {
	for len(pieces) > 0 {
		chunk := firstChunk(pieces)
		if chunk.Size() < least {
			break
		}
		c.forward(head, Chunk{Reaches: c.with(to), Pieces: chunk}, c.routeOf(head.Slot, to, chunk).From(c.self))
		pieces = pieces[len(chunk):]
	}
	return pieces
}

func firstChunk(pieces payload.Payload) payload.Payload {
	bytes := 0
	for i := range pieces {
		if bytes += len(pieces[i].Data); bytes >= ChunkBytes {
			return pieces[:i+1]
		}
	}
	return pieces
}

func (c *Courier) with(others placement.Placement) []roster.RelayID {
	return append(others.Without(c.self).Relays(), c.self)
}

// forward keeps a chunk's pieces, and sends each branch those that any of its relays lacks.
func (c *Courier) forward(head Message, chunk Chunk, branches []placement.Placement) {
	for _, copied := range c.copies(head, chunk, branches) {
		c.transmit(copied)
	}
}

// copies is forward, but leaves the sending to its caller.
func (c *Courier) copies(head Message, chunk Chunk, branches []placement.Placement) (copies []*Message) {
	records := c.keepAll(head.Slot, chunk.Pieces)
	for _, branch := range branches {
		relays, lacking := branch.Relays(), make(payload.Payload, 0, len(records))
		for _, r := range records {
			if !r.isAt(relays, head.Urgency) {
				lacking = append(lacking, r.Piece)
			}
		}
		if len(lacking) > 0 || chunk.Manifest != nil {
			m := head
			m.Chunk = &Chunk{Route: branch, Reaches: chunk.Reaches, Manifest: chunk.Manifest, Pieces: lacking}
			copies = append(copies, &m)
		}
	}
	noteAt(chunk.Reaches, head.Urgency, records...)
	return copies
}

// lacking returns the pieces that are not believed to be at every one of some relays.
func (c *Courier) lacking(head Message, relays []roster.RelayID, pieces payload.Payload) (lacking payload.Payload) {
	for i, r := range c.findAll(head.Slot, keysOf(pieces)) {
		if !r.isAt(relays, head.Urgency) {
			lacking = append(lacking, pieces[i])
		}
	}
	return lacking
}
