package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/repair/repairtest"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

// disk is a log of synced writes, and the writes that are waiting for a sync.
type disk struct {
	// declines, if set, picks the bids that its relay will not hold, as one does that has missed a fork.
	declines func(*auction.Bid) bool
	// stuckUntil is when the last write of its rosters that takes over stuckAfter is done, which may be long after it was slow.
	stuckUntil time.Duration
	log        []*write
	unsynced   []*write
	// bids, staged, slot and rosters are what the log adds up to.
	bids, staged map[*bid]bool
	slot         auction.Slot
	rosters      []membership.Record

	// restored is set while rosters is as a snapshot left it.
	restored bool
	// behind is set while slot is. A voter may write its rosters again long before it has recovered.
	behind bool

	// wholeFrom and mark are what repair last said of the bids.
	wholeFrom auction.Slot
	mark      uint64
	// kept is the store's record, made at keptAt, of the slot from which it has lost nothing.
	kept   auction.Slot
	keptAt time.Duration
	// proofs outlast even a wipe here, since no stale one may do harm.
	proofs repairtest.Proofs
	sales  []delivery.KeptSale
	// salesLost is set once some cannot be read.
	salesLost bool
	// saleTime, if set, is how long a sale takes to sync.
	saleTime time.Duration
	// listed counts the bids in its inventories.
	listed int

	slow, failing trouble
	// syncTime, if set, is what each sync takes. They come one at a time, the latest ending at busyUntil.
	syncTime, busyUntil time.Duration
	// damaged is set when synced writes are lost.
	damaged trouble
}

// write is a bid or the rosters in hand.
type write struct {
	bid     *bid
	staged  bool
	rosters []membership.Record
}

func newDisk() disk { return disk{bids: map[*bid]bool{}, staged: map[*bid]bool{}} }

// holds reports whether a bid is on the disk as a valid one, and has whether it is there at all.
func (d *disk) holds(b *bid) bool { return d.bids[b] }
func (d *disk) has(b *bid) bool   { return d.bids[b] || d.staged[b] }

func (d *disk) apply(wr *write) {
	d.log = append(d.log, wr)
	if wr.rosters != nil {
		d.rosters, d.restored = wr.rosters, false
		for _, record := range wr.rosters {
			d.slot, d.behind = max(d.slot, record.Recovery.Slot), d.behind && record.Recovery.Slot <= d.slot
		}
	}
	if wr.staged {
		d.staged[wr.bid] = true
	} else if wr.bid != nil {
		d.bids[wr.bid] = true
	}
}

// rollBack keeps only the first writes. Keeping none wipes the disk.
func (d *disk) rollBack(keep int) {
	kept := d.log[:keep]
	d.log, d.unsynced, d.bids, d.slot, d.rosters = nil, nil, map[*bid]bool{}, 0, nil
	clear(d.staged)
	d.sales = nil
	for _, wr := range kept {
		d.apply(wr)
	}
}

// rostersAfter returns the records that the first writes add up to.
func (d *disk) rostersAfter(writes int) []membership.Record {
	for _, wr := range slices.Backward(d.log[:writes]) {
		if wr.rosters != nil {
			return wr.rosters
		}
	}
	return nil
}

// noticeCopy does what package datadir does on finding that the files are a copy.
func (d *disk) noticeCopy() {
	if records := slices.Clone(d.rosters); records != nil {
		for i := range records {
			records[i].Doubt()
		}
		d.apply(&write{rosters: records})
	}
}

// endSave has a crash decide a save of the rosters that is under way, as no later run can overtake one.
func (d *disk) endSave(lands bool) {
	d.unsynced = slices.DeleteFunc(d.unsynced, func(wr *write) bool {
		if wr.rosters != nil && lands {
			d.apply(wr)
		}
		return wr.rosters != nil
	})
}

func (d *disk) drop(b *bid) {
	d.log = slices.DeleteFunc(d.log, func(wr *write) bool { return wr.bid == b })
	delete(d.bids, b)
	delete(d.staged, b)
}

// keptFrom is zero once damage has removed the record.
func (d *disk) keptFrom() auction.Slot {
	if !d.damaged.absentSince(d.keptAt) {
		return 0
	}
	return d.kept
}

func (d *disk) soundSince(at time.Duration) bool {
	return d.slow.absentSince(at) && d.failing.absentSince(at)
}

func (r *relay) diskTime(usual time.Duration) time.Duration {
	if d, now := &r.disk, r.world.now; d.syncTime > 0 {
		if d.busyUntil <= now+d.syncTime { // or it shares the sync that is next
			d.busyUntil = max(d.busyUntil, now) + d.syncTime
		}
		return d.busyUntil - now
	}
	if r.disk.slow.active() {
		return r.world.between(20*ms, 1500*ms)
	}
	return r.world.between(usual/2, usual)
}

