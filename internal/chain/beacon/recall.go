package beacon

import (
	"context"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Recall asks each node for the hash of the payload that its chain has in a past slot, and does not wait. One that shows none is left out.
func (c *Client) Recall(slot auction.Slot, found func(blockHash auction.Hash)) {
	for _, f := range c.feeds {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
			defer cancel()
			header, err := f.node.header(ctx, fmt.Sprint(slot))
			if err != nil || header.slot != slot {
				return
			}
			payload := payloadOf{header.root, c.network.InGloas(slot)}
			if verdict, _ := f.node.findPayload(ctx, payload, true); !verdict.IsImported() {
				return
			}
			if block, err := f.node.executionBlock(ctx, payload.root, payload.enveloped); err == nil && !block.Hash.IsZero() {
				found(auction.Hash(block.Hash))
			}
		}()
	}
}
