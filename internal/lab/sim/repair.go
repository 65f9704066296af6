package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/repair/repairtest"
)

const (
	// repairLimit outlasts the wait before a silent voter's copies are replaced.
	repairLimit = repair.GoneAfter + time.Minute
	// rangeWidth gives a short run several ranges.
	rangeWidth  = 2
	parcelBytes = 24 << 20
)

// repairer drives a relay's repair machine, as package repairer does.
type repairer struct {
	process *process
	machine *repair.Machine
	tickAt  time.Duration
}

// forRepair marks what travels on repair's channel.
type forRepair struct{}

// knew reports whether the process would take repair's packets from a relay that has left.
func (p *process) knew(peer *relay) bool {
	return slices.ContainsFunc(p.terms, func(t membership.Epoch) bool {
		return slices.ContainsFunc(t.Former, func(former membership.Link) bool { return former.Members.Votes(peer.ID) })
	})
}

func (p *process) startRepair() {
	w := p.world
	if !w.repairs {
		return
	}
	config := repair.Config{Self: p.ID, Term: p.node.RepairTerm(), Closed: p.closedSlot(), WholeFrom: p.disk.wholeFrom, Incarnation: w.random.Uint64() / 2}
	config.Mark, config.Width = p.disk.mark, rangeWidth
	if !p.isWitness() {
		config.WholeFrom = repair.Refilling
	}
	p.repairer = &repairer{process: p, machine: repair.New(p.clocks().Mono, config), tickAt: never}
	w.after(0, p.repairer.tick)
	for _, effect := range p.untold {
		p.tellRepair(effect)
	}
}

// tellRepair carries out one of package membership's effects, once repair runs.
func (p *process) tellRepair(effect host.Effect) {
	r := p.repairer
	if r == nil {
		p.untold = append(p.untold, effect)
		return
	}
	r.step(func(now time.Duration) {
		switch e := effect.(type) {
		case membership.Changed:
			r.machine.Follow(now, e.Repair)
		case membership.Joined:
			r.machine.Joined()
		case membership.Review:
			r.machine.Waive(now-e.GoneFor, e.Gone)
			p.stepAfter(p.world.rosters.reviewTime, membership.Reviewed{Repair: r.machine.Progress(now)})
		}
	})
}

func (p *process) closedSlot() auction.Slot {
	return p.world.slotOnSale(p.clocks().Wall-p.world.slotDuration/3) - 1
}

func (r *repairer) tick() {
	r.step(func(now time.Duration) {
		r.tickAt = never
		r.machine.Closed(now, r.process.closedSlot())
		r.machine.Tick(now)
		r.process.disk.wholeFrom, r.process.disk.mark = r.machine.WholeFrom(), r.machine.Mark()
	})
}

func (r *repairer) step(event func(now time.Duration)) {
	p, w := r.process, r.process.world
	p.run(func() {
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
		w.transmit(p.relay, w.relays[send.To], forRepair{}, 0, func(peer *process) {
			peer.repairer.step(func(now time.Duration) { peer.repairer.machine.Receive(now, p.ID, send.Message) })
		})
	}
	for _, list := range effects.Lists {
		inventory := p.inventory(list.Query)
		w.after(p.diskTime(ms), func() {
			r.step(func(now time.Duration) { r.machine.Listed(now, list.Auditor, inventory) })
		})
	}
	for _, proof := range effects.Proofs {
		w.count("repair: range proved")
		p.disk.proofs.Keep(proof)
	}
	for _, order := range effects.Copies {
		w.transmit(p.relay, w.relays[order.From], forRepair{}, 0, func(holder *process) { holder.repairer.give(p.relay, order) })
	}
}

func (r *repairer) give(to *relay, order repair.Copy) {
	p, w := r.process, r.process.world
	p.run(func() {
		var bids []*bid
		bytes := 0
		for _, ref := range order.Refs {
			if b := w.ledger.bids[ref.ID]; p.disk.holds(b) && r.machine.Serves(to.ID) && bytes < parcelBytes {
				w.logf("%v => %v repair of %v", p, to, b)
				bids, bytes = append(bids, b), bytes+b.transactionBytes()
			}
		}
		if len(bids) > 0 {
			w.transmit(p.relay, to, forRepair{}, transferTime(bytes), func(peer *process) { peer.repairer.keep(bids, order) })
		}
	})
}

func (r *repairer) keep(bids []*bid, order repair.Copy) {
	p, left := r.process, len(bids)
	p.run(func() {
		for _, b := range bids {
			p.sync(&write{bid: b}, func(synced bool) {
				if !synced {
					return
				}
				p.world.count("repair: copy made")
				if left--; left == 0 {
					r.step(func(now time.Duration) { r.machine.Copied(now, order.Auditor, repair.Stored{First: order.Refs[0]}) })
				}
			})
		}
	})
}

func (p *process) inventory(query repair.Query) *repair.Inventory {
	disk := repairtest.Disk{Proofs: p.disk.proofs, Width: rangeWidth, PageBids: int(query.Enough), PageSeals: 16}
	listed := map[*bid]bool{nil: true}
	for _, wr := range p.disk.log {
		if !listed[wr.bid] && !wr.staged {
			listed[wr.bid] = true
			disk.Bids = append(disk.Bids, wr.bid.Ref())
		}
	}
	inventory := disk.Answer(query)
	inventory.Writable = !p.disk.failing.active()
	p.disk.listed += len(inventory.Refs)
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
