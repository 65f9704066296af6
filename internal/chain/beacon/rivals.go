package beacon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Only one of a proposer's blocks gets an envelope. If another wins, the stake owes its bid for nothing,
// and the chain cancels that debt only if the proposer is slashed within two epochs.

const (
	slashingsPath = "/eth/v1/beacon/pool/proposer_slashings"
	// maxPublic is how many blocks of one slot are kept. A report takes only one loser.
	maxPublic = 8
	// settledDepth is how many slots a node's chain must have gone on before it is asked no more, since a reorg can change the winner.
	settledDepth = 4
)

var errNoBlock = errors.New("it has no block for the slot")

// NotePublic tells GuardStake of a Gloas block that a beacon node has taken.
func (c *Client) NotePublic(block *eth.SignedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.public == nil {
		c.public = map[auction.Hash]*eth.SignedBlock{}
	}
	inSlot := 0
	for _, other := range c.public {
		if other.Slot == block.Slot {
			inSlot++
		}
	}
	if inSlot < maxPublic {
		c.public[block.Root] = block
		c.publicNoted.Raise()
	}
}

// publicBlocks returns the noted blocks for which a report could still cancel a debt, and forgets the rest.
func (c *Client) publicBlocks(now auction.Slot) map[auction.Hash]*eth.SignedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.public, func(_ auction.Hash, block *eth.SignedBlock) bool {
		return now > block.Slot+auction.Slot(2*c.network.SlotsPerEpoch)
	})
	return maps.Clone(c.public)
}

// GuardStake reports each proposer that has replaced a public block with one that takes the stake and has no envelope.
// checkOwn passes a block whose bid is this network's. No node answers for another: only one may have kept the loser, or have peers.
func (c *Client) GuardStake(ctx context.Context, checkOwn func(*eth.SignedBlock) error) {
	var guards sync.WaitGroup
	defer guards.Wait()
	for _, f := range c.feeds {
		guards.Go(func() { c.guardStakeAt(ctx, f, checkOwn) })
	}
}

func (c *Client) guardStakeAt(ctx context.Context, f *feed, checkOwn func(*eth.SignedBlock) error) {
	settled := map[auction.Hash]bool{}
	for range wait.Every(ctx, c.network.SlotDuration/2) {
		now := c.network.SlotAt(time.Now())
		public := c.publicBlocks(now)
		maps.DeleteFunc(settled, func(root auction.Hash, _ bool) bool { return public[root] == nil })
		maps.DeleteFunc(public, func(root auction.Hash, block *eth.SignedBlock) bool { return settled[root] || now < block.Slot+2 })
		c.mu.Lock()
		unfit := errors.Is(f.unfit, errSyncing) || errors.Is(f.unfit, errOtherChain)
		c.mu.Unlock()
		if unfit || len(public) == 0 {
			continue
		}
		head, err := f.node.header(ctx, "head")
		for root, block := range public {
			// The next block settles which of them won, so a node that lacks it cannot say.
			if err == nil && head.slot > block.Slot {
				reported, err := c.reportRival(ctx, f.node, block, checkOwn)
				settled[root] = reported || err == nil && head.slot >= block.Slot+settledDepth
			}
		}
	}
}

// reportRival returns true once the node needs the report no more, and otherwise nil if its chain shows that none is due.
func (c *Client) reportRival(ctx context.Context, n *node, block *eth.SignedBlock, checkOwn func(*eth.SignedBlock) error) (reported bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	won, err := n.header(ctx, fmt.Sprint(block.Slot))
	switch {
	case err != nil:
		return false, err
	case won.slot != block.Slot:
		return false, errNoBlock
	case won.root == block.Root && block.TakesStake() && checkOwn(block) == nil:
		return false, c.noteSideBlocks(ctx, n, block)
	case won.root == block.Root:
		return false, nil
	}
	rival, err := n.signedBlock(ctx, c.network, won.root)
	if err != nil || rival.ProposerIndex != block.ProposerIndex || !rival.TakesStake() || checkOwn(rival) != nil {
		return false, err
	}
	if err := n.findEnvelope(ctx, rival.Root); !hasStatus(err, http.StatusNotFound) {
		return false, err
	}
	slashing, err := eth.ProposerSlashing(block, rival)
	if err != nil {
		return false, err
	}
	response, err := n.open(ctx, http.MethodPost, slashingsPath, http.Header{"Content-Type": {"application/json"}}, bytes.NewReader(slashing))
	c.logger.Warn("reporting a proposer that took the stake with a second block", "slot", block.Slot, "proposer", block.ProposerIndex, "node", n.name, "error", err)
	if err == nil {
		return true, response.Close()
	}
	return hasStatus(err, http.StatusBadRequest), err // another has reported it, or it will never pass
}

// noteSideBlocks finds the rivals of a slot's winner that were never the node's head. Some clients list none.
func (c *Client) noteSideBlocks(ctx context.Context, n *node, winner *eth.SignedBlock) error {
	var listed []struct{ Root common.Hash }
	if err := n.get(ctx, fmt.Sprint("/eth/v1/beacon/headers?slot=", winner.Slot), &listed); err != nil && !hasStatus(err, http.StatusNotFound) {
		return err
	}
	for _, header := range listed {
		if root := auction.Hash(header.Root); root != winner.Root {
			side, err := n.signedBlock(ctx, c.network, root)
			if err != nil {
				return err
			} else if side.Slot == winner.Slot {
				c.NotePublic(side)
			}
		}
	}
	return nil
}
