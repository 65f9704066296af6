// Package transfer moves payloads between relays, and keeps the recent ones in memory.
//
// A payload travels as chunks of pieces, which may leave while the builder is still
// uploading, and each relay forwards a chunk as soon as it has it. Package placement says
// to whom. The last chunk has the manifest, which names every piece in order.
//
// Each relay remembers who has which piece, and sends only the others, with no round
// trip. That memory may be wrong: messages are lost, and peers restart or evict. So a
// receiver asks the payload's origin for whatever it turns out to lack.
package transfer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	defaultCacheBytes = 128 << 20
	maxQueuedSends    = 1024
	maxQueuedReads    = 256
	maxQueuedBytes    = 48 << 20
	// forgetAfter lets a payload of an old slot be used by whoever just fetched it.
	forgetAfter = 2 * time.Second
)

// Network is the part of a transport that an endpoint uses.
type Network interface {
	Handle(transport.Channel, func(from roster.RelayID, msg []byte))
	Send(to roster.RelayID, ch transport.Channel, msg []byte)
	SendBulk(to roster.RelayID, ch transport.Channel, parts [][]byte, urgency transport.Urgency)
}

// Disk is the part of a store that an endpoint uses.
type Disk interface {
	Get(auction.Ref) (*auction.Bid, payload.Payload, error)
}

// Arrived is told of each payload that was sent here, once all of it is verified and in the
// cache. newBytes is how much of it no earlier bid had.
// Calls come one at a time. They may use the endpoint, and hold up other arrivals while they run.
type Arrived func(origin roster.RelayID, bid *auction.Bid, note []byte, newBytes int)

// Option tunes an Endpoint.
type Option func(*Endpoint)

// WithCacheBytes bounds the cache, which is 128 MiB otherwise.
func WithCacheBytes(limit int) Option { return func(e *Endpoint) { e.cache.limit = limit } }

// Stats counts what an endpoint has done since it started.
type Stats struct {
	CacheBytes int
	Sent       uint64
	Arrived    uint64
	// Refetches counts requests for missing pieces, each of which costs a round trip.
	Refetches uint64
	// Dropped counts work given up: a queue was full, a payload was missing or
	// wrong, or its origin never answered.
	Dropped uint64
}

// Endpoint is one relay's end of every transfer. It is safe for concurrent use.
type Endpoint struct {
	network Network
	disk    Disk
	self    roster.RelayID
	arrived Arrived

	sending, receiving, reading *queue
	// assemblies are the payloads that lack pieces, oldest first. Only the receiving queue uses them.
	assemblies []*assembly

	stripes                            atomic.Uint32
	sent, arrivals, refetches, dropped atomic.Uint64

	mu    sync.Mutex // never held while hashing, copying or sending
	cache *cache
}

// New takes over the network's Payloads channel, so it must be called before the network runs.
func New(network Network, disk Disk, self roster.RelayID, arrived Arrived, options ...Option) *Endpoint {
	e := &Endpoint{
		network: network, disk: disk, self: self, arrived: arrived, cache: newCache(defaultCacheBytes),
		sending: &queue{limit: maxQueuedSends}, receiving: &queue{limit: maxQueuedBytes}, reading: &queue{limit: maxQueuedReads},
	}
	for _, option := range options {
		option(e)
	}
	network.Handle(transport.Payloads, e.handle)
	return e
}

// Add puts a payload in the cache, and returns how much of it no earlier bid had. It keeps no
// hold on the buffers that the pieces came in. The caller vouches for the payload.
func (e *Endpoint) Add(bid *auction.Bid, p payload.Payload) (newBytes int) {
	p = e.own(bid.Key.Slot, p)
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.cache.addPayload(bid, p)
}

// Payload returns a bid from the cache, or else from the disk.
func (e *Endpoint) Payload(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	if bid, p := e.Cached(ref); bid != nil {
		return bid, p, nil
	}
	return e.disk.Get(ref)
}

// Cached returns a bid if it is in memory, and nil otherwise.
func (e *Endpoint) Cached(ref auction.Ref) (*auction.Bid, payload.Payload) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.cache.payload(ref)
}

// Placed notes that peers have pieces, or soon will, so that they are new to no bid.
func (e *Endpoint) Placed(slot auction.Slot, peers []roster.RelayID, names ...auction.Hash) {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.cache.slot(slot)
	for _, name := range names {
		p := e.cache.piece(s, keyOf(name))
		p.peers, p.counted = p.peers|s.setOf(peers), true
	}
	e.cache.trim()
}

// Forget frees the payloads of earlier slots, but for any slot that was just used.
func (e *Endpoint) Forget(before auction.Slot) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cache.forget(before, time.Now().Add(-forgetAfter))
}

// PeerRestarted discards what is known of a peer's cache, which saves it from having to ask.
func (e *Endpoint) PeerRestarted(id roster.RelayID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cache.forgetPeer(id)
}

// Stats returns the counters.
func (e *Endpoint) Stats() Stats {
	e.mu.Lock()
	defer e.mu.Unlock()
	return Stats{CacheBytes: e.cache.bytes, Sent: e.sent.Load(), Arrived: e.arrivals.Load(), Refetches: e.refetches.Load(), Dropped: e.dropped.Load()}
}

// Close drops waiting work and waits for the rest. No call of Arrived follows it.
func (e *Endpoint) Close() {
	e.sending.close()
	e.reading.close()
	e.receiving.close()
}

// own returns the same pieces in memory that the cache may keep: its own, or else a copy.
func (e *Endpoint) own(slot auction.Slot, pieces []payload.Piece) []payload.Piece {
	owned := make([]payload.Piece, len(pieces))
	e.mu.Lock()
	s := e.cache.slot(slot)
	for i := range pieces {
		if cached := s.pieces[keyOf(pieces[i].Name)]; cached.isHere() {
			owned[i] = cached.Piece
		}
	}
	e.mu.Unlock()
	for i, p := range pieces {
		if owned[i].Name != p.Name {
			owned[i] = payload.Piece{Name: p.Name, Data: append([]byte{}, p.Data...)}
		}
	}
	return owned
}

func (e *Endpoint) enqueue(q *queue, weight int, job func()) {
	if !q.push(weight, job) {
		e.dropped.Add(1)
	}
}
