package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// moment is a point in the protocol at which a fault would hurt most.
type moment struct {
	kind  momentKind
	relay *relay
	// A moment concerns a bid, or else a slot's claim.
	bid  *bid
	slot auction.Slot
}

type momentKind uint8

const (
	receiptIssued momentKind = iota
	voteCast
	bidAcked
	headerServed
	claimGranted
	blockReleased
	promiseSaved
)

// plot is a set of faults aimed at a moment, by an adversary who sees inside every relay.
type plot struct {
	name   string
	on     momentKind
	odds   float64
	spring func(*world, moment)
}

func allPlots() []plot {
	return []plot{
		{"fault after a receipt", receiptIssued, 0.1, (*world).strikeActor},
		{"fault after a vote", voteCast, 0.05, (*world).strikeActor},
		{"fault after an acknowledgement", bidAcked, 0.3, (*world).strikeActor},
		{"fault after a header", headerServed, 0.8, (*world).strikeActor},
		{"fault after a claim", claimGranted, 0.3, (*world).strikeActor},
		{"bid hidden as it is stored", receiptIssued, 0.2, (*world).deafenSome},
		{"bid hidden once acknowledged", bidAcked, 0.4, (*world).hideBid},
		{"voters forget a vote", voteCast, 0.3, (*world).forgetVotes},
		{"voters forget an acknowledged bid", bidAcked, 0.4, (*world).forgetBid},
		{"voters forget a claim", blockReleased, 0.8, (*world).forgetClaim},
		{"holders lost after a header", headerServed, 0.9, (*world).strandPayload},
		{"blackout after a header", headerServed, 0.8, (*world).blackout},
		{"restart, then crash", headerServed, 0.8, (*world).restartThenCrash},
		{"a few machines far ahead", bidAcked, 0.3, (*world).runAhead},
		{"clocks step back after a vote", voteCast, 0.2, (*world).rewindClocks},
		{"a quorum forgets the slot", bidAcked, 0.3, (*world).forgetSlot},
		{"down across a reorg back", bidAcked, 0.5, (*world).missReorgBack},
		{"down as a payload is withheld", bidAcked, 0.5, (*world).missWithholding},
		{"restarts in turn", bidAcked, 0.3, (*world).restartInTurn},
	}
}

// reach tells the adversary of a moment.
func (w *world) reach(m moment) {
	c := &w.chaos
	if c.over {
		return
	}
	if m.kind == bidAcked && slices.Contains(c.hunted, m.bid) {
		w.after(0, func() { w.hideBid(m) })
	}
	c.ambushes = slices.DeleteFunc(c.ambushes, func(p plot) bool {
		if p.on == m.kind {
			w.after(0, func() { p.spring(w, m) })
		}
		return p.on == m.kind
	})
	for _, p := range c.plots {
		if p.on == m.kind && c.plotsLeft > 0 && w.now >= c.nextPlot && w.chance(p.odds) {
			c.plotsLeft, c.nextPlot = c.plotsLeft-1, w.now+pick(w.dice, 0, time.Second, 2*time.Second)
			w.count("plot: " + p.name)
			w.logf("PLOT %s", p.name)
			w.after(0, func() { p.spring(w, m) })
		}
	}
}

func (w *world) strikeActor(m moment) { w.strike(only(m.relay)) }

// blackout stops every relay for a moment, with its disk and its machine's memory intact.
func (w *world) blackout(moment) { stopping(crash).strike(w, everyone, w.upTo(20*ms)) }

// restartThenCrash leaves a bare quorum, of which one voter has only just restarted.
func (w *world) restartThenCrash(moment) {
	core, span := w.pickCore(), w.upTo(10*ms)
	w.stop(pick(w.dice, slices.DeleteFunc(w.named(w.roster.AllVoters()), core.others)...), crash, span)
	w.after(span, func() {
		if !w.chaos.over {
			stopping(crash).strike(w, core.others, w.between(1200*ms, longestFault))
		}
	})
}

// missReorgBack takes a bid's parent off the chain, and puts it back while a relay that saw it go is down.
func (w *world) missReorgBack(m moment) {
	key := m.bid.Key
	if w.chain.head[key.Slot] != key {
		return
	}
	w.reorg(w.newKey(key.Slot))
	w.after(50*ms, func() {
		if !w.chaos.over {
			w.stop(m.relay, crash, 50*ms)
		}
		w.reorg(key)
		w.after(settleTime+100*ms, func() { w.askHeader(m.relay, key, nil, nil) })
	})
}

