package beacon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxStrays is how many blocks that do not build on a parent execution block the search for it passes.
const maxStrays = 8

var errMisnamed = errors.New("the parent beacon block holds another execution block")

// ParentGasLimit returns the gas limit of the block that an auction builds on,
// which its attributes leave out. A peer may have named the block before these
// nodes have it, so it asks until ctx ends.
func (c *Client) ParentGasLimit(ctx context.Context, attributes *eth.Attributes) (limit uint64, err error) {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, 2*retryDelay) {
		limit, err = firstAnswer(ctx, c, func(n *node, ctx context.Context) (uint64, error) {
			limit, err := n.parentGasLimit(ctx, c.network, attributes)
			if err == nil || errors.Is(err, errMisnamed) && !c.network.InGloas(attributes.Slot) {
				c.noteNamed(attributes.Opening().Key, attributes.ParentRoot, err == nil)
			}
			return limit, err
		})
		if err == nil || !wait.For(ctx, pause) {
			return limit, err
		}
	}
}

// RootBefore returns the root of the chain's last block before a slot.
func (c *Client) RootBefore(ctx context.Context, slot auction.Slot) (auction.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (auction.Hash, error) {
		for back := range min(slot, auction.Slot(c.network.SlotsPerEpoch)) {
			if h, err := n.header(ctx, fmt.Sprint(slot-1-back)); !hasStatus(err, http.StatusNotFound) {
				return h.root, err
			}
		}
		return auction.Hash{}, errNoBlock
	})
}

// PayloadIn returns the execution block that the chain has for the present slot, or zero if the head is older.
func (c *Client) PayloadIn(ctx context.Context, slot auction.Slot) (auction.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (auction.Hash, error) {
		if head, err := n.header(ctx, "head"); err != nil || head.slot < slot {
			return auction.Hash{}, err
		}
		h, err := n.header(ctx, fmt.Sprint(slot))
		if err != nil {
			return auction.Hash{}, err
		}
		payload, err := n.executionBlock(ctx, h.root, c.network.InGloas(slot))
		if err == nil && auction.Hash(payload.Hash) == (auction.Hash{}) {
			err = errors.New("the block names no execution block")
		}
		return auction.Hash(payload.Hash), err
	})
}

// noteNamed tells the feeds whether an auction's root holds its parent hash.
func (c *Client) noteNamed(key auction.Key, root auction.Hash, rightly bool) {
	defer c.changed.Raise()
	c.mu.Lock()
	defer c.mu.Unlock()
	if rightly {
		c.set.WellNamed(root, key.Parent)
	} else {
		c.set.Misnamed(key)
	}
}

// parentGasLimit walks back past the blocks whose payloads were withheld.
func (n *node) parentGasLimit(ctx context.Context, network *eth.Network, attributes *eth.Attributes) (uint64, error) {
	root, slot := attributes.ParentRoot, attributes.Slot
	for strays := 0; strays <= maxStrays; {
		var parent auction.Hash
		if network.InGloas(slot) {
			h, err := n.header(ctx, root.String())
			if err != nil {
				return 0, err
			}
			parent, slot = h.parent, h.slot
		}
		execution, err := n.executionBlock(ctx, root, network.InGloas(slot))
		if err != nil || auction.Hash(execution.Hash) == attributes.ParentHash {
			return execution.GasLimit, err
		}
		if execution.Hash.IsZero() {
			return 0, errors.New("the parent beacon block names no execution block")
		}
		if root = parent; !network.InGloas(slot) {
			break
		}
		if auction.Hash(execution.Parent) != attributes.ParentHash {
			strays++
		}
	}
	return 0, errMisnamed
}

type executionBlock struct {
	Hash     phase0.Root `json:"block_hash"`
	Parent   phase0.Root `json:"parent_block_hash"` // only in Gloas
	GasLimit uint64      `json:"gas_limit,string"`
}

// executionBlock reads what a beacon block commits to, without its transactions.
func (n *node) executionBlock(ctx context.Context, root auction.Hash, inGloas bool) (executionBlock, error) {
	var block struct {
		Message struct {
			Body struct {
				Header executionBlock                   `json:"execution_payload_header"`
				Bid    struct{ Message executionBlock } `json:"signed_execution_payload_bid"`
			}
		}
	}
	path := "/eth/v1/beacon/blinded_blocks/"
	if inGloas {
		path = blocksPath
	}
	err := n.get(ctx, path+root.String(), &block)
	return cmp.Or(block.Message.Body.Header, block.Message.Body.Bid.Message), err
}
