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

// HeadSlot returns the highest head among the nodes that answer, or zero.
func (c *Client) HeadSlot(ctx context.Context) auction.Slot {
	ctx, cancel := context.WithTimeout(ctx, headPatience)
	defer cancel()
	heads := make([]auction.Slot, len(c.feeds))
	var asks sync.WaitGroup
	for i, f := range c.feeds {
		asks.Go(func() {
			var state struct {
				Head auction.Slot `json:"head_slot,string"`
			}
			if f.node.checkChain(ctx, c.network) == nil && f.node.get(ctx, "/eth/v1/node/syncing", &state) == nil {
				heads[i] = state.Head
			}
		})
	}
	asks.Wait()
	return slices.Max(heads)
}
