// Package transfer runs a courier on the transport and the store, for any number of goroutines.
package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// TableBytes is what a relay keeps of the auction's payloads in memory.
	TableBytes = 160 << 20
	// maxQueued bounds each of the queues.
	maxQueued = 1024
	// maxDistant bounds the reads from far away, and those that wait for each.
	maxDistant = 64
)

// Network is the part of a transport that an endpoint uses.
type Network interface {
	Handle(transport.Channel, func(from roster.RelayID, msg []byte))
	SendBulkThen(to roster.RelayID, ch transport.Channel, parts [][]byte, urgency transport.Urgency, over func())
}

// Disk is the part of a store that an endpoint uses.
type Disk interface {
	Get(auction.Ref) (*auction.Bid, payload.Payload, error)
}

// archived is a Disk that gets some bids from far away, which may take seconds.
type archived interface {
	IsDistant(auction.Ref) bool
}

// Arrived is told of each payload that was sent here, once all its pieces are verified and in memory. newBytes
// is how much of it no earlier bid had. Calls come one at a time. They may use the endpoint, and hold up other arrivals while they run.
type Arrived func(origin roster.RelayID, bid *auction.Bid, note []byte, newBytes int)

// Stats counts what an endpoint has done since it started.
type Stats struct {
	CacheBytes int
	courier.Counts
}

// Endpoint is safe for concurrent use.
type Endpoint struct {
	network Network
	disk    Disk
	self    roster.RelayID
	arrived Arrived
	born    time.Time

	// Reading the disk has a queue of its own, so that it delays no payload that is in memory.
	// So has reading for the background, so that it delays no other read.
	sending, reading, readingLater, telling queue

	mu      sync.Mutex
	courier *courier.Courier
	timer   *time.Timer
	timerAt time.Duration
	// distant has what waits for each read from far away.
	distant map[auction.Ref][]func(*courier.Courier)
}

// New takes over the network's Payloads channel, so it must be called before the network runs.
func New(network Network, disk Disk, self roster.RelayID, arrived Arrived, tableBytes int) *Endpoint {
	e := &Endpoint{network: network, disk: disk, self: self, arrived: arrived, born: time.Now(), distant: map[auction.Ref][]func(*courier.Courier){}}
	e.courier = courier.New(self, outside{e}, tableBytes)
	e.timer = time.AfterFunc(time.Hour, func() { e.Use(func(c *courier.Courier) { e.timerAt = 0; c.Tick(e.now()) }) })
	network.Handle(transport.Payloads, e.handle)
	return e
}

// Use lends the courier to a function, which must be quick.
func (e *Endpoint) Use(use func(*courier.Courier)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	use(e.courier)
	if wake := e.courier.NextWake(); wake != e.timerAt {
		e.timerAt = wake
		e.timer.Reset(wake - e.now())
	}
}

// Soon is Use for a caller that must not wait. Its functions run in order, and in order with Send.
func (e *Endpoint) Soon(use func(*courier.Courier)) { e.sending.push(func() { e.Use(use) }) }

func (e *Endpoint) now() time.Duration { return time.Since(e.born) }

// handle forwards a chunk on the goroutine that read it, since waking another would add to every hop.
func (e *Endpoint) handle(from roster.RelayID, data []byte) {
	m, err := decode(data)
	transport.Recycle(data)
	e.Use(func(c *courier.Courier) {
		if err != nil || m.Chunk != nil && m.Chunk.Route.Head() != e.self {
			c.Counts.Dropped++
		} else {
			c.Receive(e.now(), from, m)
		}
	})
}

// Send is the courier's, but never blocks. sent may be nil, and otherwise may use the endpoint.
func (e *Endpoint) Send(to placement.Placement, ref auction.Ref, note []byte, urgency transport.Urgency, sent func(bytes int)) {
	e.Soon(func(c *courier.Courier) {
		c.Send(to, ref, note, urgency, func(bytes int) {
			if sent != nil {
				e.telling.push(func() { sent(bytes) })
			}
		})
	})
}

// Await returns a piece that a peer has. See the courier's.
func (e *Endpoint) Await(ctx context.Context, slot auction.Slot, name auction.Hash, origin roster.RelayID, onItsWay bool) (payload.Piece, error) {
	came := make(chan payload.Piece, 1)
	e.Use(func(c *courier.Courier) {
		c.Await(e.now(), slot, name, origin, onItsWay, func(piece payload.Piece) { came <- piece })
	})
	select {
	case piece := <-came:
		if piece.Alias() != name {
			return payload.Piece{}, errors.New("another piece has that key")
		}
		return piece, nil
	case <-ctx.Done():
		return payload.Piece{}, ctx.Err()
	}
}

