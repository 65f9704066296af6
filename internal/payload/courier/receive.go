package courier

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	maxAssemblies = 256
	// Grace is how long pieces are waited for with none of them coming, as they take other ways than their manifest.
	Grace = 25 * time.Millisecond
	// patience is how long an origin that was asked for pieces may send none. It covers the longest round trip.
	patience = 16 * Grace
	// lifetime ends an assembly that gets no pieces, well after whoever wanted its payload has tried again.
	lifetime = 8 * patience
)

// assembly is a list of pieces that has yet to come whole.
type assembly struct {
	origin roster.RelayID
	// head and ref are how to ask the origin.
	head  Message
	ref   *auction.Ref
	keys  []Key
	watch watch
	done  func([]*record)
	// advanced is when a piece last came, and askAt when to ask for the rest.
	advanced, askAt time.Duration
	asked           bool
}

// Receive takes a peer's message. A chunk's route must be well formed, and its pieces named by their hashes.
func (c *Courier) Receive(now time.Duration, from roster.RelayID, m *Message) {
	defer c.trim()
	if m.Refetch != nil {
		c.onRefetch(now, from, m)
		return
	}
	head := Message{Slot: m.Slot, Urgency: m.Urgency}
	c.pass(now, from, head, m.Chunk)
	if manifest := m.Chunk.Manifest; manifest != nil {
		c.begin(now, &assembly{origin: manifest.Origin, head: head, ref: new(manifest.Bid.Ref()), keys: manifest.Pieces, askAt: now + Grace,
			done: func(pieces []*record) { c.complete(manifest, pieces) }})
	}
	c.assemble(now)
}

// Await has done told of a piece once it is here, unless it never comes. Unless it is on its way, origin is asked for it at once.
func (c *Courier) Await(now time.Duration, slot auction.Slot, name auction.Hash, origin roster.RelayID, onItsWay bool, done func(payload.Piece)) {
	a := &assembly{origin: origin, head: Message{Slot: slot, Urgency: transport.Normal}, keys: []Key{KeyOf(name)}, askAt: now,
		done: func(pieces []*record) { done(pieces[0].Piece) }}
	if onItsWay {
		a.askAt += Grace
	}
	c.begin(now, a)
	c.Tick(now)
}

func (c *Courier) begin(now time.Duration, a *assembly) {
	if len(c.assemblies) == maxAssemblies {
		c.giveUp(c.assemblies[0])
		c.assemblies = slices.Delete(c.assemblies, 0, 1)
	}
	a.advanced, c.assemblies = now, append(c.assemblies, a)
}

func (c *Courier) giveUp(a *assembly) {
	c.watches.end(&a.watch)
	c.Counts.Dropped++
}

// assemble finishes every assembly whose pieces have all come. It looks for pieces only as one begins or ends.
func (c *Courier) assemble(now time.Duration) {
	c.assemblies = slices.DeleteFunc(c.assemblies, func(a *assembly) bool {
		if a.watch.stirred {
			// Asking now would only add to the queue that the rest are in.
			a.watch.stirred, a.advanced, a.askAt = false, now, now+Grace
			if a.asked {
				a.askAt = now + patience
			}
		}
		if a.watch.left > 0 {
			return false
		}
		var missing []slotKey
		pieces := c.findAll(a.head.Slot, a.keys)
		for i, r := range pieces {
			if !r.here() {
				missing = append(missing, slotKey{a.head.Slot, a.keys[i]})
			}
		}
		if c.watches.begin(&a.watch, missing); len(missing) == 0 {
			a.done(pieces)
		}
		return len(missing) == 0
	})
}

func (c *Courier) complete(m *Manifest, pieces []*record) {
	p := appendPieces(c.gathering, pieces)
	defer func() { clear(p); c.gathering = p[:0] }()
	if p.IsDelta() != (m.Delta != nil) || p.RootOfNames() != *cmp.Or(m.Delta, &m.Bid.Root) {
		c.Counts.Dropped++
		return
	}
	c.announce(m, c.add(new(m.Bid), pieces, true))
}

func (c *Courier) announce(m *Manifest, newBytes int) {
	c.Counts.Arrived++
	c.outside.Arrived(m, newBytes)
}

// NextWake returns when a Tick is due.
func (c *Courier) NextWake() time.Duration {
	wake := c.stripes.dueAt()
	if len(c.held) > 0 {
		wake = min(wake, c.held[0].due)
	}
	for _, a := range c.assemblies {
		wake = min(wake, a.askAt)
	}
	return wake
}

// Tick sends what was held back, and asks for the pieces that have not come.
func (c *Courier) Tick(now time.Duration) {
	defer c.trim()
	c.release(func(h heldBack) bool { return h.due <= now })
	c.passStalled(now)
	c.assemble(now)
	c.assemblies = slices.DeleteFunc(c.assemblies, func(a *assembly) bool {
		if now-a.advanced >= lifetime {
			c.giveUp(a)
			return true
		}
		if now >= a.askAt {
			c.ask(now, a)
		}
		return false
	})
}

// ask leaves out the pieces that have just been asked for. Without that, every bid sent after a lost blob would fetch it.
func (c *Courier) ask(now time.Duration, a *assembly) {
	refetch, asked := &Refetch{Ref: a.ref}, &asking{of: a.origin, at: now, urgency: a.head.Urgency}
	a.askAt = now + patience
	for _, name := range a.watch.keys {
		r := c.ensure(name.slot, name.key)
		if r.here() {
			continue
		}
		if r.asked != nil && r.asked.urgency <= a.head.Urgency {
			wait := Grace // another relay may be dead, or slower
			if r.asked.of == a.origin {
				wait = patience
			}
			if due := r.asked.at + wait; now < due {
				a.askAt = min(a.askAt, due)
				continue
			}
		}
		r.asked, refetch.Pieces = asked, append(refetch.Pieces, name.key)
	}
	if len(refetch.Pieces) > 0 {
		m := a.head
		m.Refetch, a.asked = refetch, true
		c.Counts.Refetches++
		c.outside.Transmit(a.origin, &m, nil)
	}
}
