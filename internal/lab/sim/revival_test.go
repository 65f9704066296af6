package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// splitBreach is for a relay that should have left the first roster behind.
func (w *world) splitBreach(r *relay) error {
	if w.servesFirstRoster(r) {
		return fmt.Errorf("%v serves the first roster after the second has taken over", r)
	}
	return nil
}

// Relay 4 was cut off before the snapshot was taken, so it cannot contradict it.
func TestASnapshotThatNobodyInReachCanContradictRevivesNoRoster(t *testing.T) {
	w := smallCoop(t)
	w.passSlots(2)
	first, restored, missed := w.latestRoster().File, w.relays[2], w.relays[4]
	w.partition(only(missed), 10*w.slotDuration)
	w.passSlots(1)
	backup := len(restored.disk.log)
	w.installAt(w.successor(1, 2, 4), 0, 1, 2)
	w.passSlots(8)
	require.EqualValues(t, 2, w.progress(2).Version)
	w.partition(only(restored, missed), never)
	restored.installed = first
	w.stopAndKeep(restored, snapshot, backup, ms)
	knownbug.Expect(t, "K15", w.splitBreach(restored))
}

// The only relay that remembers the change is one that the first roster does not list.
func TestDisksLostAroundAChangeReviveNoRoster(t *testing.T) {
	w := smallCoop(t)
	w.passSlots(3)
	missed := w.relays[4]
	w.partition(only(missed), 8*w.slotDuration)
	joiners := only(w.relays[1])
	w.cut(only(missed), joiners, never)
	w.installAt(w.successor(1, 2, 4), 0, 1, 2)
	w.passSlots(7)
	require.EqualValues(t, 2, w.progress(1).Version)
	w.partition(joiners, never)
	w.rebuild(w.relays[0], ms)
	w.rebuild(w.relays[2], ms)
	require.NoError(t, w.splitBreach(missed))
	require.Contains(t, w.progress(2).Note, "a quorum has lost its disks")
}

// setOldVotersBack changes the roster, and then takes every old voter back to before that, out of the new voter's reach.
func (w *world) setOldVotersBack(how damage) {
	w.passSlots(3)
	first, old := w.latestRoster().File, w.named(w.roster.AllVoters())
	backups := map[*relay]int{}
	for _, r := range old {
		if how != wipe {
			backups[r] = len(r.disk.log)
		}
	}
	w.installAt(w.successor(1, 2, 4), 0, 1, 2, 4)
	w.passSlots(8)
	w.partition(only(old...), never)
	for _, r := range old {
		r.installed = first
		w.stopAndKeep(r, how, backups[r], ms)
	}
}

func TestVotersThatAreAllRestoredReviveNoRoster(t *testing.T) {
	w := smallCoop(t)
	w.setOldVotersBack(rollBack)
	require.EqualValues(t, 2, w.progress(1).Version)
	require.NoError(t, w.splitBreach(w.relays[2]))
	require.Contains(t, w.progress(2).Note, "a quorum has lost its disks")
}

// The operators mark each snapshot by deleting voter.json, and install the newest file.
func TestVotersWhoseFileIsNewerThanTheirSnapshotsReviveNoRoster(t *testing.T) {
	w := smallCoop(t)
	w.setOldVotersBack(rollBack)
	newest := w.latestRoster().File
	for _, r := range w.named([]roster.RelayID{0, 2, 4}) {
		r.installed = newest
		r.deleteVoterFile()
	}
	w.passSlots(3)
	require.Contains(t, w.progress(2).Note, "a quorum has lost its disks")
	require.NoError(t, w.splitBreach(w.relays[2]))
}

func TestOneBackupThatRemembersTheOthersRevivesNoRoster(t *testing.T) {
	w := smallCoop(t)
	w.setOldVotersBack(rollBack)
	w.relays[2].deleteVoterFile()
	w.relays[4].deleteVoterFile()
	w.passSlots(3)
	require.Contains(t, w.progress(2).Note, "a quorum has lost its disks")
	require.NoError(t, w.splitBreach(w.relays[2]))
}

func (r *relay) deleteVoterFile() {
	r.disk.rosters = slices.Clone(r.disk.rosters)
	for i := range r.disk.rosters {
		r.disk.rosters[i].Recovery = recovery.Record{}
	}
}

func TestVotersThatMayHaveForgottenARosterDenyNoBid(t *testing.T) {
	w := smallCoop(t)
	w.setOldVotersBack(rollBack)
	w.passSlots(2)
	ofTheNewRoster := w.newBid(w.newKey(w.slotOnSale(w.now)-1), 1, 1)
	require.Equal(t, auction.Unavailable, w.askBack(ofTheNewRoster, w.relays[2]))
}

func TestVotersThatAreAllWipedReviveNoRoster(t *testing.T) {
	w := smallCoop(t)
	w.setOldVotersBack(wipe)
	require.EqualValues(t, 2, w.progress(1).Version)
	if err := w.splitBreach(w.relays[2]); err != nil {
		t.Fatalf("VIOLATION of %s: %v", OneRoster, err)
	}
	require.Contains(t, w.progress(2).Note, "no voter remembers this network")
}

func TestAWrongWaiverRevivesNoRoster(t *testing.T) {
	w := smallCoop(t)
	w.changeBehind4()
	w.partition(only(w.relays[2], w.relays[4]), never)
	w.rebuild(w.relays[2], ms)
	w.passSlots(1)
	w.relays[4].process.step(node.Waived{Gone: []roster.RelayID{0}})
	knownbug.Expect(t, "K15", w.splitBreach(w.relays[2]))
}

func TestAQuorumThatRebootsKeepsTheOpenAuction(t *testing.T) {
	w := smallCoop(t)
	w.holdSlots(2)
	slot := w.slotOnSale(w.now)
	key := w.open(slot)
	w.runFor(50 * ms)
	for _, r := range w.list((*relay).up) {
		w.stop(r, powerLoss, ms)
	}
	w.runFor(w.slotStart(slot) - w.now - 100*ms)
	b := w.newBid(key, 1, 1)
	w.offer(b, w.relays[0])
	w.runWhile(func() bool { return !b.acked() && b.refusal == nil })
	var breach error
	if !b.acked() {
		breach = b.refusal
	}
	knownbug.Expect(t, "K16", breach)
}

func TestARelayInEveryRegionIsEnoughToServe(t *testing.T) {
	w := movingCoop(t, 1, 3, 3, 0)
	w.die(time.Hour, 0, 1, 3, 4, 6, 7)
	w.passSlots(8)
	var breach error
	if !slices.ContainsFunc(w.list((*relay).up), func(r *relay) bool { return r.process.node.Ready(r.clocks()) == nil }) {
		breach = errors.New("no relay serves, though one is up in every region")
	}
	knownbug.Expect(t, "K16", breach)
}