// missWithholding has the chain leave out the payload that a bid is built on, while most regions are down.
func (w *world) missWithholding(m moment) {
	key := m.bid.Key
	if w.chain.head[key.Slot] != key || !w.mayLackPayload(key) {
		return
	}
	for _, r := range w.list(w.minorityOfRegions(shuffled(w.dice, w.relays)).others) {
		w.stop(r, crash, w.between(50*ms, 500*ms))
	}
	w.reorg(w.withPayload(key, false))
}

// restartInTurn has each relay of most regions resume from its checkpoint, one after another.
func (w *world) restartInTurn(moment) {
	for i, r := range w.list(w.minorityOfRegions(shuffled(w.dice, w.relays)).others) {
		w.after(time.Duration(i)*20*ms, func() {
			if !w.chaos.over {
				w.stop(r, crash, 10*ms)
			}
		})
	}
}

// knowing returns the relays whose registers are now at least as high as a bid.
func (w *world) knowing(b *bid) group {
	return only(w.list(func(r *relay) bool {
		if !r.up() {
			return false
		}
		for _, a := range r.process.node.Status(r.clocks()).Auctions {
			if a.Key == b.Key && a.Top != nil && !b.Rank.Beats(&a.Top.Rank) {
				return true
			}
		}
		return false
	})...)
}

// deafenSome makes some relays miss a bid's receipts, so that they depend on gossip.
func (w *world) deafenSome(m moment) {
	w.chaos.hunted = append(w.chaos.hunted, m.bid)
	w.cut(only(m.relay), only(w.list(func(r *relay) bool { return r != m.bid.entry && w.chance(0.7) })...), w.between(100*ms, 400*ms))
}

// hideBid silences those who know of a bid, until about when it must be served.
func (w *world) hideBid(m moment) {
	knowing := w.knowing(m.bid)
	w.cut(knowing, knowing.others, w.between(100*ms, 900*ms))
}

// forgetVotes restarts the first voters for a bid, and keeps the entry relay from
// reminding anyone until they may have recovered.
func (w *world) forgetVotes(m moment) {
	w.chaos.hunted = append(w.chaos.hunted, m.bid)
	entry := only(m.bid.entry)
	w.cut(entry, entry.others, w.between(200*ms, 2*time.Second))
	knowing := w.knowing(m.bid)
	for _, r := range w.list(func(r *relay) bool { return knowing(r) && !entry(r) }) {
		w.stop(r, w.someDamage(), w.upTo(20*ms))
	}
	// Receipts on their way would tell the rest.
	w.cut(entry.others, entry.others, w.between(20*ms, 100*ms))
}

func (w *world) forgetBid(m moment) { w.restartSome(w.knowing(m.bid)) }

// forgetSlot waits until a bid must be served, and takes from a quorum every record
// of its slot: their disks, their clocks and their feeds.
func (w *world) forgetSlot(m moment) {
	witness := only(pick(w.dice, w.named(w.roster.AllVoters())...))
	victims, span := pick(w.dice, w.pickCore(), witness.others, everyone), w.between(time.Second, longestFault)
	w.after(staleLimit, func() {
		if w.chaos.over {
			return
		}
		if w.chance(0.5) {
			w.partition(victims, span)
		}
		w.blindToSlot(victims, m.bid.Key.Slot, span)
		for _, r := range w.list(victims) {
			w.after(w.upTo(100*ms), func() { w.askHeader(r, m.bid.Key, nil, nil) })
		}
		w.after(w.upTo(span), func() {
			if !w.chaos.over {
				w.readBackAtRandom()
			}
		})
	})
}

func (w *world) blindToSlot(victims group, slot auction.Slot, span time.Duration) {
	for _, r := range w.list(victims) {
		w.stop(r, wipe, w.upTo(20*ms))
		w.stepClock(r, w.slotStart(slot-1)-w.now-time.Second, span)
		w.stallFeed(r, span)
	}
}

func (w *world) forgetClaim(m moment) {
	w.restartSome(only(w.list(func(r *relay) bool { return r.up() && r.process.claimedSlot == m.slot })...))
}

