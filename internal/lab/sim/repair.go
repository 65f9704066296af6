package sim

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// repairLimit outlasts the wait before a silent voter's copies are replaced.
const repairLimit = repair.GoneAfter + time.Minute

// repairer drives a voter's repair machine, as package repairer does.
type repairer struct {
	process *process
	under   roster.Fingerprint
	// machine is nil unless the relay votes.
	machine *repair.Machine
	tickAt  time.Duration
}

// repairUnder starts repair afresh, unless it is running under that roster already.
func (p *process) repairUnder(file *membership.File) {
	w := p.world
	if !w.repairs || p.repairer != nil && p.repairer.under == file.Fingerprint {
		return
	}
	p.repairer = cmp.Or(p.repairer, &repairer{process: p})
	r := p.repairer
	r.under, r.machine, r.tickAt = file.Fingerprint, nil, never
	if file.Members.Votes(p.ID) {
		r.machine = repair.New(p.clocks().Mono, repair.Config{Self: p.ID, Roster: file.Members, Incarnation: w.random.Uint64() / 2, Closed: p.closedSlot()})
		w.after(0, r.tick)
	}
}

func (p *process) closedSlot() auction.Slot {
	return p.world.slotOnSale(p.clocks().Wall-p.world.slotDuration/3) - 1
}

func (r *repairer) tick() {
	r.step(func(now time.Duration) {
		r.tickAt = never
		r.machine.Closed(now, r.process.closedSlot())
		r.machine.Tick(now)
		if r.process.world.rosters.changing && r.machine.Pending() == 0 {
			r.process.stepAfter(0, membership.Repaired{Roster: r.under})
		}
	})
}

func (r *repairer) step(event func(now time.Duration)) {
	p, w := r.process, r.process.world
	p.run(func() {
		if r.machine == nil {
			return
		}
		event(p.clocks().Mono)
		r.perform(r.machine.Effects())
		if at := max(p.whenMono(r.machine.NextWake()), w.now+ms); at < r.tickAt {
			r.tickAt = at
			w.at(at, func() {
				if r.tickAt == at {
					r.tick()
				}
			})
		}
	})
}

func (r *repairer) perform(effects repair.Effects) {
	p, w := r.process, r.process.world
	for _, send := range effects.Sends {
		w.transmit(p.relay, w.relays[send.To], nil, 0, func(peer *process) {
			peer.repairer.step(func(now time.Duration) { peer.repairer.machine.Receive(now, p.ID, send.Message) })
		})
	}
	for _, list := range effects.Lists {
		inventory := p.inventory(list.Query)
		w.after(p.diskTime(ms), func() {
			r.step(func(now time.Duration) { r.machine.Listed(now, list.Auditor, inventory) })
		})
	}
	for _, order := range effects.Copies {
		if b := w.ledger.bids[order.Ref.ID]; p.disk.holds(b) {
			w.logf("%v => %v repair of %v", p, w.relays[order.To], b)
			w.transmit(p.relay, w.relays[order.To], nil, transferTime(b.transactionBytes()), func(peer *process) { peer.repairer.keep(b, order) })
		}
	}
}

func (r *repairer) keep(b *bid, order repair.Copy) {
	p := r.process
	p.run(func() {
		p.sync(&write{bid: b}, func(synced bool) {
			if synced {
				p.world.count("repair: copy made")
				r.step(func(now time.Duration) { r.machine.Copied(now, order.Auditor, repair.Stored{Ref: order.Ref}) })
			}
		})
	})
}

func (p *process) inventory(query repair.Query) *repair.Inventory {
	inventory := &repair.Inventory{Round: query.Round, Floor: query.Slots.First, Writable: !p.disk.failing.active()}
	listed := map[*bid]bool{nil: true}
	for _, wr := range p.disk.log {
		if !listed[wr.bid] && !wr.staged && query.Slots.First <= wr.bid.Key.Slot && wr.bid.Key.Slot <= query.Slots.Last {
			listed[wr.bid] = true
			inventory.Refs = append(inventory.Refs, wr.bid.Ref())
		}
	}
	return inventory
}

// demandRepair kills all but the core, and waits for it to hold every saved bid that it has a copy of.
func (w *world) demandRepair(core group) {
	w.killAll(core.others)
	short := func() *bid {
		for _, b := range w.ledger.acked {
			if w.survives(b, core) && !w.isQuorum(func(r *relay) bool { return core(r) && r.disk.holds(b) }) {
				return b
			}
		}
		return nil
	}
	// A minute of gossip would cost more than the rest of the run.
	w.idle = true
	for end := w.now + repairLimit; short() != nil && w.now < end; {
		w.runFor(500 * ms)
	}
	w.idle = false
	w.count("checked: repair")
	if b := short(); b != nil {
		w.violate(Kept, "repair left %v short of copies", b)
	}
}
