package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
)

// As in package transfer.
const (
	refetchGrace    = 25 * ms
	refetchPatience = 200 * ms
	maxRefetches    = 4
)

// transfer is one payload on its way. Its pieces go as one stripe and its manifest as another.
type transfer struct {
	origin  *process
	bid     *bid
	message message.Message
	// waiting are the processes that have the manifest, but not the pieces.
	waiting map[*process]bool
}

func (p *process) sendPayload(send host.SendPayload) {
	w, b := p.world, p.payload(send.Ref)
	if w.tracing() {
		w.logf("%v => %v %s with %v", p, w.named(send.To.Relays()), w.describe(send.Message), b)
	}
	if b == nil {
		return
	}
	t := &transfer{origin: p, bid: b, message: w.overTheWire(send.Message), waiting: map[*process]bool{}}
	whole := func(at *process) { t.piecesAt(at); t.manifestAt(at) }
	if send.To.GroupOf(p.ID) != nil {
		w.after(0, func() { p.run(func() { whole(p) }) })
	}
	stripe := w.random.IntN(4)
	if len(send.To.Relays()) == 1 || w.chance(0.5) {
		t.forward(p, send.To.Stripe(stripe).From(p.ID), b.transferTime(), whole)
		return
	}
	t.forward(p, send.To.Stripe(stripe).From(p.ID), b.transferTime(), t.piecesAt)
	t.forward(p, send.To.Stripe(stripe+1).From(p.ID), b.transferTime(), t.manifestAt)
}

// forward carries a stripe hop by hop. Only the first hop waits for all its bytes, as the others cut through.
func (t *transfer) forward(from *process, branches []placement.Placement, wait time.Duration, arrive func(*process)) {
	w := from.world
	for _, branch := range branches {
		w.transmit(from.relay, w.relays[branch.Head()], t.message, wait, func(at *process) {
			at.run(func() {
				t.forward(at, branch.Next(at.ID), 0, arrive)
				arrive(at)
			})
		})
	}
}

func (t *transfer) piecesAt(p *process) {
	p.memory[t.bid] = true
	if t.waiting[p] {
		delete(t.waiting, p)
		t.manifestAt(p)
	}
}

func (t *transfer) manifestAt(p *process) {
	if p.memory[t.bid] {
		p.step(node.Received{From: t.origin.ID, Message: t.message, Payload: &t.bid.Bid})
		return
	}
	t.waiting[p] = true
	t.refetch(p, refetchGrace, 0)
}

func (t *transfer) refetch(p *process, wait time.Duration, done int) {
	w := p.world
	w.after(wait, func() {
		if !t.waiting[p] || p.killed || done == maxRefetches {
			return
		}
		w.count("transfer: refetch")
		w.transmit(p.relay, t.origin.relay, nil, 0, func(origin *process) {
			origin.run(func() {
				if origin.payload(t.bid.Ref()) != nil {
					t.forward(origin, []placement.Placement{placement.At(p.ID)}, t.bid.transferTime(), t.piecesAt)
				}
			})
		})
		t.refetch(p, refetchPatience<<done, done+1)
	})
}

// payload finds a bid's payload in memory or on disk.
func (p *process) payload(ref auction.Ref) *bid {
	if b := p.world.ledger.bids[ref.ID]; p.memory[b] || p.disk.has(b) {
		return b
	}
	return nil
}

// load puts a payload in memory, and returns how much of it was new.
func (p *process) load(b *bid) (newBytes int) {
	if p.memory[b] {
		return 0
	}
	p.memory[b] = true
	return b.newBytes
}
