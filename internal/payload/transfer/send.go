package transfer

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// largePiece is the size from which a piece is always named, so that losing
// the base does not cost it again.
const largePiece = 16 << 10

// Ship sends a payload and a note to a peer, whose Arrived is then called. It
// never blocks, and is best effort. The caller must not change the note afterwards.
func (c *Courier) Ship(to roster.RelayID, ref auction.Ref, note []byte, urgency transport.Urgency) {
	c.sendFrom(ref, to, urgency, func(e *entry, near bool) [][]byte {
		c.shipped.Add(1)
		return c.cache.describe(e, e.slot.peer(to), near, &shipment{Bid: e.bid, Note: note, Urgency: urgency})
	})
}

func (c *Courier) answer(to roster.RelayID, w *want) {
	c.sendFrom(w.Ref, to, w.Urgency, func(e *entry, _ bool) [][]byte {
		var writer manifestWriter
		for i := range w.Positions.below(len(e.pieces)) {
			writer.carry(e.pieces[i].Data)
		}
		return writer.parts(message{Supply: &supply{Ref: w.Ref, Positions: w.Positions, Manifest: writer.manifest()}})
	})
}

// sendFrom sends a message composed from a payload. One that is only on disk
// is read in a queue of its own, so that it delays no other.
func (c *Courier) sendFrom(ref auction.Ref, to roster.RelayID, urgency transport.Urgency, compose func(e *entry, near bool) [][]byte) {
	send := func(find func() *entry) bool {
		near := c.isNear(to)
		c.mu.Lock()
		e := find()
		if e == nil {
			c.mu.Unlock()
			return false
		}
		parts := compose(e, near)
		c.mu.Unlock()
		c.network.SendBulk(to, transport.Courier, parts, urgency)
		return true
	}
	fromDisk := func() {
		bid, p, err := c.disk.Get(ref)
		if err != nil || !send(func() *entry { return c.cache.add(bid, p) }) {
			c.dropped.Add(1)
		}
	}
	c.enqueue(c.sending, 1, func() {
		if !send(func() *entry { return c.cache.whole(ref) }) {
			c.enqueue(c.reading, 1, fromDisk)
		}
	})
}

// describe completes a shipment for a peer, which is believed to have the payload from then on.
func (c *cache) describe(e *entry, peer peerSet, near bool, s *shipment) [][]byte {
	base := baseFor(e, peer)
	inBase := smallPieces(base)
	// Only voters have the common pieces, and an urgent shipment may be for a follower.
	omitCommon := s.Urgency == transport.Normal || near
	var writer manifestWriter
	for _, p := range e.pieces {
		if position, ok := inBase[p]; ok {
			writer.copyBase(position)
		} else if p.peers&peer != 0 || omitCommon && c.isCommon(e.bid.Key.Slot, p.Name) {
			writer.name(p.Name)
		} else {
			writer.carry(p.Data)
		}
	}
	if s.Manifest = writer.manifest(); writer.usesBase {
		s.Base = new(base.bid.Ref())
	}
	e.heldBy(peer)
	return writer.parts(message{Shipment: s})
}

// baseFor picks, of the bids that a peer has, the one most like e: itself, or
// its builder's newest, or the newest of all.
func baseFor(e *entry, peer peerSet) (base *entry) {
	if e.peers&peer != 0 {
		return e
	}
	sameBuilder := func(other *entry) bool { return other.bid.Rank.Builder == e.bid.Rank.Builder }
	for _, other := range e.slot.entries {
		switch {
		case other.peers&peer == 0:
		case base == nil, sameBuilder(other) && !sameBuilder(base):
			base = other
		case sameBuilder(other) == sameBuilder(base) && other.serial > base.serial:
			base = other
		}
	}
	return base
}

func smallPieces(e *entry) map[*piece]int {
	if e == nil {
		return nil
	}
	positions := make(map[*piece]int, len(e.pieces))
	for i, p := range e.pieces {
		if len(p.Data) < largePiece {
			positions[p] = i
		}
	}
	return positions
}
