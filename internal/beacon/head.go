package beacon

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

// headPatience keeps a node that hangs from holding up a relay's start.
const headPatience = 300 * time.Millisecond

// Slots returns the highest head among the nodes that answer, and the latest slot that
// any takes to be in progress, which is later if it lags or blocks were missed. Both may be zero.
func (c *Client) Slots(ctx context.Context) (head, current auction.Slot) {
	ctx, cancel := context.WithTimeout(ctx, headPatience)
	defer cancel()
	heads, currents := make([]auction.Slot, len(c.feeds)), make([]auction.Slot, len(c.feeds))
	var asks sync.WaitGroup
	for i, f := range c.feeds {
		asks.Go(func() {
			var state struct {
				Head     auction.Slot `json:"head_slot,string"`
				Distance auction.Slot `json:"sync_distance,string"`
			}
			if f.node.checkChain(ctx, c.network) == nil && f.node.get(ctx, "/eth/v1/node/syncing", &state) == nil {
				heads[i], currents[i] = state.Head, state.Head+state.Distance
			}
		})
	}
	asks.Wait()
	return slices.Max(heads), slices.Max(currents)
}
