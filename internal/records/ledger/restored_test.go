package ledger

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// restoreFromV060 leaves two voters as v0.6.0's backups do. Their disks had been whole since a slot.
func restoreFromV060(t *testing.T, wholeFrom auction.Slot, listed bool) aging {
	n := newAging(t, 500)
	for _, r := range n.relays[:2] {
		if listed {
			r.tend(t.Context(), closedSlot)
		}
		all, stored, err := r.readTenures()
		require.NoError(t, err)
		known, err := json.Marshal(map[string]any{"List": all.List, "Retired": all.Retired, "Growing": all.Growing, "From": all.From, "WholeFrom": all.WholeFrom})
		require.NoError(t, err)
		require.NoError(t, r.table.setClaim(tenuresKey, stored, known))
		require.NoError(t, r.table.setClaim(spareTenuresKey, stored, []byte("{}")))
		r.config.FoundWholeFrom = wholeFrom
		require.NoError(t, r.config.Store.SetWholeFrom(1060))
		require.NoError(t, r.prune())
		require.NoError(t, r.config.Store.Abandon(951))
		require.NoError(t, r.config.Store.SetWholeFrom(1060))
	}
	n.reach(1061)
	return n
}

func TestABackupOfV060VouchesForTheBidsThatItStoredFirst(t *testing.T) {
	require.Equal(t, []int64{30, 20, 10}, restoreFromV060(t, 0, true).find(Received, inSlot(950)))
}

func TestABackupOfV060DoesNotVouchAfterALossThatItsLedgerMissed(t *testing.T) {
	restoreFromV060(t, closedSlot, true).requireRefused(auction.Expired, inSlot(950))
}

func TestABackupOfV060DoesNotVouchForBidsThatNeverGotRows(t *testing.T) {
	restoreFromV060(t, 0, false).requireRefused(auction.Expired, inSlot(950))
}

func TestVotersThatWereRefilledBeforeTheirBackupsKeepTheTraces(t *testing.T) {
	n := newAging(t, 500)
	for _, r := range n.relays[:2] {
		require.NoError(t, r.config.Store.SetWholeFrom(960))
	}
	n.loseBids(0, 1)
	n.reach(1061)
	q := All(Received)
	inSlot(950)(&q)
	_, err := n.relays[follower].Find(t.Context(), q)
	knownbug.Expect(t, "A32", err)
}
