package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Two more changes would leave no voter that knows of the leaver.
func TestNoFileTakesOverWhileALeaverMayHaveTheLastCopies(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	b := w.strandAtLeaver()
	second := w.latestRoster().File
	w.passSlots(8)

	third := w.successor(0, 3, 5)
	w.installEverywhere(third)
	w.passSlots(10)
	require.Same(t, second, w.latestRoster().File)
	assert.Contains(t, w.progress(2).Note, "saved bids are repaired")

	w.heal(everyone)
	w.demandChange(third)
	assert.Empty(t, w.askBack(b, w.relays[0]))
}

// Relay 2 alone sees the first roster retire, and is then away until it has lost its seat.
func TestRepairIsPendingWhileOnlyALeaverHasABid(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	n := &draining{world: w, t: t, bids: w.ledger.acked[:1]}
	b, leaver := n.bids[0], w.relays[4]
	w.installEverywhere(w.writeRoster(append(w.votersOnly(0, 2, 5), w.followersOnly(3)...), w.latestRoster().File))
	for len(w.rosters.epochs) == 1 {
		w.passSlots(1)
	}
	w.stop(leaver, powerLoss, never)
	for _, r := range w.relays {
		r.disk.drop(b)
		r.disk.damaged.flash(w.now)
	}
	leaver.disk.apply(&write{bid: b})
	for _, r := range w.named([]roster.RelayID{0, 3, 5}) {
		w.stop(r, wipe, 8*w.slotDuration)
	}
	n.watch(16)
	w.stop(w.relays[2], powerLoss, never)
	n.watch(40)
	require.Equal(t, []roster.RelayID{0, 3, 5}, w.roster.AllVoters())
	w.heal(only(w.relays[2]))
	n.watch(10)
	assert.Equal(t, auction.Unavailable, w.askBack(b, w.relays[0]))

	w.heal(only(leaver))
	n.watch(10)
	assert.True(t, n.isClear())
	assert.Empty(t, w.askBack(b, w.relays[0]))
}

// The backup names a leaver on which no bid depends, and which is gone.
func TestAnOldBackupDoesNotMakeVotersWaitForADrainedLeaver(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	n := &draining{world: w, t: t, bids: w.ledger.acked}
	backup := len(w.relays[0].disk.log)
	w.demandChange(w.successor(0, 2, 5))
	n.watch(4)
	require.True(t, n.isClear())
	w.killAll(only(w.relays[4]))
	for _, r := range w.named([]roster.RelayID{2, 5}) {
		w.stop(r, crash, ms)
		n.watch(2)
	}
	w.stopAndKeep(w.relays[0], rollBack, backup, ms)
	n.watch(8)
	assert.True(t, n.isClear())
}

// Relay 6 goes back to the first roster, all of whose voters answer. The second's leaver has the bid.
func TestAVoterThatSkippedARosterDoesNotCallItDrained(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 2)
	n := &draining{world: w, t: t, bids: w.ledger.acked[:1]}
	b, leaver, backup := n.bids[0], w.relays[4], len(w.relays[6].disk.log)
	withVoter := func(id roster.RelayID) *membership.File {
		return w.writeRoster(append(w.votersOnly(0, id, 6), w.followersOnly(3)...), w.latestRoster().File)
	}
	w.demandChange(withVoter(4))
	n.watch(2)
	w.installEverywhere(withVoter(5))
	for len(w.rosters.epochs) == 2 {
		w.passSlots(1)
	}
	w.stop(leaver, powerLoss, never)
	w.stopAndKeep(w.relays[6], rollBack, backup, 8*w.slotDuration)
	for _, r := range w.relays {
		r.disk.drop(b)
		r.disk.damaged.flash(w.now)
	}
	leaver.disk.apply(&write{bid: b})
	n.watch(30)

	w.heal(only(leaver))
	n.demandClear()
	assert.Empty(t, w.askBack(b, w.relays[0]))
}
