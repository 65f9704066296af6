package beacon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// ParentGasLimit returns the gas limit of the block that an auction builds on,
// which its attributes leave out. A peer may have named the block before these
// nodes have it, so it asks until ctx ends.
func (c *Client) ParentGasLimit(ctx context.Context, attributes *eth.Attributes) (limit uint64, err error) {
	for pause := 20 * time.Millisecond; ; pause *= 2 {
		limit, err = firstAnswer(ctx, c, func(n *node, ctx context.Context) (uint64, error) {
			return n.parentGasLimit(ctx, attributes)
		})
		if err == nil || !wait.For(ctx, pause) {
			return limit, err
		}
	}
}

func (n *node) parentGasLimit(ctx context.Context, attributes *eth.Attributes) (uint64, error) {
	var block struct {
		Message struct {
			Body struct {
				Header struct {
					Hash     phase0.Root `json:"block_hash"`
					GasLimit uint64      `json:"gas_limit,string"`
				} `json:"execution_payload_header"`
			}
		}
	}
	if err := n.get(ctx, fmt.Sprint("/eth/v1/beacon/blinded_blocks/", attributes.ParentRoot), &block); err != nil {
		return 0, err
	}
	header := block.Message.Body.Header
	if auction.Hash(header.Hash) != attributes.ParentHash {
		return 0, errors.New("the parent beacon block holds another execution block")
	}
	return header.GasLimit, nil
}
