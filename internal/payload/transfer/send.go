package transfer

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// chunkBytes takes a millisecond at 500 Mbit/s, which is what each hop then adds.
	chunkBytes = 64 << 10
	// SmallChunk is the size below which pieces may as well wait for the manifest, and take its shorter way.
	SmallChunk = 16 << 10
)

// Send sends a payload and a note to relays, which may include this one, and each has its Arrived
// called. It never blocks, and is best effort. The caller must not change the note afterwards.
func (e *Endpoint) Send(to placement.Placement, ref auction.Ref, note []byte, urgency transport.Urgency) {
	e.withPayload(ref, func(bid *auction.Bid, p payload.Payload) {
		e.sent.Add(1)
		last := &manifest{Origin: e.self, Bid: *bid, Note: note, Pieces: make([]key, len(p))}
		for i := range p {
			last.Pieces[i] = keyOf(p[i].Name)
		}
		stream := e.stream(ref.Slot, to, urgency)
		stream.Write(p...)
		stream.flush(last)
		if to.GroupOf(e.self) != nil {
			e.enqueue(e.receiving, messageOverhead, func() { e.announce(last, 0) })
		}
	})
}

// withPayload has a payload used once it is in the cache. One that is only on disk
// is read in a queue of its own, so that it delays no other.
func (e *Endpoint) withPayload(ref auction.Ref, use func(*auction.Bid, payload.Payload)) {
	fromDisk := func() {
		bid, p, err := e.disk.Get(ref)
		if err != nil {
			e.dropped.Add(1)
			return
		}
		e.Add(bid, p)
		use(bid, p)
	}
	e.enqueue(e.sending, 1, func() {
		if bid, p := e.Cached(ref); bid != nil {
			use(bid, p)
		} else {
			e.enqueue(e.reading, 1, fromDisk)
		}
	})
}

// Stream sends pieces to the relays of a placement that lack them. It is not safe for concurrent use.
type Stream struct {
	endpoint *Endpoint
	head     message
	to       placement.Placement
	reaches  []roster.RelayID

	pending      []payload.Piece
	pendingBytes int
}

// Ahead returns a stream for the pieces of a payload that a Send will later complete.
func (e *Endpoint) Ahead(slot auction.Slot, to placement.Placement) *Stream {
	return e.stream(slot, to, transport.Normal)
}

func (e *Endpoint) stream(slot auction.Slot, to placement.Placement, urgency transport.Urgency) *Stream {
	return &Stream{endpoint: e, head: message{Slot: slot, Urgency: urgency}, to: to, reaches: to.Without(e.self).Relays()}
}

// Write sends the pieces as they fill chunks, and never blocks. Their bytes must not change before the next Flush.
func (s *Stream) Write(pieces ...payload.Piece) {
	for _, p := range s.endpoint.lacking(s.head.Slot, s.reaches, pieces) {
		s.pending, s.pendingBytes = append(s.pending, p), s.pendingBytes+len(p.Data)
		if s.pendingBytes >= chunkBytes {
			s.Flush()
		}
	}
}

// Pending returns the bytes that are waiting for their chunk to fill.
func (s *Stream) Pending() int { return s.pendingBytes }

// Flush sends whatever is waiting for its chunk to fill.
func (s *Stream) Flush() { s.flush(nil) }

func (s *Stream) flush(last *manifest) {
	e := s.endpoint
	if len(s.reaches) > 0 && (len(s.pending) > 0 || last != nil) {
		stripe := s.to.Stripe(int(e.stripes.Add(1) % 1024))
		c := chunk{Reaches: append(slices.Clip(s.reaches), e.self), Manifest: last}
		branches := stripe.From(e.self)
		if last != nil && s.pendingBytes < SmallChunk {
			// It is the last to leave, so saving it a hop is worth a copy for each region.
			branches = stripe.Without(e.self).Groups()
		}
		e.forward(s.head, c, branches, e.own(s.head.Slot, s.pending))
	}
	s.pending, s.pendingBytes = nil, 0
}

// Fan sends one piece to a placement from this relay's own interface, on behalf of a neighbour that keeps it too.
func (e *Endpoint) Fan(slot auction.Slot, piece payload.Piece, neighbour roster.RelayID, to placement.Placement) {
	route := to.Stripe(int(e.stripes.Add(1) % 1024))
	route[0] = slices.DeleteFunc(slices.Clone(to[0]), func(id roster.RelayID) bool { return id == e.self || id == neighbour })
	route[0] = slices.Insert(route[0], 0, e.self)
	c := chunk{Reaches: append(route.Relays(), neighbour)}
	e.forward(message{Slot: slot, Urgency: transport.Normal}, c, route.Next(e.self), e.own(slot, []payload.Piece{piece}))
	e.enqueue(e.receiving, messageOverhead, e.assemble)
}

// Keep puts a piece in the cache, so that peers may take this relay to have it.
func (e *Endpoint) Keep(slot auction.Slot, piece payload.Piece) {
	e.forward(message{Slot: slot}, chunk{}, nil, e.own(slot, []payload.Piece{piece}))
	e.enqueue(e.receiving, messageOverhead, e.assemble)
}

// Fanned notes that a neighbour has run Fan for this relay.
func (e *Endpoint) Fanned(slot auction.Slot, to placement.Placement, name auction.Hash) {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.cache.slot(slot)
	e.cache.piece(s, keyOf(name)).peers |= s.setOf(to.Relays())
	e.cache.trim()
}

// forward sends each branch the pieces that any of its relays lacks, and keeps them.
func (e *Endpoint) forward(head message, c chunk, branches []placement.Placement, pieces []payload.Piece) {
	for _, branch := range branches {
		if lacking := e.lacking(head.Slot, branch.Relays(), pieces); len(lacking) > 0 || c.Manifest != nil {
			head.Chunk = &chunk{Route: branch, Reaches: c.Reaches, Manifest: c.Manifest}
			e.network.SendBulk(branch.Head(), transport.Payloads, head.encode(lacking), head.Urgency)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.cache.slot(head.Slot)
	reached := s.setOf(c.Reaches)
	for _, p := range pieces {
		e.cache.add(s, p).peers |= reached
	}
	e.cache.trim()
}

// lacking returns the pieces that are not believed to be at every one of some peers.
func (e *Endpoint) lacking(slot auction.Slot, peers []roster.RelayID, pieces []payload.Piece) (lacking []payload.Piece) {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.cache.slot(slot)
	everyone := s.setOf(peers)
	for _, p := range pieces {
		if !s.pieces[keyOf(p.Name)].isAt(everyone) {
			lacking = append(lacking, p)
		}
	}
	return lacking
}

// answer sends a peer the pieces that it has asked for, whatever it was believed to have.
func (e *Endpoint) answer(to roster.RelayID, head message) {
	e.withPayload(head.Refetch.Ref, func(_ *auction.Bid, p payload.Payload) {
		var wanted []payload.Piece
		for _, position := range head.Refetch.Positions[:min(len(head.Refetch.Positions), len(p))] {
			if 0 <= position && position < len(p) {
				wanted = append(wanted, p[position])
			}
		}
		reply := message{Slot: head.Slot, Urgency: head.Urgency, Chunk: &chunk{Route: placement.At(to), Reaches: []roster.RelayID{e.self}}}
		e.network.SendBulk(to, transport.Payloads, reply.encode(wanted), head.Urgency)
	})
}
