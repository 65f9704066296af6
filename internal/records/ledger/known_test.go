package ledger

import (
	"errors"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestADemotedVotersBidsAreNotDenied(t *testing.T) {
	n, q := newNetwork(t), All(Received)
	n.bid(950, 0, 10, follower)
	inSlot(950)(&q)
	var breach error
	if rows, err := n.relays[0].Find(t.Context(), q); err == nil && len(rows) == 0 {
		breach = errors.New("the slot is said to have no bid")
	}
	knownbug.Expect(t, "X8", breach)
}

func TestTracesOutliveWipesInTurn(t *testing.T) {
	n, q := newAging(t, 500), All(Received)
	n.reach(1051)
	for id := range roster.RelayID(2) {
		n.wipeInTurn(id)
		n.reach(1061)
		n.relays[id].tend(t.Context(), 1061)
	}
	inSlot(950)(&q)
	_, err := n.relays[0].Find(t.Context(), q)
	knownbug.Expect(t, "X15", err)
}

func TestAVoterThatWasAwayVouchesForNoSlotThatExpiredMeanwhile(t *testing.T) {
	n, q := aging{newNetwork(t), t, 0}, All(Received)
	n.bid(950, 0, 10, 0, 1)
	var breach error
	if err := errors.Join(n.relays[0].config.Store.DeleteBefore(951), n.relays[1].config.Store.DeleteBefore(951)); err != nil {
		t.Fatal(err)
	}
	n.wipeInTurn(0)
	inSlot(950)(&q)
	if rows, err := n.relays[0].Find(t.Context(), q); err == nil && len(rows) == 0 {
		breach = errors.New("the slot is said to have had no bid")
	}
	knownbug.Expect(t, "A20", breach)
}
