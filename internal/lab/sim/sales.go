package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/records/sales"
)

// windowSlots is how many slots a relay has in memory.
const windowSlots = 3

// keepSale syncs a sale, unless its process ends first.
func (p *process) keepSale(e delivery.Keep) {
	takes := 3 * ms
	if p.disk.slow.active() {
		takes = time.Duration(20+numberOf(e.Root)*uint32(p.ID+1)*397%1480) * ms
	}
	p.world.after(max(takes, p.disk.saleTime, p.disk.syncTime), func() {
		synced := !p.killed && !p.disk.failing.active()
		if synced {
			p.disk.sales = append(p.disk.sales[max(len(p.disk.sales)+1-sales.MaxKept, 0):], e.KeptSale)
			signed := p.world.ledger.blocks[e.Root]
			signed.keptBy = append(signed.keptBy, p.relay)
		}
		p.stepAfter(0, node.SaleSynced{Keep: e, Synced: synced})
	})
}

func (p *process) recallSales() {
	for _, sale := range sales.Join(p.disk.sales) {
		if !slices.ContainsFunc(p.world.ledger.byBlock[sale.BlockHash], func(b *bid) bool { return b.valueStated }) {
			p.stepAfter(0, node.Kept{Sale: sale})
		}
	}
}

// recordedAs returns the bid that a row names. One with no ID states only a trace, which is true if a valid bid has it.
func (l *ledger) recordedAs(row delivery.Delivered) *bid {
	named := l.find(row.Bid)
	if !row.TraceOnly {
		return named
	}
	twins := slices.DeleteFunc(slices.Clone(l.byBlock[named.Rank.BlockHash]), func(b *bid) bool { return b.Key != named.Key || b.Rank != named.Rank })
	return twins[max(slices.IndexFunc(twins, func(b *bid) bool { return b.flaw == nil }), 0)]
}

// checkRecord judges a row. No fault excuses a false value.
func (w *world) checkRecord(p *process, row delivery.Delivered) {
	signed, recorded := w.ledger.released[turnOf(row.Bid.Key)], w.ledger.recordedAs(row)
	w.logf("%v records %v at %v, sure: %v", p, recorded, row.Value, row.Sure)
	if signed == nil || !signed.broadcast && !signed.swallowed || signed.badPayload || recorded.Rank.BlockHash != signed.BlockHash {
		w.violate(Recorded, "%v recorded %v, which was not published and imported", p, recorded)
		return
	}
	if signed.hasRow = true; row.TraceOnly && !row.Sure {
		if row.Value != signed.Worth.Least {
			w.violate(Recorded, "%v guesses %v for %v, which nobody has checked", p, row.Value, recorded)
		}
	} else {
		w.ledger.recorded = append(w.ledger.recorded, recorded)
		recorded.valueStated = recorded.valueStated || row.Sure
		if recorded.recorder == nil {
			recorded.recorder, recorded.recordedAt = p.relay, w.now
		}
		if recorded.flaw != nil || row.Value != recorded.Rank.Value {
			w.violate(Recorded, "%v recorded %v at %v, which is invalid", p, recorded, row.Value)
		}
	}
	switch rebid := len(w.ledger.byBlock[signed.BlockHash]) > 1; {
	case signed.unserved || w.signedOtherwise(signed): // no relay can know what a proposer got elsewhere
	case row.Sure && row.Value != signed.bid.Rank.Value:
		w.violate(Recorded, "%v states the value of %v, but the proposer signed %v", p, recorded, signed.bid)
	case !row.Sure && w.couldKnowValue(p, signed):
		w.violate(Recorded, "%v states no value for %v, though no other can have been signed", p, signed.bid)
	case !row.Sure && !rebid:
		w.count("excused: no value yet for a block bid once, as its holders were wiped or away")
	case rebid:
		w.count("checked: record of a block bid twice")
	}
}

// signedOtherwise reports whether a proposer has signed the same block for another of its bids too.
func (w *world) signedOtherwise(signed *block) bool {
	for _, other := range w.ledger.blocks {
		if other.BlockHash == signed.BlockHash && other.bid != signed.bid {
			return true
		}
	}
	return false
}

