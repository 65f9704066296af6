package turns

import (
	"slices"
	"time"
)

// next returns a ticket that may start now, or nil.
func (l *Line) next() *entry {
	var begun []*entry
	var placed [lanes]int
	all := 0
	for _, e := range l.open {
		if e.Stage != Waiting {
			begun = append(begun, e)
		}
		if e.hasPlace() {
			placed[e.Lane]++
			all++
		}
	}
	var first [lanes]*entry
	for _, e := range l.open {
		if e.Stage == Waiting && (first[e.Lane] == nil || l.overtakes(e, first[e.Lane])) && !l.heldBack(e, begun) {
			first[e.Lane] = e
		}
	}
	// Only believed bids count against believed bids, so no other can keep the best one waiting.
	limit := l.capacity.limit(l.now)
	if first[Believed] != nil && placed[Believed] < limit {
		if l.OpensAt = l.nextStart(begun, limit); l.now >= l.OpensAt {
			return first[Believed]
		}
	}
	for lane := Listed; lane < lanes; lane++ {
		due := placed[lane] == 0 && (all < limit || l.now >= l.restsUntil[lane])
		if e := first[lane]; e != nil && (due || all < limit/2 || (lane == Listed || l.now >= l.reservedUntil) && l.hasWaitedAlone(e)) {
			return e
		}
	}
	return nil
}

// nextStart spreads the last half of the places over the time until one is free again.
// Blocks that start together end together, and a bid that just misses them would wait for a whole run.
func (l *Line) nextStart(begun []*entry, limit int) time.Duration {
	var starts []time.Duration
	for _, e := range begun {
		if e.Lane == Believed && e.hasPlace() {
			starts = append(starts, e.startedAt)
		}
	}
	if len(starts) < max(limit/2, 1) {
		return 0
	}
	latest := slices.Max(starts)
	return latest + (slices.Min(starts)+l.capacity.usual-latest)/time.Duration(limit-len(starts)+1)
}

// hasWaitedAlone keeps a few senders of blocks that hang from shutting the rest out of a simulator that may be idle.
func (l *Line) hasWaitedAlone(e *entry) bool {
	begun := func(other *entry) bool { return other.Lane == e.Lane && other.Stage == Running }
	return e.company == 0 && l.now-e.cameAt >= lonePatience && l.count(begun) < maxBegun
}

func (e *entry) hasPlace() bool { return e.Stage == Running && !e.hung }

// passedOver reports whether a believed bid has waited so long that a better one should have been valid by now, or that it may soon be refused.
// One that has been followed earns nothing by waiting, or a busy simulator would pass only bids that are gone.
func (l *Line) passedOver(e *entry) bool {
	return e.Lane == Believed && !e.followed && l.now-e.cameAt > min(max(lonePatience, overdue*l.capacity.usual), WaitLimit/2)
}

// overtakes reports whether a ticket goes before an earlier one of its lane.
func (l *Line) overtakes(e, earlier *entry) bool {
	if e.suspect != earlier.suspect {
		return earlier.suspect
	}
	if l.passedOver(e) != l.passedOver(earlier) {
		return l.passedOver(e)
	}
	if e.Lane != Believed || l.passedOver(e) && e.company != earlier.company {
		return e.company < earlier.company
	}
	return e.Key == earlier.Key && e.Rank.Beats(&earlier.Rank)
}

// heldBack reports whether work in hand will probably spare a bid its run: that on the same bid, or on a better one.
// A turn in a lesser lane is the sender's way back to credit, so no better bid takes it away.
func (l *Line) heldBack(e *entry, begun []*entry) bool {
	if slices.ContainsFunc(begun, func(twin *entry) bool { return twin.Question == e.Question }) {
		return true
	}
	running := func(b *entry) bool {
		return !l.passedOver(e) && b.Lane == Believed && b.hasPlace() && !b.suspect && !b.Replaceable && b.Key == e.Key && b.Rank.Beats(&e.Rank)
	}
	valid := func(b bar) bool {
		return (b.sure || !l.passedOver(e)) && l.now < b.until && b.key == e.Key && b.rank.Beats(&e.Rank)
	}
	return e.Lane == Believed && (slices.ContainsFunc(begun, running) || slices.ContainsFunc(l.bars, valid))
}
