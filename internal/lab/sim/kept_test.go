package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// goBackOn makes a change, and then restores the first roster's voters from before it. The others stop, and keep their folders.
func (w *world) goBackOn(next *membership.File, kept ...roster.RelayID) {
	w.passSlots(3)
	first, old := w.latestRoster().File, w.named(w.roster.AllVoters())
	backups := map[*relay]int{}
	for _, r := range old {
		backups[r] = len(r.disk.log)
	}
	w.installAt(next, append(kept, w.roster.AllVoters()...)...)
	w.passSlots(8)
	for _, r := range w.named(kept) {
		w.stop(r, crash, never)
	}
	for _, r := range old {
		r.installed = first
		delete(r.couldVote, next.Fingerprint) // the operators have given that history up
		w.stopAndKeep(r, rollBack, backups[r], ms)
	}
	w.roster, w.rosters.epochs = first.Members, w.rosters.epochs[:1]
	w.passSlots(1)
	old[0].process.step(node.Waived{})
	w.passSlots(3)
}

func TestAFolderKeptThroughARollbackBringsNoHandoverBack(t *testing.T) {
	w := smallCoop(t)
	next := w.successor(1, 2, 4)
	w.goBackOn(next, 1)
	w.rosters.unattended = true
	w.installAt(next, 0, 2, 4)
	w.passSlots(1)
	w.stop(w.relays[2], crash, ms)
	w.heal(only(w.relays[1]))
	for at := ms; at < 2*w.slotDuration; at += 10 * ms {
		w.after(at, func() {
			if r := w.relays[1]; r.up() && r.process.node.Ready(r.clocks()) == nil {
				w.violate(OneRoster, "%v serves a slot of the first roster under the second", r)
			}
		})
	}
	w.passSlots(3)
	if now := w.progress(2); now.Version > 1 {
		w.violate(OneRoster, "the second roster takes over from slot %d, which the first has served", now.From)
	}
	require.Contains(t, w.progress(2).Note, "ignores relay 1")

	served := w.slotOnSale(w.now)
	w.rosters.unattended = false
	w.installAt(next, 0, 2, 4)
	w.passSlots(12)
	require.EqualValues(t, 2, w.progress(2).Version)
	if from := w.progress(2).From; from <= served {
		w.violate(OneRoster, "the second roster takes over from slot %d, which the first has served", from)
	}
	require.Empty(t, w.progress(2).Note)
}

// keptFolderCoop has gone back on a change, and ignores relay 1, which has not.
func keptFolderCoop(t *testing.T) *world {
	t.Helper()
	w := coopOf(t, []roster.RelayID{0, 2, 4}, 1)
	w.goBackOn(w.successor(1, 2, 4), 1)
	w.heal(only(w.relays[1]))
	w.passSlots(2)
	require.EqualValues(t, 1, w.progress(4).Version)
	return w
}

func (w *world) demandFirstRoster(at ...roster.RelayID) {
	for _, id := range at {
		if w.progress(id).Version > 1 {
			w.violate(OneRoster, "the abandoned roster has taken over at relay %d", id)
		}
	}
}

func TestAKeptFolderAndAWipedVoterBringNoHandoverBack(t *testing.T) {
	w := keptFolderCoop(t)
	w.rebuild(w.relays[2], ms)
	w.passSlots(4)
	w.demandFirstRoster(0, 2, 4)
}

func misleadAWipedVoter(t *testing.T) *world {
	t.Helper()
	w := keptFolderCoop(t)
	w.partition(only(w.relays[1], w.relays[2]), 3*w.slotDuration)
	w.rebuild(w.relays[2], ms)
	w.passSlots(7)
	require.EqualValues(t, 2, w.progress(2).Version)
	return w
}

func TestNobodyFollowsAWipedVoterThatHeardOnlyAKeptFolder(t *testing.T) {
	w := misleadAWipedVoter(t)
	w.demandFirstRoster(0, 4)
	require.Contains(t, w.progress(4).Note, "ignores relay 1, relay 2")
}
