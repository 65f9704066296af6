package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
)

// The checks in this file hold only under conditions, which docs/dev/conditions.md states in words.

const (
	deliveryLimit = time.Second
	rejoinLimit   = 3 * time.Second
	// settleTime is how long relays get to notice a change before they must agree.
	settleTime = time.Second
	// stuckAfter is how long a write may take before its voter is no help to a claim.
	stuckAfter = 500 * ms
	usualDrift = 0.0001
)

func (r *relay) runningSince(at time.Duration) bool {
	return r.up() && r.process.startedAt <= at && r.paused.absentSince(at)
}

// side returns the relays that have been able to help one relay since a time.
func (w *world) side(of *relay, since time.Duration) group {
	return func(r *relay) bool {
		return r.runningSince(since) && r.disk.soundSince(since) && w.linkedSince(of, r, since)
	}
}

// voting returns the voters that are now taking part in a slot.
func (w *world) voting(slot auction.Slot) group {
	return only(w.list(func(r *relay) bool {
		return r.up() && r.process.vouchesFrom <= slot && slot <= r.disk.slot && !r.sitsOut(slot)
	})...)
}

// sitsOut reports whether a voter has got back its vote for a slot's bids, but not for its signed block, since its disk
// may have lost such a vote. That never goes for a slot that was announced after it began to vouch.
func (r *relay) sitsOut(slot auction.Slot) bool {
	w := r.world
	lost := slices.ContainsFunc(r.disk.rosters, func(record membership.Record) bool { return slot < record.Recovery.ClaimsFrom })
	return lost && slot <= w.slotOnSale(r.process.vouchingSince+w.chaos.furthestAhead)+1
}

// expectDelivery demands the payload in a second, if the promise applies until then.
func (w *world) expectDelivery(d *attempt) {
	voting := w.voting(d.Slot)
	w.at(max(w.now, w.slotStart(d.Slot))+deliveryLimit, func() {
		if !w.isFaithful(d.block) || d.unserved || d.sentAt >= w.lateAt(d.Slot)-w.clockError() {
			return
		}
		if excuse := w.deliveryExcuse(d, voting); excuse != "" {
			w.excuses("no delivery in 1 s, as "+excuse, d.answer == nil || d.answer.Refusal != nil)
			return
		}
		w.count("checked: delivery in 1 s")
		if w.chaos.skewed.active() {
			w.count("checked: delivery with clocks out")
		}
		if d.answer == nil {
			w.violate(Delivered, "%v has not delivered %v in %v", d.process, d.bid, deliveryLimit)
		} else if d.answer.Refusal != nil {
			w.violate(Delivered, "%v refused to deliver %v: %v", d.process, d.bid, d.answer.Refusal)
		}
	})
}

// isFaithful reports whether a block is valid, takes its bid unchanged, and is its proposer's only one.
func (w *world) isFaithful(b *block) bool {
	return !b.invalid && b.Seal == b.bid.Seal && b.Key == b.bid.Key && b.BlockHash == b.bid.Rank.BlockHash && w.isUnrivalled(b)
}

// deliveryExcuse returns the first of P4's conditions that did not hold, if any.
func (w *world) deliveryExcuse(d *attempt, voting group) string {
	r, since := d.process.relay, d.sentAt
	side := w.side(r, since)
	// A bid's holders are a quorum, so any quorum whose disks are intact has a copy.
	intact := func(v *relay) bool { return side(v) && v.disk.damaged.absentSince(d.bid.offeredAt) }
	publishes := func(v *relay) bool { return side(v) && v.feed.soundSince(since-settleTime) && d.importedBy == nil }
	switch {
	case !side(r):
		return "the relay itself failed"
	case w.net.off || !w.isQuorum(func(v *relay) bool { return side(v) && voting(v) }):
		return "no quorum was in reach"
	case w.rosters.changing && !w.rosters.calm:
		return "the roster was changing"
	case !w.net.stormy.absentSince(since):
		return "links were lossy or slow"
	case !w.keepsTimeSince(since):
		return "network time may have been wrong"
	case !w.isQuorum(intact) && !w.deliverable(d.bid, side):
		return "every copy in reach was wiped"
	case !publishes(r) && !w.isQuorum(func(v *relay) bool { return publishes(v) && w.chaos.changed.absentSince(since-settleTime) }):
		return "beacon nodes had failed"
	case !w.provable(d):
		return "the publisher was lost and no node vouched in time"
	}
	return ""
}

