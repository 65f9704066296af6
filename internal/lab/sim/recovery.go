package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// answerLimit outlasts every timeout in the protocol, laid end to end.
	answerLimit = 15 * time.Second
	readBacks   = 4
	// maxAuctions is three slots of as many parents as feeds can open.
	maxAuctions = 3 * 16
)

// pickCore returns a bare quorum, with the followers of its regions.
func (w *world) pickCore() group { return w.pickCoreOf(w.roster) }

func (w *world) pickCoreOf(of *roster.Roster) group {
	var core []*relay
	for _, region := range w.random.Perm(len(w.regions))[:len(w.regions)/2+1] {
		voters := shuffled(w.dice, w.named(of.Voters(roster.Region(region))))
		core = append(append(core, voters[:len(voters)/2+1]...), w.named(of.Followers(roster.Region(region)))...)
	}
	return only(core...)
}

// runRecovery heals a quorum, leaves the rest broken or kills it, and demands a whole auction.
func (w *world) runRecovery() {
	core := w.pickCore()
	w.logf("HEAL %v", w.list(core))
	if w.chance(0.5) {
		w.killAll(core.others)
	}
	w.heal(core)
	w.waiveIfNeeded(core)

	// Voters that restarted together give up the auctions that any clock said had opened.
	slot := w.slotOnSale(w.now+max(w.chaos.furthestAhead+clockError, settleTime)) + 1
	if !w.chaos.skewed.absentSince(w.now - clockMemory) {
		slot = max(slot, w.slotOnSale(w.now+clockMemory))
	}
	w.runUntil(w.slotStart(slot-1) + w.slotDuration/20)
	w.demandAuction(core, slot)
	w.demandRows(core, slot)
	w.demandValues(core)
	w.demandSavedBids(core)
	if w.repairs {
		w.demandRepair(core)
	}
}

// waiveIfNeeded is the operator's command. A quorum of witnesses must do without it, and so must a snapshot that no peer recognises.
func (w *world) waiveIfNeeded(core group) {
	voters := slices.DeleteFunc(w.named(w.roster.AllVoters()), core.others)
	if !slices.ContainsFunc(voters, func(r *relay) bool { return !r.isWitness() || r.disk.behind }) {
		w.count("checked: a bare quorum needs no operator")
		return
	}
	forgot := slices.ContainsFunc(voters, func(r *relay) bool { return !r.recordOf(w.latestRoster().File).Recovery.Witness })
	recognised := func(r *relay) bool { return r.up() && r.process.putBack && r.disk.behind }
	giveUpAt := w.now + settleTime
	var look func()
	look = func() {
		switch {
		case forgot || slices.ContainsFunc(voters, recognised):
			w.waive(pick(w.dice, voters...), core.others)
		case w.now < giveUpAt:
			w.after(10*ms, look)
		default:
			w.count("checked: a snapshot that holds up no quorum needs no operator")
		}
	}
	// The command binds only the runs that had begun a round trip before.
	w.after(300*ms, look)
}

// consentIfAsked is the command for a quorum that has lost its disks. No lesser loss may need it.
func (w *world) consentIfAsked() {
	for _, r := range w.list((*relay).up) {
		if !strings.Contains(r.process.node.Progress(r.clocks()).Note, "a quorum has lost its disks") {
			continue
		}
		forgot := func(t membership.Epoch) bool {
			return t.Members.IsQuorum(func(id roster.RelayID) bool {
				return w.relays[id].disk.restored || !w.relays[id].recordOf(t.File).Recovery.Witness
			})
		}
		if !slices.ContainsFunc(r.process.terms, forgot) {
			w.violate(Progress, "%v waits for an operator, though no quorum has lost its disks", r)
		}
		w.count("checked: only a quorum of lost disks needs consent")
		w.logf("RECOVER at %v with lost disks", r)
		r.process.step(node.Waived{})
	}
}

func (w *world) waive(at *relay, gone group) {
	w.logf("RECOVER at %v without %v", at, w.list(gone))
	at.process.step(node.Waived{Gone: slices.DeleteFunc(slices.Clone(w.roster.AllVoters()), func(id roster.RelayID) bool { return !gone(w.relays[id]) })})
}