// couldKnowValue reports whether a row must have one: the block was bid once or states it, or every relay can say that it served no other.
func (w *world) couldKnowValue(p *process, signed *block) bool {
	since, bids := signed.firstSentAt, w.ledger.byBlock[signed.BlockHash]
	if !w.net.stormy.absentSince(since) || w.net.off || w.rosters.changing || !w.keepsTimeSince(since) {
		return false
	}
	side := w.side(p.relay, since)
	present := func(r *relay) bool {
		return side(r) && r.runningSince(w.slotStart(signed.Slot-1)-clockError) && r.process.firstOnSale < signed.Slot && r.disk.damaged.absentSince(signed.bid.offeredAt)
	}
	if len(bids) == 1 || signed.Worth != (auction.Span{}) {
		return signed.bid.acked() && w.isQuorum(present)
	}
	rival := func(b *bid) bool { return b.Rank.Value != signed.bid.Rank.Value && (b.served || b.announced) }
	remembered := w.slotOnSale(w.now+clockError) < signed.Slot+windowSlots
	return remembered && signed.bid.served && !slices.ContainsFunc(bids, rival) && !slices.ContainsFunc(w.relays, func(r *relay) bool { return !present(r) })
}

// checkKept demands that a timely block's payload leaves only once a quorum's disks have its sale, or the slot is half a second old.
func (w *world) checkKept(p *process, signed *block) {
	waited := w.now >= w.slotStart(signed.Slot)+stuckAfter
	if !waited && w.now < w.votesDueAt(signed.Slot)-stuckAfter && w.keepsTimeSince(w.now-time.Second) && !w.underSomeRoster(only(signed.keptBy...), most) {
		w.violate(Recorded, "%v released %v before a quorum's disks had the sale", p, signed.bid)
	}
}

// demandRows wants a row for each block that was released before the window's slots, if the healed quorum's disks have its sale and its bid.
func (w *world) demandRows(core group, newest auction.Slot) {
	owed := func(signed *block) bool {
		keeps := func(r *relay) bool {
			return core(r) && r.Voter && slices.ContainsFunc(r.disk.sales, func(s delivery.KeptSale) bool { return s.Root == signed.Root })
		}
		shown := signed.broadcast && !signed.invalid && !signed.unprovable && signed.importedBy == nil
		return shown && signed.Slot+windowSlots <= newest && !signed.unserved && !w.rosters.changing && slices.ContainsFunc(w.relays, keeps) && w.deliverable(signed.bid, core)
	}
	for _, signed := range slices.DeleteFunc(w.releasedBlocks(), func(b *block) bool { return !owed(b) }) {
		for giveUpAt := w.now + answerLimit; !signed.hasRow && w.now < giveUpAt; {
			w.runFor(100 * ms)
		}
		if w.count("checked: a released block has a row"); !signed.hasRow {
			w.violate(Recorded, "%v was released and imported, and has no row", signed.bid)
		}
	}
}

func (w *world) releasedBlocks() []*block {
	return slices.SortedFunc(maps.Values(w.ledger.released), func(a, b *block) int { return a.Root.Compare(b.Root) })
}

// demandValues ends the excuse of each block that was bid once. Only a quorum of disks that are gone, or damaged since its auction opened, can hide a second value.
func (w *world) demandValues(healed group) {
	for _, signed := range w.releasedBlocks() {
		lost := func(r *relay) bool { return !healed(r) || !r.disk.damaged.absentSince(w.slotStart(signed.Slot-1)) }
		if !signed.hasRow || len(w.ledger.byBlock[signed.BlockHash]) > 1 || !w.survives(signed.bid, healed) || w.underSomeRoster(lost, most) {
			continue
		}
		for giveUpAt := w.now + answerLimit; !signed.bid.valueStated && w.now < giveUpAt; {
			w.runFor(100 * ms)
		}
		if w.count("checked: a block bid once has its value in the end"); !signed.bid.valueStated {
			w.violate(Recorded, "%v was its block's only bid, and its row still has no value", signed.bid)
		}
	}
}

// loseSales reboots a voter, which then cannot read the sales that it has synced.
func (w *world) loseSales(r *relay) {
	w.stop(r, powerLoss, ms)
	r.disk.sales, r.disk.salesLost = nil, true
}
