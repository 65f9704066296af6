package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
)

// harm is one thing that is wrong for a while.
type harm struct {
	// victims is empty for a harm that cannot outlast the first act.
	victims []*relay
	undo    func()
}

// inflict keeps a trouble going for a span, and then calls restore, if given.
func (w *world) inflict(span time.Duration, t *trouble, restore func(), victims ...*relay) {
	t.begin()
	w.chaos.struck.flash(w.now)
	w.chaos.changed.flash(w.now)
	h := &harm{victims: victims}
	h.undo = func() {
		h.undo = nil
		t.end(w.now)
		w.chaos.changed.flash(w.now)
		if restore != nil {
			restore()
		}
	}
	w.chaos.harms = append(w.chaos.harms, h)
	w.after(span, func() {
		if h.undo != nil && !w.chaos.over {
			h.undo()
		}
	})
}

// degrade is inflict for a harm that may cost agreement for as long as it lasts.
func (w *world) degrade(span time.Duration, t *trouble, restore func(), victims ...*relay) {
	w.inflict(span, t, restore, victims...)
	w.inflict(span, &w.chaos.degraded, nil, victims...)
}

// heal ends every harm that lies within a group.
func (w *world) heal(g group) {
	for _, h := range w.chaos.harms {
		if h.undo != nil && !slices.ContainsFunc(h.victims, g.others) {
			h.undo()
		}
	}
}

// damage is what a stop does to a relay's disk.
type damage string

const (
	crash     damage = "crash"
	powerLoss damage = "power loss"
	wipe      damage = "wiped disk"
	// A copy of the files is put back by a rollBack, and a copy of the disk's blocks by a snapshot.
	rollBack damage = "rolled-back disk"
	snapshot damage = "restored snapshot"
)

func (w *world) stop(r *relay, how damage, span time.Duration) {
	keep := 0
	if how == rollBack || how == snapshot {
		keep = w.random.IntN(len(r.disk.log) + 1)
	}
	w.stopAndKeep(r, how, keep, span)
}

// stopAndKeep is stop with the number of writes that a disk which is put back keeps.
func (w *world) stopAndKeep(r *relay, how damage, keep int, span time.Duration) {
	putBack := how == wipe || how == rollBack || how == snapshot
	if putBack && !w.mayLose(r, r.disk.rostersAfter(keep), how) {
		w.count("spared: the last record, from a " + string(how))
		how, putBack = powerLoss, false
	}
	w.logf("FAULT %s at %v, for %v", how, r, span)
	r.kill()
	r.disk.endSave(how != powerLoss && w.chance(0.5))
	r.memoryIntact = r.memoryIntact && how == crash
	if how != crash {
		r.disk.unsynced, r.checkpoint = nil, nil
	}
	if putBack {
		r.disk.rollBack(keep)
		r.disk.restored, r.snapshotted = how == snapshot, r.snapshotted || how == snapshot
		r.disk.behind = how == snapshot
		r.disk.damaged.flash(w.now)
	}
	r.mayLoseNotices(putBack)
	if how == rollBack {
		r.disk.noticeCopy()
	}
	w.inflict(span, &r.down, r.start, r)
}

// killAll stops a group for good.
func (w *world) killAll(g group) {
	w.logf("FAULT the end of %v", w.list(g))
	w.chaos.struck.flash(w.now)
	w.chaos.changed.flash(w.now)
	for _, r := range w.list(g) {
		r.down.begin()
		r.kill()
	}
}

func (r *relay) kill() {
	if r.up() {
		r.process.killed, r.process.killedAt = true, r.world.now
	}
}

func (w *world) pause(r *relay, span time.Duration) {
	w.logf("FAULT pause at %v, for %v", r, span)
	w.inflict(span, &w.chaos.delayed, nil, r)
	w.degrade(span, &r.paused, func() {
		if r.up() {
			r.process.resume()
			w.probe(r)
		}
	}, r)
}

// cut loses whatever one group sends to another, including what is on its way.
func (w *world) cut(from, to group, span time.Duration) {
	senders, receivers := w.list(from), w.list(to)
	w.logf("FAULT cut from %v to %v, for %v", senders, receivers, span)
	for _, a := range senders {
		for _, b := range receivers {
			if a != b {
				w.degrade(span, &w.link(a, b).cut, nil, a, b)
			}
		}
	}
}

