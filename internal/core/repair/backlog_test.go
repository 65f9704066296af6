package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestPendingIsTheWorkThatARefillHasLeft(t *testing.T) {
	const bids, page, pause = 1000, 50, 300 * time.Millisecond
	n := newNetwork(t, 1, 1, 1, 1)
	for i := range bids {
		n.addBid(auction.Slot(i/10), 0, 1)
	}
	n.wipe(1)
	n.run(pause)
	for looks := 0; n.isPending(); looks++ {
		require.Less(t, looks, 1000, "repair never finished")
		short := len(slices.DeleteFunc(slices.Clone(n.bids), func(ref auction.Ref) bool {
			return slices.Contains(n.voters[1].disk, ref) || slices.Contains(n.voters[2].disk, ref)
		}))
		pending := n.voters[1].machine.Progress(n.now).Pending
		require.GreaterOrEqual(t, pending, short)
		require.LessOrEqual(t, pending, short+page)
		if n.run(pause); looks%4 == 0 {
			n.closeSlot()
		}
	}
	n.requireSafe()
}
