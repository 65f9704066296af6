package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestAVoterThatMissedAChangeMakesUpAQuorum(t *testing.T) {
	t.Parallel()
	for _, how := range []damage{crash, powerLoss, rollBack, wipe} {
		t.Run(string(how), func(t *testing.T) {
			w := smallCoop(t)
			w.holdSlots(2)
			away := w.relays[4]
			w.stop(away, how, 10*w.slotDuration)
			w.installAt(w.writeRoster(append(w.votersOnly(0, 2, 4), w.followersOnly(1)...), w.latestRoster().File), 0, 1, 2)
			w.passSlots(9)
			require.EqualValues(t, 2, w.progress(0).Version)
			w.die(never, 2)
			w.passSlots(4)
			if how == crash || how == powerLoss {
				w.holdSlots(2)
			} else {
				assert.Contains(t, w.progress(away.ID).Note, "waits to hear from relay 2:")
			}
		})
	}
}

func TestAVoterThatMissedAMoveOfSeatsMakesUpAQuorum(t *testing.T) {
	w := movingCoop(t, 1, 5, 1, 1)
	away := only(w.relays[8], w.relays[9])
	w.partition(away, 9*w.slotDuration)
	w.die(never, 0)
	w.passSlots(8)
	require.Equal(t, []roster.RelayID{1, 2, 4, 6, 8}, w.roster.AllVoters())
	w.die(never, 1, 2, 3)
	w.passSlots(3)
	w.holdSlots(2)
}

func TestAFolderThatIsYoungerThanAChangeMakesNoWitnessUnderIt(t *testing.T) {
	w := smallCoop(t)
	w.holdSlots(2)
	next, wiped := w.successor(0, 2, 4), w.relays[4]
	w.installAt(next, 0, 2, 4)
	w.passSlots(8)
	w.partition(only(wiped), w.slotDuration)
	w.rebuild(wiped, ms)
	w.passSlots(3)
	w.demandInForce(next)
	w.reportViolations(t)
}

// Status shows pending repair meanwhile, which is all that an operator waits for before wiping the next voter.
func TestAWipedVoterLacksAWitnessUntilItVotesInTheOpenSlot(t *testing.T) {
	w := smallCoop(t)
	w.holdSlots(3)
	slot, wiped := w.slotOnSale(w.now)+1, w.relays[0]
	w.runUntil(w.slotStart(slot - 1))
	w.open(slot)
	w.stop(wiped, wipe, ms)
	for w.now < w.slotStart(slot) && (!wiped.up() || wiped.process.node.LacksWitness()) {
		w.runUntil(w.now + 5*ms)
	}
	w.stop(w.relays[2], wipe, time.Hour)
	w.runUntil(w.now + 600*ms)
	require.Nil(t, wiped.process.node.Ready(wiped.clocks()))
}