// excuses counts the times that a check would have failed, but for a condition of its promise.
func (w *world) excuses(what string, applies bool) bool {
	if applies {
		w.count("excused: " + what)
	}
	return applies
}

// checkAvailable judges a refusal, since refusing everything would keep every other promise.
func (w *world) checkAvailable(p *process, key auction.Key, refusal *auction.Refusal, askedAt time.Duration) {
	since := askedAt - settleTime
	if refusal.Code != auction.Unavailable || !w.steadySince(since) || !p.runningSince(since) || w.net.off {
		return
	}
	vouched := func(k auction.Key) bool { return w.canVouch(p, k, since) }
	if refusal == gossip.Unvouched && w.excuses("a refusal, as no node in reach can vouch for the parent", !slices.ContainsFunc(w.rivals(key), vouched)) {
		return
	}
	side := w.side(p.relay, since)
	steady := func(r *relay) bool {
		return side(r) && r.process.vouchesFrom <= key.Slot && r.process.vouchingSince <= since
	}
	if !w.isQuorum(steady) {
		return
	}
	writes := func(r *relay) bool {
		return steady(r) && r.disk.stuckUntil <= askedAt-staleLimit && !r.sitsOut(key.Slot)
	}
	if strings.Contains(refusal.Detail, "too few voters can write") && w.excuses("a header, as voters' disks were stuck or lost", !w.isQuorum(writes)) {
		return
	}
	if strings.Contains(refusal.Detail, "beacon nodes disagree") && w.excuses("a header, as a higher bid was acknowledged on other attributes", slices.ContainsFunc(w.rivals(key), w.hasNoTrueAnswer)) {
		return
	}
	if !w.excuses("a refusal by a steady quorum, as feeds may disagree", w.mayBeDisputed(p, key)) {
		w.violate(Available, "%v refused %s with a steady quorum in reach: %v", p, describeKey(key), refusal)
	}
}

// mayBeDisputed reports whether feeds may disagree about a slot and parent, with no quorum known to settle it.
func (w *world) mayBeDisputed(p *process, key auction.Key) bool {
	rivals := w.rivals(key)
	// Only the block says which of two hashes is its payload, and so whether that came late or was withheld.
	denies := func(r *relay) bool {
		return (r.Voter || r == p.relay) && !r.feed.blockless.absentSince(w.now-settleTime-lookupRetry)
	}
	isEmpty := func(k auction.Key) bool { return k.Parent != w.chain.on[k].hash }
	if slices.ContainsFunc(rivals, isEmpty) && len(w.list(denies)) > 0 {
		return true
	}
	if len(rivals) == 1 && w.backEverywhereSince(p, rivals[0], w.now-settleTime) {
		return false
	}
	settled := func(k auction.Key) bool {
		return w.isTheAuction(k) && !w.excuses("a refusal by a steady quorum, as feeds may disagree (voters died with the news)", !w.quorumCouldTell(p, k))
	}
	return slices.ContainsFunc(rivals, func(k auction.Key) bool { return w.ledger.reorged[k] }) || len(rivals) > 1 && !slices.ContainsFunc(rivals, settled)
}