// congest makes whatever one group sends to the rest arrive late, all by the same amount.
func (w *world) congest(from group, lag, span time.Duration) { w.worsen(from, lag, 0, span) }

// worsen is congest that also loses a share.
func (w *world) worsen(from group, lag time.Duration, loss float64, span time.Duration) {
	w.logf("FAULT %v of lag and %.2f of loss from %v, for %v", lag, loss, w.list(from), span)
	w.inflict(span+lag, &w.chaos.delayed, nil)
	w.degrade(span, &w.net.stormy, func() { w.addLag(from, -lag, 0) })
	w.addLag(from, lag, loss)
}

func (w *world) addLag(from group, lag time.Duration, loss float64) {
	for _, a := range w.list(from) {
		for _, b := range w.list(from.others) {
			l := w.link(a, b)
			l.lag, l.loss = l.lag+lag, loss
		}
	}
}

func (w *world) partition(side group, span time.Duration) {
	w.cut(side, side.others, span)
	w.cut(side.others, side, span)
}

func (w *world) cutOneWay(victims group, span time.Duration) {
	victims = pick(w.dice, victims, victims.others)
	w.cut(victims, victims.others, span)
}

func (w *world) storm(sky weather, span time.Duration) {
	w.logf("FAULT %v, for %v", sky, span)
	w.net.weather = sky
	w.inflict(span+sky.longestDelay, &w.chaos.delayed, nil)
	w.degrade(span, &w.net.stormy, func() { w.net.weather = weather{} })
}

func (w *world) stepClock(r *relay, by, span time.Duration) {
	if w.chaos.sparesLastRecord && !w.chaos.rewinds {
		by = by.Abs()
	}
	w.logf("FAULT clock of %v steps by %v, for %v", r, by, span)
	r.skew += by
	w.inflict(span, &r.skewed, func() { r.skew -= by })
	w.inflict(span, &w.chaos.skewed, nil)
	w.chaos.furthestAhead += max(r.skew-w.chaos.furthestAhead, 0)
}

func (w *world) slowDisk(r *relay, span time.Duration) {
	w.logf("FAULT slow disk at %v, for %v", r, span)
	w.inflict(span, &r.disk.slow, nil, r)
}

func (w *world) failDisk(r *relay, span time.Duration) {
	w.logf("FAULT failing disk at %v, for %v", r, span)
	notice := func() {
		if r.up() {
			r.process.checkWritable()
		}
	}
	w.inflict(span, &r.disk.failing, notice, r)
	notice()
}

// corrupt has a running relay find that one of its latest bids is unreadable, and drop it.
func (w *world) corrupt(r *relay, _ time.Duration) {
	held := slices.DeleteFunc(slices.Clone(r.disk.log), func(wr *write) bool { return wr.bid == nil })
	if len(held) == 0 || !r.up() || r.paused.active() {
		return
	}
	b := pick(w.dice, held[max(len(held)-3, 0):]...).bid
	w.logf("FAULT corrupt copy of %v at %v", b, r)
	r.disk.drop(b)
	r.disk.damaged.flash(w.now)
	r.process.step(node.Damaged{Before: b.Key.Slot + 1})
	if repairer := r.process.repairer; repairer != nil {
		repairer.step(func(time.Duration) { repairer.machine.Damaged(repair.Span{First: b.Key.Slot, Last: b.Key.Slot}) })
	}
}

func (w *world) lagFeed(r *relay, span time.Duration) {
	w.logf("FAULT lagging feed at %v, for %v", r, span)
	w.inflict(span, &r.feed.lagging, nil, r)
}

func (w *world) stallFeed(r *relay, span time.Duration) {
	w.logf("FAULT stalled feed at %v, for %v", r, span)
	notice := func() {
		held := r.feed.held
		r.feed.held = nil
		for _, n := range held {
			r.tell(n)
		}
		if r.up() {
			r.process.follow()
		}
	}
	w.inflict(span, &r.feed.stalled, notice, r)
	notice()
}

func (w *world) breakStream(r *relay, span time.Duration) {
	w.logf("FAULT broken event stream at %v, for %v", r, span)
	notice := func() {
		if r.up() {
			r.process.follow()
		}
	}
	w.inflict(span, &r.feed.broken, notice, r)
	notice()
}

func (w *world) denyBlocks(r *relay, span time.Duration) {
	w.logf("FAULT the beacon node of %v denies its blocks, for %v", r, span)
	w.inflict(span, &r.feed.blockless, nil, r)
}
