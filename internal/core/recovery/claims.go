package recovery

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// From level.Facts on, a vote for a signed block goes by the disk as well as the floor.
//
//   - A synced vote outlives the wait for old votes. So a voter whose disk may have lost one sits the slot out (Record.ClaimsFrom).
//   - A vote goes out unsynced only in a slot that the disk has been warned of (Record.Hasty). So in any later slot a sound disk has
//     every vote that was given, and its voter can deliver a block though the whole network has rebooted since the header.
//
// journal/synced-votes.md has the argument.

// hasteLead is how long before a slot a quick disk is warned. A stall that came first is then known before proposers ask.
const hasteLead = time.Second + savePatience

func (r *Recovery) syncsClaims() bool { return r.host.Level >= level.Facts }

// LoseClaims takes in, as the run starts, that the disk's claims cannot all be read.
func (r *Recovery) LoseClaims() {
	if r.record.Slot > 0 {
		r.record.ClaimsFrom, r.unsavedLoss = max(r.record.ClaimsFrom, r.record.Slot+1), true
	}
}

// MayClaim is MayVote for a signed block.
func (r *Recovery) MayClaim(slot auction.Slot) bool {
	if !r.syncsClaims() {
		return r.MayVote(slot)
	}
	return slot >= r.record.ClaimsFrom && (r.MayVote(slot) || r.hasSyncedAll(slot))
}

// hasSyncedAll reports whether the disk has every vote that an earlier run gave in a slot. Peers must have had the chance to show
// that it is a snapshot. Without all of them, the run must also be older than the slot, before which few blocks are signed,
// or a whole quorum must have forgotten the slot, which one snapshot cannot bring about.
func (r *Recovery) hasSyncedAll(slot auction.Slot) bool {
	oldest, _ := r.node.Slots()
	sound := r.found.Witness && r.record.Witness && r.probe.over
	older := r.host.NetworkTime-r.host.SlotStart(slot) < r.host.Now-r.startedAt
	forgot := func(voter roster.RelayID) bool { return voter == r.host.Self.ID || r.vouched[voter] > slot }
	return sound && slot > r.found.Hasty && max(oldest, r.found.Slot) <= slot && slot <= r.saved.Slot && (older || len(r.silent()) == 0 || r.host.Roster.IsQuorum(forgot))
}

// MayHasten reports whether a vote for a signed block may go out before it is synced.
func (r *Recovery) MayHasten(slot auction.Slot) bool {
	return !r.syncsClaims() || slot <= r.saved.Hasty
}

// hasteDue returns the latest slot of which the disk should by now be warned, and arranges a tick for the next.
func (r *Recovery) hasteDue() auction.Slot {
	if !r.syncsClaims() {
		return r.record.Hasty
	}
	newest, ahead := r.newest(), r.host.NetworkTime+hasteLead+2*r.saveTook
	next := r.host.SlotOnSale(ahead)
	if next <= newest {
		r.host.WakeAt(r.host.Now + max(r.host.SlotStart(next)-ahead, time.Millisecond))
	}
	return max(r.record.Hasty, min(max(next, 1)-1, newest))
}

// sitsOut says in which of the two newest slots a signed block could not have this voter's vote, though bids can.
func (r *Recovery) sitsOut() (slots message.Abilities) {
	newest := r.newest()
	for slot := max(newest, 1) - 1; slot <= newest; slot++ {
		if r.MayVote(slot) && !r.MayClaim(slot) && !r.host.TooLate(slot) {
			slots |= message.StuckIn(slot)
		}
	}
	return slots
}
