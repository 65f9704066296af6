package courier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestOnlyTheLatestPinnedPayloadsOutliveTheirGeneration(t *testing.T) {
	table := NewTable(1 << 20)
	var bids []*auction.Bid
	for i := range byte(maxPinned + 2) {
		bids = append(bids, &auction.Bid{ID: auction.Hash{i}})
		table.Add(bids[i], payload.Payload{{Name: auction.Hash{i}, Data: []byte{i}}})
		if i <= maxPinned {
			table.Pin(bids[i].Ref())
		}
	}
	table.Age()
	table.Age()
	for i, bid := range bids {
		_, p := table.Payload(bid.Ref())
		require.Equal(t, i > 0 && i <= maxPinned, p != nil, i)
	}
}