// quorumCouldTell reports whether a relay can know that a quorum announces an auction. A voter that died
// with the news counts only if it first had 400 ms to spread it, to a voter that has run ever since.
// One that has lost its disk tells nobody until it votes again, and then needs those 400 ms too.
func (w *world) quorumCouldTell(p *process, key auction.Key) bool {
	return w.isQuorum(func(r *relay) bool {
		if r.process == nil || r.up() && (r.process.vouchesFrom == math.MaxUint64 || r.process.silentUntil > w.now-staleLimit) {
			return false
		}
		since, live := r.process.view.remembers(key)
		if !live || r.up() {
			return live && since <= w.now-staleLimit
		}
		if since >= r.process.startedAt { // no earlier process can have told it
			if since = max(since, r.process.silentUntil); r.process.vouchesFrom == math.MaxUint64 {
				return false
			}
		}
		told := func(v *relay) bool {
			return v.runningSince(since) && w.linkedSince(v, r, since) && w.linkedSince(v, p.relay, w.now-settleTime)
		}
		heard := slices.ContainsFunc(w.named(w.roster.AllVoters()), told) && r.paused.absentSince(since) && w.net.stormy.absentSince(since)
		return heard && since+staleLimit <= r.process.killedAt
	})
}

// steadySince reports whether the only faults have been old ones that relays can
// work around: dead relays, bad feeds, and wrong clocks at up to a third of the voters.
func (w *world) steadySince(at time.Duration) bool {
	running := w.list(func(r *relay) bool { return r.Voter && r.up() })
	skewed := w.list(func(r *relay) bool { return r.Voter && !r.skewed.absentSince(at-clockMemory) })
	return !w.rosters.changing && w.drift <= usualDrift && w.farLoss == 0 && w.chaos.changed.absentSince(at) && w.chaos.degraded.absentSince(at) && 3*len(skewed) <= len(running)
}

// keepsTimeSince reports whether network time must be right: every wall clock is, or a steady network outvotes the wrong ones.
func (w *world) keepsTimeSince(at time.Duration) bool {
	return w.chaos.skewed.absentSince(at-clockMemory) || w.steadySince(at-settleTime)
}

// expectReady demands that a process is back in service in time, if a quorum is there to help it.
func (w *world) expectReady(p *process) {
	since, readyAt := w.now, host.Forever
	voting := w.voting(w.slotOnSale(since))
	var watch, demand func()
	watch = func() {
		switch {
		case p.killed || !p.runningSince(since) || w.now >= since+rejoinLimit:
		case p.node.Ready(p.clocks()) == nil:
			readyAt = w.now
		default:
			w.after(100*ms, watch)
		}
	}
	demand = func() {
		if p.killed || !w.canRejoin(p.relay, since, voting) {
			return
		}
		w.count("checked: back in 3 s")
		refusal := p.node.Ready(p.clocks())
		// A new fault may make any relay refuse for a moment. One that had come back then gets the same time as the others.
		struck := readyAt <= w.now && !w.chaos.struck.absentSince(max(readyAt, w.now-settleTime))
		if w.excuses("a relay that came back has just met a new fault, and is checked again", refusal != nil && struck) {
			readyAt = w.now
			w.after(settleTime, demand)
		} else if refusal != nil {
			w.violate(Rejoins, "%v is not ready %v after it started: %v", p, w.now-since, refusal)
		}
	}
	w.after(100*ms, watch)
	w.after(rejoinLimit, demand)
}

// canRejoin reports whether a relay has had a quorum of other voters in reach, and in reach of each other.
func (w *world) canRejoin(of *relay, since time.Duration, voting group) bool {
	side := w.side(of, since)
	helps := func(r *relay) bool { return r != of && side(r) && voting(r) }
	whole := func(r *relay) bool {
		return helps(r) && len(w.list(func(v *relay) bool { return helps(v) && !w.linkedSince(r, v, since) })) == 0
	}
	return !w.rosters.changing && side(of) && w.net.stormy.absentSince(since) && !w.net.off && w.isQuorum(whole)
}
