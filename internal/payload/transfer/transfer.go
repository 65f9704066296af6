// Package transfer moves payloads between relays, and keeps the recent ones in memory.
//
// A sender remembers which pieces each peer has and sends only the others,
// with no round trip. That memory may be wrong: messages are lost, and peers
// restart or evict. So a receiver asks for whatever it turns out to lack.
//
// Blobs and large runs of new pieces go ahead of their shipments in bundles, which
// take different routes so that many network interfaces share the work.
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

// Network is the part of a transport that a courier uses.
type Network interface {
	Handle(transport.Channel, func(from roster.RelayID, msg []byte))
	Send(to roster.RelayID, ch transport.Channel, msg []byte)
	SendBulk(to roster.RelayID, ch transport.Channel, parts [][]byte, urgency transport.Urgency)
}

// Disk is the part of a store that a courier uses.
type Disk interface {
	Get(auction.Ref) (*auction.Bid, payload.Payload, error)
	Pieces(auction.Slot, []auction.Hash) []payload.Piece
}

// Arrived is told of each shipment once its whole payload is verified and in
// the cache. newBytes is how much of it no earlier bid had. Calls come
// one at a time. They may use the courier, and hold up other arrivals while they run.
type Arrived func(from roster.RelayID, bid *auction.Bid, note []byte, newBytes int)

// Option tunes a Courier.
type Option func(*Courier)

// WithCacheBytes bounds the cache, which is 128 MiB otherwise.
func WithCacheBytes(limit int) Option { return func(c *Courier) { c.cache.limit = limit } }

// Stats counts what a courier has done since it started.
type Stats struct {
	CacheBytes int
	Shipped    uint64
	Arrived    uint64
	// Asks counts requests for missing pieces, each of which costs a round trip.
	Asks uint64
	// Dropped counts work given up: a queue was full, a payload was missing or
	// wrong, or its sender never answered.
	Dropped uint64
}

// Courier is safe for concurrent use.
type Courier struct {
	network Network
	disk    Disk
	self    roster.RelayID
	isNear  func(roster.RelayID) bool
	arrived Arrived

	sending, receiving, reading *queue

	shipped, arrivals, asks, dropped atomic.Uint64

	mu    sync.Mutex
	cache *cache
}

// New takes over the network's Courier channel, so it must be called before the network runs.
func New(network Network, disk Disk, regionOf func(roster.RelayID) roster.Region, self roster.RelayID, arrived Arrived, options ...Option) *Courier {
	c := &Courier{
		network:   network,
		disk:      disk,
		self:      self,
		isNear:    func(peer roster.RelayID) bool { return regionOf(peer) == regionOf(self) },
		arrived:   arrived,
		sending:   &queue{limit: maxQueuedSends},
		receiving: &queue{limit: maxQueuedBytes},
		reading:   &queue{limit: maxQueuedReads},
		cache:     newCache(defaultCacheBytes),
	}
	for _, option := range options {
		option(c)
	}
	network.Handle(transport.Courier, c.handle)
	return c
}

// Add puts a payload in the cache. It copies the new pieces, and so keeps no
// hold on the buffer that they came in. The caller vouches for the payload.
func (c *Courier) Add(bid *auction.Bid, p payload.Payload) (newBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.cache.add(bid, p)
	if e == nil {
		return 0
	}
	if len(e.slot.incomplete) > 0 {
		c.enqueue(c.receiving, messageOverhead, func() { c.settle(bid.Key.Slot) })
	}
	return e.countNew()
}

// Payload returns a bid from the cache, or else from the disk.
func (c *Courier) Payload(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	if bid, p := c.Cached(ref); bid != nil {
		return bid, p, nil
	}
	return c.disk.Get(ref)
}

// Cached returns a bid if it is in memory, and nil otherwise.
func (c *Courier) Cached(ref auction.Ref) (*auction.Bid, payload.Payload) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.cache.whole(ref); e != nil {
		return e.bid, e.payload()
	}
	return nil, nil
}

// Forget frees the payloads of earlier slots, but for any that were just used.
func (c *Courier) Forget(before auction.Slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cache.forget(before, time.Now().Add(-forgetAfter))
}

// PeerRestarted discards what is known of a peer's cache, which saves it from having to ask.
func (c *Courier) PeerRestarted(id roster.RelayID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cache.forgetPeer(id)
}

// Stats returns the counters.
func (c *Courier) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Stats{CacheBytes: c.cache.bytes, Shipped: c.shipped.Load(), Arrived: c.arrivals.Load(), Asks: c.asks.Load(), Dropped: c.dropped.Load()}
}

// Close drops waiting work and waits for the rest. No call of Arrived follows it.
func (c *Courier) Close() {
	c.sending.close()
	c.reading.close()
	c.receiving.close()
}

func (c *Courier) enqueue(q *queue, weight int, job func()) {
	if !q.push(weight, job) {
		c.dropped.Add(1)
	}
}
