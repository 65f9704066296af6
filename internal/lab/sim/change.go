package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// changeEvery is how many seeds there are to each that changes the roster.
	changeEvery = 10
	changeSlots = 8
	// settleSlots is how long a healed network has to finish a change.
	settleSlots = 24
)

// changeShape has spare machines in each region, to be added and promoted.
func changeShape(d dice) shape {
	s := shape{
		slotDuration: 1200 * ms, linkPercent: pick(d, 10, 100), drift: usualDrift, encodes: d.chance(0.02),
		reorgRate: pick(d, 0, 0.3), mischiefRate: pick(d, 0, 0.5),
	}
	for _, site := range d.random.Perm(len(kestrelRoundTrips))[:pick(d, 3, 3, 5)] {
		s.regions = append(s.regions, region{site: site, voters: 1, followers: pick(d, 0, 1, 1, 2, 3)})
	}
	return s
}

// drawMembers picks an odd number of each region's machines as voters, and some of the rest as followers.
func (w *world) drawMembers() (members []roster.Member) {
	for region := range roster.Region(len(w.regions)) {
		machines := shuffled(w.dice, w.list(func(r *relay) bool { return r.Region == region }))
		voters := 1 + 2*w.random.IntN((len(machines)+1)/2)
		for seat, r := range machines {
			if seat < voters || w.chance(0.4) {
				members = append(members, roster.Member{ID: r.ID, Region: region, Voter: seat < voters})
			}
		}
	}
	return members
}

func (w *world) drawSuccessor() *membership.File { return w.drawSuccessorOf(w.latestRoster().File) }

func (w *world) drawSuccessorOf(before *membership.File) *membership.File {
	for ; ; w.rosters.written = w.rosters.written[:len(w.rosters.written)-1] {
		if next := w.writeRoster(w.drawMembers(), before); next.CanReplace(before) == nil {
			next.NotBefore = w.slotOnSale(w.now) + auction.Slot(w.random.IntN(changeSlots))
			w.logf("WRITE %s", describeRoster(next))
			return next
		}
	}
}

// install gives a relay a roster file, which its operator approves as soon as the relay runs. A relay starts only with a file that lists it.
func (w *world) install(c *membership.File, r *relay) {
	w.logf("INSTALL roster %d at %v", c.Fingerprint, r)
	if memberOf(c)(r) {
		r.installed = c
	}
	if p := r.process; r.up() {
		p.run(func() {
			p.step(membership.Installed{File: c})
			p.approve(c)
		})
	} else {
		r.start()
	}
}

// approve is an operator's command. Operators repeat it after each start, which may have lost it with the disk.
func (p *process) approve(c *membership.File) {
	if !p.world.rosters.unattended {
		p.step(membership.Approved{Roster: c.Fingerprint, For: time.Hour})
	}
}

func (w *world) installAt(c *membership.File, ids ...roster.RelayID) {
	for _, r := range w.named(ids) {
		w.install(c, r)
	}
}

// runChange changes the roster during auctions, either calmly or amid faults and rivals.
func (w *world) runChange(calm bool) {
	w.rosters = rosters{changing: true, calm: calm}
	w.found(w.drawMembers())
	if calm {
		w.slotDuration *= 2
	}
	w.startAll()
	if calm {
		w.changeCalmly()
	} else {
		w.changeAmidFaults()
		w.finishChange()
	}
	w.demandValues((*relay).up)
	members := memberOf(w.latestRoster().File)
	w.killAll(members.others)
	w.demandSavedBids(only(w.named(w.roster.AllVoters())...))
	w.runDown()
}

// changeCalmly demands every slot's auction of every member.
func (w *world) changeCalmly() {
	w.chaos.over = true
	next := w.drawSuccessor()
	// Only a quorum of each roster installs the file, with those who join. The rest learn of it from their peers.
	serving, oldCore, newCore := memberOf(w.latestRoster().File), w.pickCore(), w.pickCoreOf(next.Members)
	for _, r := range w.list(func(r *relay) bool { return oldCore(r) || newCore(r) || memberOf(next)(r) && !serving(r) }) {
		w.at(w.upTo(w.slotDuration), func() { w.install(next, r) })
	}
	for slot := auction.Slot(1); slot < settleSlots && w.rosterOf(slot-min(slot, 4)).File != next; slot++ {
		w.runUntil(w.slotStart(slot-1) + w.slotDuration/20)
		w.demandAuction(memberOf(w.rosterOf(slot).File), slot)
	}
	w.demandInForce(next)
	w.count("checked: roster changed with no slot missed")
}

