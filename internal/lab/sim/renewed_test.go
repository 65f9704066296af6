package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// restoreACandidatesVoter has relay 1 save slots under a roster that stays a candidate, and then come back
// on an old copy as all lose power. No auction is open afterwards, so only the voters' disks know of those slots.
func (w *world) restoreACandidatesVoter() (candidate *membership.File) {
	w.passSlots(1)
	backup := len(w.relays[1].disk.log)
	candidate = w.successor(1, 2, 4)
	w.installAt(candidate, 1, 2)
	w.passSlots(3)
	w.runFor(settleTime)
	for _, r := range w.named(w.roster.AllVoters()) {
		w.stop(r, powerLoss, ms)
	}
	w.stopAndKeep(w.relays[1], rollBack, backup, ms)
	return candidate
}

func TestAFollowersRestoredDiskIsNoSnapshotThoughNoAuctionHasOpenedSince(t *testing.T) {
	w := smallCoop(t, 1)
	candidate := w.restoreACandidatesVoter()
	w.relays[1].installed = w.latestRoster().File
	w.runFor(2 * settleTime)
	require.NotNil(t, w.relays[1].disk.rosters[0].Recovery.Heir)
	w.installAt(candidate, 1)
	w.runFor(settleTime)
	assert.Empty(t, w.violations)
}

func TestAJoinersRestoredDiskIsNoSnapshotThoughNoAuctionHasOpenedSince(t *testing.T) {
	w := smallCoop(t)
	candidate := w.restoreACandidatesVoter()
	w.runFor(2 * settleTime)
	require.True(t, w.relays[1].recordOf(candidate).Recovery.Witness)
	w.stop(w.relays[1], powerLoss, ms)
	w.runFor(settleTime)
	assert.Empty(t, w.violations)
}

// It becomes the candidate's witness before any peer has told it of a slot under that roster.
func TestAWipedDiskIsNoSnapshotThoughItStartsWithTheNextRosterInstalled(t *testing.T) {
	w := coopOf(t, []roster.RelayID{0, 2, 4, 6, 8})
	w.passSlots(2)
	w.stop(w.relays[8], crash, longestFault) // so that it is slow to vote under the first roster
	r, candidate := w.relays[2], w.successor(1, 2, 4, 6, 8)
	w.rebuild(r, time.Second)
	r.installed = candidate
	for range 200 {
		if w.runFor(10 * ms); r.recordOf(candidate).Recovery.Witness {
			break
		}
	}
	require.True(t, r.recordOf(candidate).Recovery.Witness)
	w.stop(r, powerLoss, ms)
	w.installAt(candidate, 4)
	w.runFor(settleTime)
	assert.Empty(t, w.violations)
}

// They start on the old file, and status once told the operator to start its voters, which were running.
func TestWipedVotersAskForConsentThoughTheyHoldARosterThatTheRestHaveLeft(t *testing.T) {
	w := smallCoop(t, 1)
	w.installAt(w.successor(1, 2, 4), 0, 1, 2, 4)
	w.passSlots(1)
	require.EqualValues(t, 2, w.progress(4).Version)
	for range 2 { // the first time keeps the new roster from running while the old one ends
		w.rebuild(w.relays[1], ms)
		w.rebuild(w.relays[2], ms)
		w.passSlots(8)
	}
	require.Contains(t, w.progress(2).Note, "a quorum has lost its disks")
	w.consentIfAsked()
	w.passSlots(2)
	w.holdSlots(1)
}