func (w *world) demandAuction(core group, slot auction.Slot) {
	key, relays := w.open(slot), w.list(core)
	w.runFor(50 * ms)
	var best *bid
	for wei := range uint64(3) {
		best = w.newBid(key, wei+1, 1+int(wei))
		w.offer(best, pick(w.dice, relays...))
		w.runFor(w.upTo(50 * ms))
	}
	w.runWhile(func() bool { return !best.acked() && best.refusal == nil })
	if !best.acked() {
		w.violate(Progress, "a healed quorum did not save %v: %v", best, best.refusal)
		return
	}
	w.runUntil(max(best.ackedAt+staleLimit, w.slotStart(slot)))
	var answered []*relay
	w.poll(core, key, func(r *relay, a host.Answer) {
		answered = append(answered, r)
		if a.Refusal != nil {
			w.violate(Progress, "%v, in a healed quorum, refused a header: %v", r, a.Refusal)
		}
	})
	w.runFor(20 * ms)
	// A bid that had to go round broken relays may have used up the slot.
	if w.now < w.lateAt(slot)-clockError {
		w.leaveTime(slot, 2*w.longestRoundTrip(everyone))
		d := w.deliver(w.sign(best), pick(w.dice, relays...), true)
		w.runWhile(func() bool { return d.answer == nil })
		if w.deliverable(best, core) && (d.answer == nil || d.answer.Refusal != nil) {
			w.violate(Progress, "%v, in a healed quorum, did not deliver %v", d.process, best)
		}
		w.runUntil(d.sentAt + deliveryLimit)
	}
	// What follows may break the quorum that these answers are owed by.
	w.runWhile(func() bool {
		return slices.ContainsFunc(relays, func(r *relay) bool { return r.up() && !slices.Contains(answered, r) })
	})
	// These are in flight as it does. They may be refused, but not answered wrongly.
	w.poll(core, key, func(*relay, host.Answer) {})
	w.runFor(10 * ms)
	w.count("checked: a bare quorum holds an auction")
}

// demandSavedBids checks that only a destroyed disk loses a bid, and that its builder alone can read it back.
func (w *world) demandSavedBids(core group) {
	waiting, relays := 0, w.list(core)
	for i, b := range shuffled(w.dice, w.ledger.acked) {
		intact := func(r *relay) bool { return r.disk.holds(b) || !r.disk.damaged.absentSince(b.offeredAt) }
		if !w.underSomeRoster(intact, some) {
			w.violate(Kept, "%v is no longer on disk in most regions", b)
		}
		if i >= readBacks || !w.survives(b, core) {
			continue
		}
		waiting++
		w.readBack(b, b.Rank.Builder, pick(w.dice, relays...), func(a host.Answer) {
			waiting--
			if a.Refusal != nil {
				w.violate(Kept, "%v is on disk, but could not be read back: %v", b, a.Refusal)
			}
		})
		if i == 0 {
			w.readBack(b, auction.PublicKey{0xff}, pick(w.dice, relays...), func(host.Answer) {})
		}
	}
	w.runWhile(func() bool { return waiting > 0 })
}

func (w *world) runWhile(busy func() bool) {
	for end := w.now + answerLimit; busy() && w.now < end; {
		w.runFor(10 * ms)
	}
}

// runDown leaves each relay alone, to answer what it still owes and drop what it still holds.
func (w *world) runDown() {
	w.net.off = true
	w.logf("NETWORK OFF")
	for _, r := range w.list((*relay).up) {
		r.paused.causes = 0
		r.process.resume()
		r.process.run(r.process.tick)
	}
	for end := w.now + answerLimit; len(w.list((*relay).up)) > 0 && w.now < end; w.runFor(200 * ms) {
		for _, r := range w.list((*relay).up) {
			status := r.process.node.Status(r.clocks())
			if len(status.Auctions) > maxAuctions {
				w.violate(Bounded, "%v remembers %d auctions", r, len(status.Auctions))
			}
			r.process.killed = status.Tasks == 0 && len(r.process.requests) == 0
		}
	}
	for _, r := range w.list((*relay).up) {
		if open := len(r.process.requests); open > 0 {
			w.violate(OneAnswer, "%v never answered %d requests", r, open)
		} else {
			w.violate(Bounded, "%v still has tasks, with nothing to do", r)
		}
	}
}