// restartSome restarts some of those who know something, and silences the others.
func (w *world) restartSome(knowing group) {
	share := pick(w.dice, 0.3, 0.6, 1)
	restarted := only(w.list(func(r *relay) bool { return knowing(r) && w.chance(share) })...)
	silenced := group(func(r *relay) bool { return knowing(r) && !restarted(r) })
	w.cut(silenced, silenced.others, w.between(500*ms, longestFault))
	for _, r := range w.list(restarted) {
		w.stop(r, w.someDamage(), w.upTo(200*ms))
	}
}

// playBothSides gets one block claimed by a bare quorum while the rest hold another,
// and then restarts a voter of the quorum within reach of both sides.
func (w *world) playBothSides(first, second *block) {
	if w.chaos.over {
		return
	}
	core := w.pickCore()
	turncoat := pick(w.dice, slices.DeleteFunc(w.named(w.roster.AllVoters()), core.others)...)
	loyal := func(r *relay) bool { return core(r) && r != turncoat }
	wait := w.between(200*ms, 500*ms)
	w.partition(core, wait)
	w.cut(loyal, core.others, longestFault)
	w.cut(core.others, loyal, longestFault)
	w.deliver(first, pick(w.dice, w.list(loyal)...), true)
	w.deliver(second, pick(w.dice, w.list(core.others)...), true)
	w.after(wait, func() {
		if !w.chaos.over {
			w.stop(turncoat, w.someDamage(), 0)
		}
	})
}

func (w *world) someDamage() damage {
	return pick(w.dice, crash, crash, powerLoss, powerLoss, wipe, rollBack, snapshot)
}

// strandPayload cuts off as many holding regions as it can, and kills the serving relay or a remaining holder.
func (w *world) strandPayload(m moment) {
	holders := shuffled(w.dice, m.bid.syncedAt)
	span := w.between(1200*ms, longestFault)
	cutOff := w.minorityOfRegions(holders)
	w.partition(cutOff, span)
	victim := m.relay
	if left := slices.DeleteFunc(holders, cutOff); len(left) > 0 && w.chance(0.7) {
		victim = left[0]
	}
	w.stop(victim, w.someDamage(), span)
	if w.chance(0.5) {
		w.stopSpareHolders(m.bid, cutOff, span)
	}
}

// stopSpareHolders stops as many of a bid's holders as their regions can lose and still count.
func (w *world) stopSpareHolders(b *bid, spared group, span time.Duration) {
	for _, holder := range b.syncedAt {
		voters := w.named(w.roster.Voters(holder.Region))
		up := slices.DeleteFunc(slices.Clone(voters), func(r *relay) bool { return !r.up() })
		if holder.up() && !spared(holder) && most(len(up)-1, len(voters)) {
			w.stop(holder, w.someDamage(), span)
		}
	}
}

// runAhead sets a minority of the machines' clocks, and with them their beacon nodes, a minute ahead, and restarts
// some relays meanwhile. No later auction is given up for it, which is why it happens only once.
func (w *world) runAhead(moment) {
	w.chaos.plotsLeft = 0
	var fast []*relay
	for _, r := range shuffled(w.dice, w.relays)[:pick(w.dice, 1, 2, 2, 3)] {
		ahead := func(v *relay) bool { return v.Voter && (v == r || slices.Contains(fast, v) || v.isFarAhead()) }
		if !w.isQuorum(ahead) && 2*len(w.list(ahead)) < len(w.roster.AllVoters()) {
			fast = append(fast, r)
		}
	}
	excused, span := w.chaos.furthestAhead, w.between(100*ms, longestFault)
	for _, r := range fast {
		w.stepClock(r, time.Minute, span)
		w.after(w.upTo(span), func() {
			if head := r.feed.head; r.skewed.active() && head != nil && !r.feed.stalled.active() {
				r.turnTo(w.keyOn(w.slotOnSale(w.now+time.Minute), head.hash, parent{chainBlock: head, named: head.root}))
			}
		})
	}
	w.chaos.furthestAhead = excused
	for _, restarted := range w.list(pick(w.dice, only(), only(fast...), everyone, w.someRelays())) {
		w.stop(restarted, w.someDamage(), w.upTo(50*ms))
	}
}

// rewindClocks puts the visible-at times that have been stamped far into the future.
func (w *world) rewindClocks(moment) {
	by, span := -w.between(200*ms, 2*time.Second), w.between(500*ms, longestFault)
	for _, r := range w.list(pick(w.dice, everyone, w.someRelays())) {
		w.stepClock(r, by, span)
	}
}
