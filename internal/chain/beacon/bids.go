package beacon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// PublishBid has each node gossip a staked bid. It fails if none takes it, as when a rival has bid more.
func (c *Client) PublishBid(ctx context.Context, bid *eth.SignedBuilderBid) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	failures := make([]error, len(c.feeds))
	var calls sync.WaitGroup
	for i, f := range c.feeds {
		calls.Go(func() {
			header := http.Header{"Content-Type": {sszType}, "Eth-Consensus-Version": {bid.Fork.String()}}
			if reply, err := f.node.open(ctx, http.MethodPost, "/eth/v1/beacon/execution_payload_bids", header, bytes.NewReader(bid.SSZ())); err != nil {
				failures[i] = fmt.Errorf("%s: %w", f.node.name, err)
			} else {
				_ = reply.Close()
			}
		})
	}
	calls.Wait()
	for _, failure := range failures {
		if failure == nil {
			return nil
		}
	}
	return errors.Join(failures...)
}
