package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestADistantFirstSlotIsNotOvertakenAndCanBeCorrected(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	first := w.latestRoster().File
	distant := w.successor(0, 2, 5)
	distant.NotBefore = distantSlot
	w.installEverywhere(distant)
	w.holdSlots(4)
	assert.Contains(t, w.progress(0).Planned, "waits for its first slot, 30000")

	w.installEverywhere(w.writeRoster(w.votersOnly(0, 3, 5), distant))
	w.holdSlots(6)
	require.Len(t, w.rosters.epochs, 1)
	assert.Contains(t, w.progress(0).Note, "cannot take over")

	corrected := w.writeRoster(w.votersOnly(0, 2, 5), first)
	corrected.NotBefore = w.slotOnSale(w.now) + 12
	w.demandChange(corrected)
	assert.Equal(t, corrected.NotBefore, w.latestRoster().From)
}

func TestAMistakenFirstSlotBindsNobody(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	first, mistaken := w.latestRoster().File, w.successor(0, 2, 5)
	mistaken.NotBefore = distantSlot
	w.installEverywhere(mistaken)
	w.holdSlots(4)
	w.demandChange(w.writeRoster(w.votersOnly(0, 2, 5), first))
}

func TestASecondChangeWaitsUntilTheFirstIsRepaired(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	second := w.successor(0, 2, 5)
	second.NotBefore = w.slotOnSale(w.now) + 7
	w.installEverywhere(second)
	w.holdSlots(2)
	require.Same(t, second, w.latestRoster().File)

	third := w.successor(0, 3, 5)
	w.installEverywhere(third)
	w.holdSlots(2)
	assert.Contains(t, w.progress(0).Note, "waits until version 2 has taken over")
	w.demandChange(third)
	assert.Greater(t, w.latestRoster().From, second.NotBefore)
}

func TestSeatsMoveWhileADistantChangeWaits(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	distant := w.writeRoster(w.members(), w.latestRoster().File)
	distant.NotBefore = distantSlot
	w.installEverywhere(distant)
	w.holdSlots(2)
	w.die(never, 0)
	w.holdSlots(1)
	assert.Contains(t, w.progress(2).Note, "no word from relay 0")
	w.holdSlots(7)
	assert.Equal(t, []roster.RelayID{1, 2, 4}, w.roster.AllVoters())
}

// dropAgreedRoster gives the new voters, who are a quorum of the second roster, the third before they hear that the second is agreed.
func (w *world) dropAgreedRoster() (joiners []roster.RelayID, second, third *membership.File) {
	second = w.successor(0, 1, 2, 3, 4, 5, 6)
	third = w.writeRoster(w.votersOnly(0, 1, 2, 3, 4, 5, 6, 7, 8), second)
	w.installEverywhere(second)
	hasPromised := func(r *relay) bool { return r.disk.rosters[0].Paxos.Promised.Number > 0 }
	w.runWhile(func() bool { return len(w.list(hasPromised)) == 0 })
	joiners = []roster.RelayID{1, 2, 4, 5}
	w.partition(only(w.named(joiners)...), w.slotDuration)
	w.installAt(third, joiners...)
	return joiners, second, third
}

func TestNewVotersThatDroppedAnAgreedRosterNeedNoOperator(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 2)
	_, second, third := w.dropAgreedRoster()
	w.passSlots(2)
	require.Same(t, second, w.latestRoster().File)
	w.demandChange(third)
}

func TestNewVotersThatDroppedAnAgreedRosterAndRestartedNeedNoOperator(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 2)
	joiners, second, third := w.dropAgreedRoster()
	w.runFor(w.slotDuration / 2)
	for _, r := range w.named(joiners) {
		w.stop(r, powerLoss, ms)
	}
	w.passSlots(2)
	require.Same(t, second, w.latestRoster().File)
	w.demandChange(third)
}

func TestARosterThatEveryRelayDroppedDuringItsVoteTakesOver(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	second := w.successor(0, 2, 5)
	third := w.writeRoster(w.votersOnly(0, 3, 5), second)
	w.installEverywhere(second)
	hasPromised := func(r *relay) bool { return r.up() && r.disk.rosters[0].Paxos.Promised.Number > 0 }
	w.runWhile(func() bool { return len(w.list(hasPromised)) == 0 })
	w.installEverywhere(third)
	w.passSlots(2)
	require.Equal(t, second.Fingerprint, w.latestRoster().Fingerprint)
	w.demandChange(third)
}

func TestAChangeThatIsTakenBackDuringItsVoteNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, instead := range map[string]func(w *world, first *membership.File) *membership.File{
		"withdrawn": func(_ *world, first *membership.File) *membership.File { return first },
		"corrected": func(w *world, first *membership.File) *membership.File {
			corrected := w.writeRoster(w.votersOnly(0, 2, 5), first)
			corrected.NotBefore = distantSlot
			return corrected
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := movingCoop(t, 1, 3, 1, 1)
			second := w.successor(0, 2, 5)
			then := instead(w, w.latestRoster().File)
			w.installEverywhere(second)
			hasProposed := func(r *relay) bool { return r.up() && r.disk.rosters[0].Paxos.AcceptedIn.Number > 0 }
			w.runWhile(func() bool { return len(w.list(hasProposed)) == 0 })
			w.installEverywhere(then)
			w.passSlots(2)
			require.Equal(t, second.Fingerprint, w.latestRoster().Fingerprint)
			w.demandChange(w.successor(0, 3, 5))
		})
	}
}

// N32. The newcomers are a quorum of the second roster, and hear of its vote only once everyone has rebooted on other files.
func TestAChangeThatIsCorrectedTwiceDuringItsVoteNeedsNoOperator(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 2)
	first := w.writeRoster(w.votersOnly(0, 3, 6), w.latestRoster().File)
	w.demandChange(first)
	second := w.writeRoster(w.votersOnly(0, 1, 2, 3, 4, 5, 6), first)
	w.installEverywhere(second)
	w.runWhile(func() bool { return len(w.list((*relay).hasProposal)) == 0 })
	w.partition(only(w.named([]roster.RelayID{1, 2, 4, 5})...), w.slotDuration)
	for range 2 {
		corrected := w.writeRoster(w.votersOnly(0, 1, 2, 3, 4, 5, 6), first)
		corrected.NotBefore = distantSlot
		w.installEverywhere(corrected)
		w.runFor(w.slotDuration / 3)
	}
	for _, r := range w.list((*relay).up) {
		w.stop(r, powerLoss, ms)
	}
	w.passSlots(8)
	w.demandInForce(second)
	w.holdSlots(2)
}

// Each voter is wiped in turn, so none remembers the leaver but by the word of another.
func TestARelayHearsOfARosterOnlyWithThoseBeforeIt(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	b := w.strandAtLeaver()
	w.passSlots(8)
	for _, r := range w.named([]roster.RelayID{0, 2, 5}) {
		w.stop(r, wipe, ms)
		w.passSlots(2)
	}
	w.heal(everyone)
	w.passSlots(6)
	if !w.isQuorum(func(r *relay) bool { return r.disk.holds(b) }) {
		w.violate(Kept, "%v was left with the leaver", b)
	}
}
