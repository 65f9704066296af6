package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// NoChurn is the promise that a seat moves only from a relay that was long away, or to one that has long been back.
const NoChurn Property = "no-churn"

const (
	// seatsEvery is how many seeds there are to each in which seats move. Such a run is five times as long.
	seatsEvery = 50
	seatsSlots = 20
	// noticeTime is how long a relay must be well for the others to be sure to notice.
	noticeTime = time.Second
)

// attendance is the truth about one relay, against which a move of its seat is judged.
type attendance struct {
	wellAt time.Duration
	// wasAway is set by an absence that may cost it a seat, and wasBack by a run long enough to earn one. A move spends them.
	wasAway, wasBack bool
}

func seatsShape(d dice) shape {
	s := changeShape(d)
	s.repairs, s.replaceAfter = true, pick(d, 2*time.Second, 4*time.Second)
	for i := range s.regions {
		s.regions[i].voters, s.regions[i].followers = pick(d, 1, 1, 3, 3, 3, 5), pick(d, 0, 0, 1, 2)
	}
	return s
}

// runSeats has relays die, return and flap amid other faults. Then all are healed, and must get their seats back.
func (w *world) runSeats() {
	w.harmSeats()
	w.demandSeatsBack()
	w.demandService()
}

func (w *world) harmSeats() {
	w.startWithMovingSeats()
	c, end := &w.chaos, w.slotStart(seatsSlots)
	c.sparesLastRecord, c.rewinds = true, w.chance(0.3)
	c.faults = shuffled(w.dice, allFaults())[:pick(w.dice, 0, 1, 2, 5)]
	c.plots, c.plotsLeft = shuffled(w.dice, promisePlots())[:pick(w.dice, 0, 1, 2)], 4
	for range pick(w.dice, 0, 2, 8) {
		w.at(w.upTo(end), func() { w.strike(w.someRelays()) })
	}
	for range pick(w.dice, 2, 4, 8) {
		absence := pick(w.dice, w.absences()...)
		w.at(w.upTo(end*3/4), func() {
			voter := only(pick(w.dice, w.named(w.roster.AllVoters())...))
			w.count("absence: " + absence.name)
			absence.strike(w, pick(w.dice, voter, voter, voter, w.someRelays()), w.between(w.replaceAfter, end))
		})
	}
	if w.chance(0.2) {
		w.at(w.upTo(end), w.reissueRoster)
	}
	for slot := auction.Slot(1); slot <= seatsSlots; slot++ {
		if w.chance(0.4) {
			w.planSlot(slot)
		} else {
			w.at(w.slotStart(slot-1), func() { w.open(slot) })
		}
	}
	w.runUntil(end + w.slotDuration)
	c.over = true

	w.logf("HEAL everyone")
	w.heal(everyone)
}

func (w *world) demandService() {
	w.demandAuction(everyone, w.slotOnSale(w.now))
	w.demandSavedBids(only(w.named(w.roster.AllVoters())...))
	w.runDown()
}

func (w *world) absences() []fault {
	return []fault{
		stopping(crash), stopping(powerLoss), stopping(wipe), {"pause", toEach((*world).pause)},
		{"partition", (*world).partition}, {"flapping", toEach((*world).flap)},
	}
}

// flap stops a relay again and again, each time for less than would cost it its seat.
func (w *world) flap(r *relay, span time.Duration) {
	for at := time.Duration(0); at < span; at += w.replaceAfter + noticeTime {
		w.after(at, func() {
			if !w.chaos.over {
				w.stop(r, crash, w.upTo(w.replaceAfter*3/4))
			}
		})
	}
}

// reissueRoster has the operators install a new version of their file, knowing nothing of how seats have moved.
func (w *world) reissueRoster() {
	next := w.writeRoster(w.members(), w.rosters.written[0])
	for _, r := range w.relays {
		w.after(w.upTo(2*w.slotDuration), func() { w.install(next, r) })
	}
}