// volume is storage of limited speed that all the disks share, as the machines of one host do.
type volume struct {
	// bytesPerSecond is zero if the disks are apart.
	bytesPerSecond int
	busyUntil      time.Duration
	longestWait    time.Duration
}

// queue returns how long a write waits for the volume.
func (v *volume) queue(bytes int, now time.Duration) time.Duration {
	if v.bytesPerSecond == 0 {
		return 0
	}
	v.busyUntil = max(v.busyUntil, now) + time.Duration(bytes)*time.Second/time.Duration(v.bytesPerSecond)
	v.longestWait = max(v.longestWait, v.busyUntil-now)
	return v.busyUntil - now
}

// cost returns the bytes that a write adds. A repeated bid adds none.
func (d *disk) cost(wr *write) int {
	if wr.bid == nil || d.has(wr.bid) || slices.ContainsFunc(d.unsynced, func(other *write) bool { return other.bid == wr.bid }) {
		return 0
	}
	return wr.bid.transactionBytes()
}

// sync makes a write durable after a while. The write survives a crash in the
// meantime, but not a power loss.
func (r *relay) sync(wr *write, done func(synced bool)) {
	d := &r.disk
	queued := r.world.volume.queue(d.cost(wr), r.world.now)
	d.unsynced = append(d.unsynced, wr)
	takes := queued + r.diskTime(max(3*ms, r.world.costs.sync))
	if wr.bid == nil && d.slow.active() && takes > stuckAfter {
		d.stuckUntil = max(d.stuckUntil, r.world.now+takes)
	}
	r.world.after(takes, func() {
		at := slices.Index(d.unsynced, wr)
		if at < 0 {
			return
		}
		d.unsynced = slices.Delete(d.unsynced, at, at+1)
		if !d.failing.active() {
			d.apply(wr)
			if wr.bid != nil {
				wr.bid.noteSynced(r, wr.staged)
			}
		}
		done(!d.failing.active())
	})
}

func (p *process) persist(job replication.Persist) {
	report := func(synced bool) { p.stepAfter(0, node.Persisted{Persist: job, Synced: synced}) }
	if b := p.payload(job.Bid.Ref()); b != nil && (p.disk.declines == nil || !p.disk.declines(job.Bid)) {
		if b.flaw != nil && !job.Unproved() {
			p.world.violate(Truthful, "%v stored %v as a valid bid", p, b)
		}
		p.sync(&write{bid: b, staged: job.Unproved()}, report)
	} else {
		report(false)
	}
}

func (p *process) lookUp(lookup delivery.Lookup) {
	if p.disk.failing.active() && p.world.chance(0.5) {
		return
	}
	found := node.LookedUp{Lookup: lookup}
	found.OnDisk, found.Staged = p.copiesOf(lookup.Slot, lookup.BlockHash)
	if row := p.deliveredRow(lookup); row != nil {
		found.Delivered, found.Lookup.Settled = row.ID, row.valueStated
	}
	found.Lookup.RefilledAt, found.Lookup.KeptFrom = p.refilledAt(), p.disk.keptFrom()
	p.stepAfter(p.diskTime(ms/4), found)
}

// refilledAt is what repair would say. Where that does not run, no loss is ever made good.
func (p *process) refilledAt() *auction.Slot {
	if p.repairer != nil && p.repairer.machine.WholeFrom() != repair.Refilling {
		return new(p.repairer.machine.WholeFrom())
	} else if p.repairer == nil && p.disk.damaged.absentSince(-time.Hour) {
		return new(auction.Slot(0))
	}
	return nil
}

func (p *process) copiesOf(slot auction.Slot, block auction.Hash) (valid, staged []*auction.Bid) {
	for _, b := range p.world.ledger.byBlock[block] {
		if b.Key.Slot == slot && p.disk.holds(b) {
			valid = append(valid, &b.Bid)
		} else if b.Key.Slot == slot && p.disk.has(b) {
			staged = append(staged, &b.Bid)
		}
	}
	return valid, staged
}

// deliveredRow returns the lowest bid recorded for a block, of those that the tables are sure to have brought here.
func (p *process) deliveredRow(lookup delivery.Lookup) (row *bid) {
	w := p.world
	for _, b := range w.ledger.byBlock[lookup.BlockHash] {
		arrived := b.recorder != nil && w.now >= b.recordedAt+settleTime && w.steadySince(b.recordedAt) && w.side(p.relay, b.recordedAt)(b.recorder)
		if arrived && b.Key.Slot == lookup.Slot && (row == nil || row.Rank.Beats(&b.Rank)) {
			row = b
		}
	}
	return row
}

// checkWritable tells the node of its disk's state, a little late as in real life.
func (p *process) checkWritable() {
	p.world.after(p.world.upTo(250*ms), func() {
		p.run(func() { p.step(node.Writable(!p.disk.failing.active())) })
	})
}
