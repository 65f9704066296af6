package beacon

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// FinalBlock is what the co-op's books need of a block. Before Gloas it has no builder, and is built on nothing.
type FinalBlock struct {
	BidBlock
	// Deposits are to any builder. They are those of its parent's payload, and count from this block on.
	Deposits []BuilderDeposit
}

// BuilderDeposit adds to a builder's stake, unless the chain ignores it.
type BuilderDeposit struct {
	Key    auction.PublicKey
	Amount stake.Gwei
	eth.DepositProof
}

// Finalized returns the root of the newest block that no reorg can replace.
func (c *Client) Finalized(ctx context.Context) (root auction.Hash, slot auction.Slot, err error) {
	h, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) (header, error) {
		h, err := n.header(ctx, "finalized")
		if err == nil && h.optimistic {
			err = errors.New("the finalized block has not been executed")
		}
		return h, err
	})
	return h.root, h.slot, err
}

// FinalBlock reads a block of any fork by its root.
func (c *Client) FinalBlock(ctx context.Context, root auction.Hash) (FinalBlock, error) {
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (FinalBlock, error) {
		h, err := n.header(ctx, root.String())
		if err != nil {
			return FinalBlock{}, err
		} else if c.network.InGloas(h.slot) {
			return n.bidBlock(ctx, c.network, root)
		}
		var block struct {
			Message struct {
				Body struct {
					Header struct {
						Hash phase0.Root `json:"block_hash"`
					} `json:"execution_payload_header"`
				}
			}
		}
		err = n.get(ctx, "/eth/v1/beacon/blinded_blocks/"+root.String(), &block)
		payload := auction.Hash(block.Message.Body.Header.Hash)
		return FinalBlock{BidBlock: BidBlock{root: root, Block: stake.Block{Slot: h.slot, Parent: h.parent, Payload: payload}}}, err
	})
}

// KeyAt returns the key by which a slot's block and state know a builder.
func (c *Client) KeyAt(slot auction.Slot, builder auction.PublicKey) auction.PublicKey {
	key, _ := c.builderKeyAt(slot, builder) // with no other, it is in no deposit
	return key
}

// ProposerIn returns the index of the validator whose block the chain has in a slot, if it has one.
func (c *Client) ProposerIn(ctx context.Context, slot auction.Slot) (index uint64, found bool, err error) {
	h, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) (header, error) {
		h, err := n.header(ctx, fmt.Sprint(slot))
		if hasStatus(err, http.StatusNotFound) {
			return header{}, nil
		}
		return h, err
	})
	return h.proposer, h.canonical, err
}

// Forebear follows parents from the head, for at most some blocks, to the first at or before a slot. It returns the slot of the last that a node has.
func (c *Client) Forebear(ctx context.Context, slot auction.Slot, blocks int) (auction.Slot, error) {
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (auction.Slot, error) {
		h, err := n.header(ctx, "head")
		for ; err == nil && h.slot > slot && blocks > 0; blocks-- {
			parent, failed := n.header(ctx, h.parent.String())
			if hasStatus(failed, http.StatusNotFound) {
				break
			}
			h, err = parent, failed
		}
		return h.slot, err
	})
}