// changeAmidFaults has operators install rival files, and change their minds, while faults strike.
func (w *world) changeAmidFaults() {
	c, end := &w.chaos, w.slotStart(changeSlots)
	c.sparesLastRecord, c.rewinds = true, w.chance(0.5)
	c.faults = shuffled(w.dice, allFaults())[:pick(w.dice, 1, 2, 5)]
	c.faults = append(c.faults, fault{"wiped with the old roster", toEach((*world).rebuild)})
	c.plots, c.plotsLeft = shuffled(w.dice, changePlots())[:pick(w.dice, 1, 2)], 4
	for range pick(w.dice, 0, 1, 3, 6) {
		w.at(w.upTo(end), func() { w.strike(w.someRelays()) })
	}
	files := []*membership.File{w.drawSuccessor(), w.drawSuccessor()}
	w.rosters.rival = files[1]
	share, rivalry := pick(w.dice, 0.8, 1), pick(w.dice, 0, 0, 0.3)
	for _, r := range w.relays {
		if file := files[0]; w.chance(share) {
			if w.chance(rivalry) {
				file = files[1]
			}
			w.at(w.upTo(w.slotDuration/2), func() { w.install(file, r) })
		}
	}
	for slot := auction.Slot(1); slot <= changeSlots; slot++ {
		w.planSlot(slot)
	}
	for at := time.Duration(0); at < end; at += w.upTo(40 * ms) {
		w.at(at, func() { w.probe(pick(w.dice, w.relays...)) })
	}
	w.runUntil(end + w.slotDuration)
	c.over = true
}

func changePlots() []plot {
	return append(promisePlots(), plot{"operators turn to a rival", promiseSaved, 0.3, (*world).turnToRival})
}

func promisePlots() []plot {
	return []plot{
		{"fault after a promise", promiseSaved, 0.2, (*world).strikeActor},
		{"a bare quorum promises", promiseSaved, 0.3, func(w *world, _ moment) { w.partition(w.pickCore(), w.between(time.Second, 2*changeSlots*time.Second)) }},
		{"voters forget a promise", promiseSaved, 0.1, func(w *world, _ moment) { w.restartSome((*relay).hasProposal) }},
		{"everyone restarts", promiseSaved, 0.1, func(w *world, _ moment) { stopping(powerLoss).strike(w, everyone, w.someSpan()) }},
	}
}

func (r *relay) hasProposal() bool {
	return slices.ContainsFunc(r.disk.rosters, func(record membership.Record) bool { return record.Paxos.Accepted.To != 0 })
}

// turnToRival hides a proposal, and has everyone else try for another roster.
func (w *world) turnToRival(moment) {
	knowing := only(w.list((*relay).hasProposal)...)
	w.partition(knowing, w.between(time.Second, changeSlots*time.Second))
	for _, r := range w.list(knowing.others) {
		w.install(w.rosters.rival, r)
	}
}

// rebuild wipes a relay, and puts the network's first roster file back.
func (w *world) rebuild(r *relay, span time.Duration) {
	w.stop(r, wipe, span)
	if first := w.rosters.epochs[0].File; memberOf(first)(r) {
		r.installed = first
	}
}

// finishChange heals everything, and does what the runbook says of a change that is stuck.
func (w *world) finishChange() {
	w.logf("HEAL everyone")
	w.heal(everyone)
	slot := w.slotOnSale(w.now)
	for end := slot + settleSlots; slot < end && (len(w.rosters.epochs) == 1 || !w.settled(slot)); slot++ {
		w.open(slot)
		w.runUntil(w.slotStart(slot))
		w.consentIfAsked()
		// A relay that knows nobody who is still in the network needs the file too.
		for _, r := range w.list(func(r *relay) bool { return len(w.rosters.epochs) == 1 || !r.up() || slot > end-settleSlots/2 }) {
			w.install(w.favourite(), r)
		}
		if slot == end-settleSlots*3/4 {
			w.putOldFileBack()
		}
	}
	w.demandInForce(w.favourite())
	for end := max(slot, w.slotOnSale(w.now+w.chaos.furthestAhead+clockMemory)); slot < end; slot++ {
		w.open(slot)
		w.runUntil(w.slotStart(slot))
	}
	w.demandAuction(memberOf(w.latestRoster().File), slot)
	w.count("checked: roster changed amid faults")
}

// putOldFileBack helps the old voters that have lost their disks and have only the new file.
func (w *world) putOldFileBack() {
	first := w.rosters.epochs[0]
	for _, r := range w.named(first.Members.AllVoters()) {
		if r.up() && r.process.terms[0].From == membership.Undecided {
			w.count("roster: old file put back")
			w.install(first.File, r)
		}
	}
}

// favourite returns the successor that has taken over or been proposed, or else the first one written.
func (w *world) favourite() *membership.File {
	var known paxos.State
	for _, r := range w.relays {
		for _, record := range r.disk.rosters {
			known = known.Merge(record.Paxos)
		}
	}
	if len(w.rosters.epochs) > 1 {
		return w.latestRoster().File
	}
	return w.rosters.written[cmp.Or(known.Chosen.To, known.Accepted.To, w.rosters.rival.Fingerprint-1)-1]
}

// settled reports whether the newest roster has taken over at all of its members.
func (w *world) settled(slot auction.Slot) bool {
	latest := w.latestRoster()
	behind := func(r *relay) bool {
		return memberOf(latest.File)(r) && (!r.up() || r.process.terms[0].Fingerprint != latest.Fingerprint || r.process.node.Ready(r.clocks()) != nil)
	}
	return latest.From <= slot && len(w.list(behind)) == 0
}

func (w *world) demandInForce(next *membership.File) {
	if w.latestRoster().File != next || !w.settled(w.slotOnSale(w.now)) {
		w.violate(Progress, "%s is not in force at all of its members", describeRoster(next))
	}
}
