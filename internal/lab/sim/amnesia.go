package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
)

// This file has the two exceptions in docs/promises.md. In each, a voter has lost
// something with its disk, and nothing in its reach can tell it so.

// rollCall is how long after a voter starts a peer must stay in reach to be heard.
const rollCall = 500 * ms

// excuse counts the run as one that an exception applied to.
func (w *world) excuse(property Property, cause string) {
	w.counts["exception: "+string(property)+" after "+cause] = 1
}

// noteAmnesia records what a process may have forgotten as it starts, and who could remind it.
func (w *world) noteAmnesia(p *process) {
	w.noteBlindSpot(p.relay)
	if p.diskSlot < p.disk.highestEver && !w.rosters.changing {
		w.askPeersForSlots(p)
	}
	if w.lacksPromise(p.relay) && !w.doubtsItsDisk(p.relay) {
		w.askPeersForPacts(p)
	}
}

// afterRollCall reports the other voters of the first roster that were in a process's reach as it started.
// One that has left that roster behind no longer takes a removed relay's packets.
func (w *world) afterRollCall(p *process, report func(inReach group)) {
	w.after(rollCall, func() {
		side := w.side(p.relay, p.startedAt)
		if side(p.relay) && w.net.stormy.absentSince(p.startedAt) {
			report(func(v *relay) bool { return v != p.relay && w.isFirstVoter(v) && side(v) && v.process.knows(p.relay) })
		}
	})
}

func (w *world) isFirstVoter(r *relay) bool {
	return slices.Contains(w.rosters.reigns[0].Members.AllVoters(), r.ID)
}

// A forgotten slot.

func (w *world) askPeersForSlots(p *process) {
	known := map[*relay]auction.Slot{}
	for _, v := range w.list((*relay).up) {
		known[v] = max(v.process.diskSlot, v.process.node.Status(v.clocks()).Newest)
	}
	w.afterRollCall(p, func(inReach group) {
		for _, v := range w.list(inReach) {
			p.peerSlot = max(p.peerSlot, known[v])
		}
	})
}

// noteBlindSpot records that a voter has lost a slot from its disk, and that its
// clock and its feed both say that the slot is yet to go on sale.
func (w *world) noteBlindSpot(r *relay) {
	for slot := r.disk.slot + 1; r.up() && slot <= r.disk.highestEver; slot++ {
		if r.clocks().Wall < w.slotStart(slot-1) && r.process.chainSlot < slot {
			w.ledger.blind[slot] = append(w.ledger.blind[slot], r.process)
		}
	}
}

// blindSince returns the runs that were blind to a slot, and began late enough to have lost what happened at a time.
func (w *world) blindSince(slot auction.Slot, at time.Duration) []*process {
	return slices.DeleteFunc(slices.Clone(w.ledger.blind[slot]), func(p *process) bool { return p.startedAt < at })
}

// violateUnlessForgotten allows for a voter that was blind to a slot, had no peer in
// reach that knew of it, and has since had a quorum whose disks could not tell it better.
func (w *world) violateUnlessForgotten(slot auction.Slot, since time.Duration, property Property, format string, args ...any) {
	blind := slices.DeleteFunc(w.blindSince(slot, since), func(p *process) bool {
		return !w.underSomeRoster(func(r *relay) bool { return !r.disk.knownSince(slot, p.startedAt) }, most)
	})
	if len(blind) == 0 {
		w.violate(property, format, args...)
		return
	}
	// Who was in reach is known only once the roll call is over.
	w.after(rollCall, func() {
		if slices.ContainsFunc(blind, func(p *process) bool { return p.peerSlot < slot }) {
			w.excuse(property, "a slot was forgotten by all in reach")
		} else {
			w.violate(property, format, args...)
		}
	})
}

// A forgotten change.

// revival is a chance for the first roster to run on as if it had no successor.
type revival struct {
	at time.Duration
	// total is set if none of its voters knew better, in reach or not.
	total bool
}

// pactOn returns what a relay's disk knows of the first roster's handover.
func (w *world) pactOn(r *relay) (known paxos.Pact) {
	for _, record := range r.disk.rosters {
		if c := w.fileOf(record.Document); c.Version == 1 {
			known = known.Merge(record.Pact)
		} else if record.From != membership.Undecided {
			known = known.Merge(paxos.Pact{Done: paxos.Handover{To: c.Fingerprint, From: record.From}})
		}
	}
	return known
}

// remembering returns the first roster's voters whose disks now know what a relay has lost.
func (w *world) remembering(r *relay) []*relay {
	return w.list(func(v *relay) bool {
		known := w.pactOn(v)
		return w.isFirstVoter(v) && (known.Done.To != 0 || known.Merge(r.lostPact) == known)
	})
}

func (w *world) lacksPromise(r *relay) bool {
	return w.isFirstVoter(r) && !slices.Contains(w.remembering(r), r)
}

// doubtsItsDisk reports whether a voter's file shows that its disk has lost something, which another still has.
func (w *world) doubtsItsDisk(r *relay) bool {
	trusted := func(record membership.Record) bool {
		return w.fileOf(record.Document).Version == 1 && !record.Doubted
	}
	return r.installed.Version > 1 && !slices.ContainsFunc(r.disk.rosters, trusted) && len(w.remembering(r)) > 0
}

func (w *world) allowRevival(r *relay) *revival {
	chance := &revival{at: w.now, total: len(w.remembering(r)) == 0}
	w.rosters.revivals = append(w.rosters.revivals, chance)
	return chance
}

// noteOldFile allows for an operator who tells a voter to run the first roster, whatever it has lost.
// Its roll call must still find any voter in reach that remembers.
func (w *world) noteOldFile(r *relay, file *membership.File) {
	if file.Version == 1 && w.lacksPromise(r) {
		w.askPeersForPacts(r.process)
	}
}

// askPeersForPacts allows a revival unless a voter in reach remembers, or an undamaged quorum has nothing to remember.
func (w *world) askPeersForPacts(p *process) {
	chance, remembering := w.allowRevival(p.relay), w.remembering(p.relay)
	w.afterRollCall(p, func(inReach group) {
		undamaged := func(v *relay) bool { return inReach(v) && v.disk.damaged.absentSince(0) }
		if slices.ContainsFunc(remembering, inReach) || w.inMostRegionsOf(w.rosters.reigns[0].Members, undamaged, most) {
			w.count("checked: a lost pact is recovered")
			chance.at = never
		}
	})
}

// excuseRevival drops the breaches that a revival allows. A false denial takes more:
// that every voter forgot, or that a rival took over.
func (w *world) excuseRevival() {
	w.violations = slices.DeleteFunc(w.violations, func(v Violation) bool {
		excused := slices.ContainsFunc(w.rosters.revivals, func(chance *revival) bool {
			switch {
			case v.At < chance.at:
				return false
			case w.rosters.split:
				return slices.Contains([]Property{OneRoster, Fresh, OneBlock, Denied, Progress, Durable, Kept, Truthful}, v.Property)
			}
			return slices.Contains([]Property{OneRoster, Fresh, OneBlock}, v.Property) || chance.total && v.Property == Denied
		})
		if excused {
			w.excuse(v.Property, "a change was forgotten by all in reach")
		}
		return excused
	})
}
