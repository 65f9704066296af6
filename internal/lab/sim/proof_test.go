package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (w *world) plant(key auction.Key, holders ...roster.RelayID) *bid {
	b := w.newBid(key, uint64(len(w.ledger.bids)+1), 1)
	for _, r := range w.named(holders) {
		r.disk.apply(&write{bid: b})
	}
	return b
}

func (w *world) restartAndAudit(id roster.RelayID) {
	w.stop(w.relays[id], crash, ms)
	w.passSlots(2)
}

func (w *world) demandCopies(b *bid) {
	if !w.isQuorum(func(r *relay) bool { return r.disk.holds(b) }) {
		w.violate(Kept, "an audit left %v short of copies", b)
	}
}

// provedCoop returns a bid that relays 0 and 2 hold, in a range that a restart no longer lists.
func provedCoop(t *testing.T) (*world, *bid) {
	w := movingCoop(t, 1, 3, 1, 1)
	b := w.plant(w.open(w.slotOnSale(w.now)), 0, 2)
	w.passSlots(6)
	listed := w.relays[0].disk.listed
	w.restartAndAudit(4)
	require.Equal(t, listed, w.relays[0].disk.listed)
	return w, b
}

// Nothing tells of the loss, and the disk has as many bids as before.
func TestNoProofHidesALoss(t *testing.T) {
	w, b := provedCoop(t)
	w.relays[0].disk.drop(b)
	w.plant(b.Key, 0)
	w.restartAndAudit(4)
	w.demandCopies(b)
}

func TestAProofOfOneRosterDoesNotServeTheNext(t *testing.T) {
	w, b := provedCoop(t)
	next := w.successor(1, 2, 4)
	w.installEverywhere(next)
	// A later audit would mend it, so the copies are also demanded as soon as any relay gives the leaver up.
	forgot := func(r *relay) bool {
		return r.up() && len(r.process.terms) == 1 && r.process.terms[0].Fingerprint == w.latestRoster().Fingerprint && len(r.process.terms[0].Former) == 0
	}
	for after := ms; after < 10*w.slotDuration; after += 10 * ms {
		w.after(after, func() {
			if len(w.list(forgot)) > 0 {
				w.demandCopies(b)
			}
		})
	}
	w.passSlots(10)
	w.demandInForce(next)
	w.demandCopies(b)
}

// The look that follows a copy restores only the bids that were short before it.
func TestABidThatArrivesDuringAnAuditIsNotProvedSafe(t *testing.T) {
	w, b := provedCoop(t)
	first := w.plant(b.Key, 0)
	w.stop(w.relays[4], crash, ms)
	for end := w.now + repairLimit; len(w.list(func(r *relay) bool { return r.disk.holds(first) })) < 2; w.runFor(ms) {
		require.Less(t, w.now, end)
	}
	late := w.plant(b.Key, 0)
	w.passSlots(1)
	w.restartAndAudit(4)
	w.demandCopies(late)
}

func TestASeatMovesThoughARestartedVoterHasMuchToRepair(t *testing.T) {
	w, b := provedCoop(t)
	var bids []*bid
	for i := range 100 {
		bids = append(bids, w.plant(b.Key, 0, 2))
		bids[i].fill(2 * parcelBytes)
	}
	w.stop(w.relays[4], crash, ms)
	w.die(never, 0)
	w.passSlots(7)
	require.True(t, slices.ContainsFunc(bids, func(b *bid) bool { return !w.relays[4].disk.holds(b) }), "the repair is over")
	if w.moves() == 0 {
		w.violate(Progress, "a dead voter keeps its seat")
	}
}