func (w *world) startWithMovingSeats() {
	w.rosters.changing = true
	w.startAll()
	var takeAttendance func()
	takeAttendance = func() {
		for _, r := range w.relays {
			if w.isWell(r) {
				r.wellAt = w.now
			}
			r.wasAway = r.wasAway || w.now-r.wellAt >= w.replaceAfter
			r.wasBack = r.wasBack || r.up() && w.now-r.process.startedAt >= w.replaceAfter-100*ms
		}
		w.after(50*ms, takeAttendance)
	}
	takeAttendance()
}

// isWell reports whether a relay has had sound links to a quorum for long enough to have answered it.
func (w *world) isWell(r *relay) bool {
	since := w.now - noticeTime
	linked := func(v *relay) bool { return v.runningSince(since) && w.linkedSince(r, v, since) }
	return r.runningSince(since) && w.net.stormy.absentSince(since) && w.isQuorum(linked)
}

// checkMove judges a seating as it takes over.
func (w *world) checkMove(before, after *membership.File) {
	w.count("roster: seats moved")
	listed := after.Listing().Members
	for region := range before.Members.Regions() {
		was, is := before.Members.Voters(region), after.Members.Voters(region)
		leavers := slices.DeleteFunc(w.named(was), func(r *relay) bool { return slices.Contains(is, r.ID) })
		joiners := slices.DeleteFunc(w.named(is), func(r *relay) bool { return slices.Contains(was, r.ID) })
		mends := len(is) > len(was) || len(is) == len(was) && listed.Count(region, after.Members.Votes) > listed.Count(region, before.Members.Votes)
		if len(leavers) > 0 && !mends && !slices.ContainsFunc(leavers, func(r *relay) bool { return r.wasAway }) {
			w.violate(NoChurn, "%v lost their seats, though none had been away for %v", leavers, w.replaceAfter)
		}
		if slices.ContainsFunc(joiners, func(r *relay) bool { return !r.wasBack }) {
			w.violate(NoChurn, "%v got seats, though not all had been back for %v", joiners, w.replaceAfter)
		}
		w.checkNothingStranded(leavers, after.Members)
		for _, r := range leavers {
			r.wasAway, r.wasBack = false, false
		}
	}
}

// checkNothingStranded demands that no living voter stands down with the voters' last copy of a saved bid.
func (w *world) checkNothingStranded(leavers []*relay, seated *roster.Roster) {
	for _, b := range w.ledger.acked {
		mayHaveHeld := func(r *relay) bool { return r.disk.holds(b) || !r.disk.damaged.absentSince(b.offeredAt) }
		if slices.ContainsFunc(leavers, func(r *relay) bool { return !r.wasAway && r.disk.holds(b) }) &&
			!slices.ContainsFunc(w.named(seated.AllVoters()), mayHaveHeld) {
			w.violate(Kept, "%v stood down, and no voter has %v", leavers, b)
		}
	}
}

// demandSeatsBack waits for the operators' last file to be in force as they wrote it.
func (w *world) demandSeatsBack() {
	file := w.rosters.written[len(w.rosters.written)-1]
	slot := w.slotOnSale(w.now)
	back := func() bool {
		latest := w.latestRoster()
		return latest.Listing() == file && slices.Equal(latest.Members.AllVoters(), file.Members.AllVoters()) && w.settled(slot)
	}
	// Clocks that were ahead may have put a move off, and one that was under way must have time to show.
	soonest := w.slotOnSale(w.now+w.chaos.furthestAhead+clockMemory) + 1
	for end := soonest + settleSlots*auction.Slot(len(w.regions)); slot < end && (slot < soonest || !back()); slot++ {
		w.open(slot)
		w.runUntil(w.slotStart(slot))
		w.consentIfAsked()
		// The runbook's cure for voters that have lost their disks and have only the new file.
		switch slot {
		case soonest:
			w.putOldFileBack()
		case soonest + changeSlots:
			w.installAt(file, slices.Sorted(maps.Keys(file.Keys))...)
		}
	}
	if !back() {
		w.violate(Progress, "all relays are well, but %s is not in force at all of them as its file lists it", describeRoster(w.latestRoster().File))
	}
	w.count("checked: seats given back")
}
