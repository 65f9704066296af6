package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// repairLimit outlasts the wait before a silent voter's copies are replaced.
const repairLimit = repair.GoneAfter + time.Minute

// repairer drives a relay's repair machine, as package repairer does.
type repairer struct {
	process *process
	// under is the roster that the machine runs under, and oldest the oldest in hand as it began.
	under, oldest roster.Fingerprint
	machine       *repair.Machine
	tickAt        time.Duration
	joined        bool
}

// forRepair marks what travels on repair's channel.
type forRepair struct{}

// knew reports whether the process would take repair's packets from a relay that has left.
func (p *process) knew(peer *relay) bool {
	return slices.ContainsFunc(p.terms, func(t membership.Epoch) bool {
		return slices.ContainsFunc(t.Former, func(former membership.Former) bool { return former.Members.Votes(peer.ID) })
	})
}

// followRosters starts repair afresh, unless it is running under the right roster already.
func (p *process) followRosters() {
	w, home := p.world, p.terms[len(p.terms)-1]
	if !w.repairs {
		return
	}
	if at := slices.IndexFunc(p.terms, func(t membership.Epoch) bool { return memberOf(t.File)(p.relay) }); at >= 0 {
		home = p.terms[at]
	}
	config := repair.Config{Self: p.ID, Roster: home.Members, Past: home.Past(), Closed: p.closedSlot()}
	switch r := p.repairer; {
	case r == nil:
		if p.repairer, config.WholeFrom = (&repairer{process: p}), p.disk.wholeFrom; !p.isWitness() {
			config.WholeFrom = repair.Refilling
		}
	case r.under != home.Fingerprint || r.oldest != p.terms[0].Fingerprint:
		config.WholeFrom = r.machine.HandOn(home.From)
	default:
		r.machine.SetPast(p.clocks().Mono, config.Past)
		return
	}
	r := p.repairer
	config.Incarnation = w.random.Uint64() / 2
	r.under, r.oldest, r.machine, r.tickAt = home.Fingerprint, p.terms[0].Fingerprint, repair.New(p.clocks().Mono, config), never
	w.after(0, r.tick)
}

func (p *process) closedSlot() auction.Slot {
	return p.world.slotOnSale(p.clocks().Wall-p.world.slotDuration/3) - 1
}

func (r *repairer) tick() {
	r.step(func(now time.Duration) {
		r.tickAt = never
		for _, t := range r.process.terms {
			if t.From != membership.Undecided {
				r.machine.SetLatest(t.Members)
			}
		}
		r.machine.Closed(now, r.process.closedSlot())
		if !r.joined && r.process.node.IsNewcomer() {
			r.joined = true
			r.machine.Joined()
		}
		r.machine.Tick(now)
		if progress := r.machine.Progress(now); r.process.world.rosters.changing && r.under == r.oldest {
			r.process.stepAfter(0, membership.Repaired{Roster: r.under, Behind: !progress.CaughtUp, Whole: progress.Whole, AwaitsLeaver: progress.AwaitsLeaver})
		}
		r.process.disk.wholeFrom = r.machine.WholeFrom()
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
	for _, order := range effects.Copies {
		if b := w.ledger.bids[order.Ref.ID]; p.disk.holds(b) {
			w.logf("%v => %v repair of %v", p, w.relays[order.To], b)
			w.transmit(p.relay, w.relays[order.To], forRepair{}, transferTime(b.transactionBytes()), func(peer *process) { peer.repairer.keep(b, order) })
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
