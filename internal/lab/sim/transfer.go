package sim

import (
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// headerBytes is about the size of a bid without its payload.
const headerBytes = 1500

// bulkPatience is shorter than the transport's, which would have repaired a message that is here lost for good.
const bulkPatience = 300 * ms

// reportWait is the most that the transport keeps a confirmation back.
const reportWait = 10 * ms

// carrier does for a process's courier what package transfer does.
type carrier struct {
	*courier.Courier
	process *process
	tickAt  time.Duration
	// coders has each builder's for this relay.
	coders map[int]*delta.Coder
	// ahead takes transactions ahead, and examined has those that have been checked for one slot.
	ahead      server
	examined   map[uint32]bool
	examinedIn auction.Slot
}

func newCarrier(p *process) *carrier {
	c := &carrier{process: p, coders: map[int]*delta.Coder{}}
	c.Courier = courier.New(p.ID, c, transfer.TableBytes)
	return c
}

func (c *carrier) Transmit(to roster.RelayID, m *courier.Message, over func(time.Duration)) {
	p, w := c.process, c.process.world
	var bytes int
	var note message.Message
	if m.Refetch != nil {
		w.count("transfer: refetch")
	} else if bytes = m.Chunk.Pieces.Size(); m.Chunk.Manifest != nil {
		bytes += headerBytes + len(m.Chunk.Manifest.Pieces)*len(courier.Key{})
		note = w.noteOf(m.Chunk.Manifest)
	}
	endAfter := c.ending(over)
	p.carryBulk(to, note, bytes, func(peer *process) {
		peer.run(func() {
			endAfter(w.oneWay(peer.Region, p.Region) + reportWait - w.now%reportWait)
			if m.Chunk != nil {
				peer.machine.work(w, time.Duration(len(m.Chunk.Pieces))*w.costs.piece+perMegabyte(w.costs.heldMegabyte, m.Chunk.Pieces.Size()))
			}
			peer.carrier.Receive(peer.clocks().Mono, p.ID, m)
			peer.carrier.setTimer()
		})
	})
}

// ending has over run once: when the function that it returns says, or else when the transport would give up.
func (c *carrier) ending(over func(time.Duration)) (endAfter func(time.Duration)) {
	p := c.process
	if over == nil {
		return func(time.Duration) {}
	}
	end := sync.OnceFunc(func() { over(p.clocks().Mono); c.setTimer() })
	endAfter = func(wait time.Duration) { p.world.after(wait, func() { p.run(end) }) }
	endAfter(bulkPatience)
	p.world.after(0, func() { p.run(c.setTimer) })
	return endAfter
}

func (c *carrier) setTimer() {
	p := c.process
	if wake := c.NextWake(); wake != host.Forever && wake != c.tickAt {
		c.tickAt = wake
		p.world.at(p.whenMono(wake), func() {
			p.run(func() {
				if c.tickAt == wake {
					c.Tick(p.clocks().Mono)
					c.setTimer()
				}
			})
		})
	}
}

func (c *carrier) Now() time.Duration { return c.process.clocks().Mono }

func (c *carrier) Arrived(m *courier.Manifest, _ int) {
	w := c.process.world
	_, carried := c.Payload(m.Bid.Ref())
	checking := w.costs.expanding(carried)
	assembling := c.process.machine.work(w, checking+time.Duration(len(m.Pieces))*w.costs.name)
	c.process.stepAfter(assembling, node.Received{From: m.Origin, Message: w.noteOf(m), Payload: &w.ledger.find(&m.Bid).Bid})
}

func (c *carrier) Load(ref auction.Ref, _ transport.Urgency, then func(*courier.Courier)) {
	p := c.process
	if b := p.world.ledger.bids[ref.ID]; p.disk.has(b) {
		p.world.after(0, func() {
			p.run(func() {
				c.Add(&b.Bid, b.pieces())
				then(c.Courier)
			})
		})
	}
}

// A manifest's note is the number of a message, since encoding each would be slow.
func (w *world) noteOf(m *courier.Manifest) message.Message {
	var number int
	_ = codec.Unmarshal(m.Note, &number) // sendPayload wrote it
	return w.notes[number]
}

func (p *process) sendPayload(send host.SendPayload) {
	w := p.world
	if w.tracing() {
		w.logf("%v => %v %s with %v", p, w.named(send.To.Relays()), w.describe(send.Message), p.payload(send.Ref))
	}
	note := codec.Marshal(new(len(w.notes)))
	w.notes = append(w.notes, w.overTheWire(send.Message))
	if send.Neighbours != nil {
		p.carrier.SetNeighbours(send.Ref.Slot, send.Neighbours)
	}
	if send.Missed != nil {
		p.carrier.Missed(*send.Missed, send.Ref)
	}
	p.carrier.Send(send.To, send.Ref, note, transport.Normal, func(bytes int) {
		if send.Metered != nil {
			p.stepAfter(0, node.Shipped{Bid: send.Metered, Bytes: bytes})
		} else if takes := time.Duration(bytes) * time.Second / (4 * bytesPerSecond); send.AwaitedBy != nil {
			p.stepAfter(0, node.Leaving{To: *send.AwaitedBy, Ref: send.Ref, Takes: takes})
		}
	})
}

// payload finds a bid's payload in memory or on disk.
func (p *process) payload(ref auction.Ref) *bid {
	if b := p.world.ledger.bids[ref.ID]; p.inMemory(b) || p.disk.has(b) {
		return b
	}
	return nil
}

func (p *process) inMemory(b *bid) bool {
	found, _ := p.carrier.Payload(b.Ref())
	return found != nil
}