// TakeAhead is the courier's.
func (e *Endpoint) TakeAhead(slot auction.Slot, name auction.Hash, voters, blobsInBlock int) (taken, first bool) {
	e.Use(func(c *courier.Courier) { taken, first = c.TakeAhead(e.now(), slot, name, voters, blobsInBlock) })
	return taken, first
}

// EndSlot is the courier's, but never blocks.
func (e *Endpoint) EndSlot() { e.Soon(func(c *courier.Courier) { c.EndSlot(e.now()) }) }

// PeerRestarted discards what is known of a peer's table.
func (e *Endpoint) PeerRestarted(id roster.RelayID) {
	e.Use(func(c *courier.Courier) { c.Restarted(id) })
}

// Add is the table's.
func (e *Endpoint) Add(bid *auction.Bid, p payload.Payload) (newBytes int) {
	e.Use(func(c *courier.Courier) { newBytes = c.Add(bid, p) })
	return newBytes
}

// Cached returns a bid if it is in memory, and nil otherwise. Its payload may be a delta.
func (e *Endpoint) Cached(ref auction.Ref) (bid *auction.Bid, p payload.Payload) {
	e.Use(func(c *courier.Courier) { bid, p = c.Payload(ref) })
	return bid, p
}

// Payload returns a bid from memory, or else from the disk. It expands and checks a delta.
func (e *Endpoint) Payload(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	if bid, carried := e.Cached(ref); bid != nil {
		if p, err := carried.Expand(); err == nil && (!carried.IsDelta() || p.Root() == bid.Root) {
			return bid, p, nil
		}
	}
	return e.disk.Get(ref)
}

// Carried is Payload for the store, which checks a delta itself and keeps it as it is.
func (e *Endpoint) Carried(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	if bid, p := e.Cached(ref); bid != nil {
		return bid, p, nil
	}
	return e.disk.Get(ref)
}

// Stats returns the counters.
func (e *Endpoint) Stats() (stats Stats) {
	e.Use(func(c *courier.Courier) { stats = Stats{c.Bytes(), c.Counts} })
	stats.Dropped += e.sending.refused.Load() + e.reading.refused.Load() + e.readingLater.refused.Load() + e.telling.refused.Load()
	return stats
}

// Close drops waiting work and waits for the rest. No call of Arrived follows it.
func (e *Endpoint) Close() {
	e.sending.close()
	e.reading.close()
	e.readingLater.close()
	e.Use(func(*courier.Courier) { clear(e.distant) })
	e.telling.close()
}

// outside implements courier.Outside. Its methods run under the endpoint's lock.
type outside struct{ *Endpoint }

func (o outside) Transmit(to roster.RelayID, m *courier.Message, over func(time.Duration)) {
	var then func()
	if over != nil {
		then = func() { o.Use(func(*courier.Courier) { over(o.now()) }) }
	}
	o.network.SendBulkThen(to, transport.Payloads, encode(m), m.Urgency, then)
}

func (o outside) Now() time.Duration { return o.now() }

func (o outside) Arrived(m *courier.Manifest, newBytes int) {
	o.telling.push(func() { o.arrived(m.Origin, new(m.Bid), m.Note, newBytes) })
}

func (o outside) Load(ref auction.Ref, urgency transport.Urgency, then func(*courier.Courier)) {
	reading := &o.reading
	if urgency == transport.Background {
		reading = &o.readingLater
	}
	reading.push(func() {
		if far, ok := o.disk.(archived); ok && far.IsDistant(ref) {
			o.Use(func(c *courier.Courier) { o.loadDistant(c, ref, then) })
		} else {
			o.load(ref, func() []func(*courier.Courier) { return []func(*courier.Courier){then} })
		}
	})
}

// loadDistant holds up no queue, and joins the requests for one bid. It runs under the lock.
func (e *Endpoint) loadDistant(c *courier.Courier, ref auction.Ref, then func(*courier.Courier)) {
	waiting, begun := e.distant[ref]
	if len(waiting) == maxDistant || !begun && len(e.distant) == maxDistant {
		c.Counts.Dropped++
	} else if e.distant[ref] = append(waiting, then); !begun {
		go e.load(ref, func() []func(*courier.Courier) {
			defer delete(e.distant, ref)
			return e.distant[ref]
		})
	}
}

// load reads a bid into memory. It then asks, under the lock, who waits for it.
func (e *Endpoint) load(ref auction.Ref, waiting func() []func(*courier.Courier)) {
	bid, p, err := e.disk.Get(ref)
	p = slices.Clone(p)
	separate(p)
	e.Use(func(c *courier.Courier) {
		for _, then := range waiting() {
			if err != nil {
				c.Counts.Dropped++
				continue
			}
			c.Add(bid, p)
			then(c)
		}
	})
}
