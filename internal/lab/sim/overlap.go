package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
)

const (
	// overlapEvery is how many seeds there are to each in which a change begins before the last is over.
	overlapEvery = 100
	overlapSlots = 16
	// distantSlot is a first slot that no run reaches.
	distantSlot = 30_000
)

func overlapShape(d dice) shape {
	s := changeShape(d)
	s.repairs = true
	return s
}

// runOverlap has operators install a change, perhaps with a distant first slot, and then its successor too soon.
// A distant change is then corrected as the manual says, and the last file must take over with every saved bid.
func (w *world) runOverlap() {
	w.rosters = rosters{changing: true}
	w.found(w.drawMembers())
	w.startAll()
	first, second := w.latestRoster().File, w.drawSuccessor()
	second.NotBefore += pick[auction.Slot](w.dice, 0, changeSlots/2, distantSlot)
	last := w.drawSuccessorOf(second)
	w.at(w.upTo(w.slotDuration), func() { w.installEverywhere(second) })
	w.at(w.between(2*w.slotDuration, changeSlots*w.slotDuration), func() {
		if w.chance(0.5) {
			w.partition(w.pickCoreOf(first.Members), w.between(time.Second, changeSlots*w.slotDuration))
		}
		w.installEverywhere(last)
	})
	for slot := auction.Slot(1); slot <= overlapSlots; slot++ {
		w.planSlot(slot)
	}
	w.runUntil(w.slotStart(overlapSlots + 1))
	w.chaos.over = true
	w.heal(everyone)

	if second.NotBefore > distantSlot {
		last = w.drawSuccessorOf(first)
	} else if len(w.rosters.epochs) == 1 {
		w.demandChange(second) // the later file took its place before it was agreed
	}
	w.demandChange(last)
	w.demandAuction(memberOf(last), w.slotOnSale(w.now))
	w.killAll(memberOf(last).others)
	w.demandSavedBids(only(w.named(last.Members.AllVoters())...))
	w.count("checked: changes that overlap")
	w.runDown()
}

func (w *world) installEverywhere(file *membership.File) {
	for _, r := range w.relays {
		w.install(file, r)
	}
}

func (w *world) demandChange(file *membership.File) {
	w.installEverywhere(file)
	slot := w.slotOnSale(w.now)
	for end := slot + 2*settleSlots; slot < end && (w.latestRoster().File != file || !w.settled(slot)); slot++ {
		w.open(slot)
		w.runUntil(w.slotStart(slot))
	}
	w.demandInForce(file)
}
