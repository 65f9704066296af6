package ledger

import (
	"errors"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

func (n aging) emptyListFor950() error {
	q := All(Received)
	inSlot(950)(&q)
	if rows, err := n.relays[0].Find(n.t.Context(), q); err == nil && len(rows) == 0 {
		return errors.New("the slot is said to have had no bid")
	}
	return nil
}

func TestADemotedVotersBidsAreNotDenied(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	n.bid(950, 0, 10, follower)
	knownbug.Expect(t, "X8", n.emptyListFor950())
}
