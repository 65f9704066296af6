package beacon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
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
	// maxPublic is far more blocks than can await their slot's outcome unless the nodes are down.
	maxPublic = 128
)

var errNoBlock = errors.New("it has no block for the slot")

// NotePublic tells GuardStake of a Gloas block that a beacon node has taken.
func (c *Client) NotePublic(block *eth.SignedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.public == nil {
		c.public = map[auction.Hash]*eth.SignedBlock{}
	}
	if len(c.public) < maxPublic {
		c.public[block.Root] = block
	}
}

// GuardStake reports each proposer that has replaced a public block with one that takes the stake and has no envelope.
// checkOwn passes a block whose bid is this network's.
func (c *Client) GuardStake(ctx context.Context, checkOwn func(*eth.SignedBlock) error) {
	for range wait.Every(ctx, c.network.SlotDuration/2) {
		c.mu.Lock()
		public := maps.Clone(c.public)
		c.mu.Unlock()
		for root, block := range public {
			now := c.network.SlotAt(time.Now())
			if now < block.Slot+2 {
				continue // the next block settles which of them won
			}
			_, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) (none struct{}, err error) {
				return none, c.reportRival(ctx, n, block, checkOwn)
			})
			if err == nil || uint64(now-block.Slot) >= 2*c.network.SlotsPerEpoch {
				c.mu.Lock()
				delete(c.public, root)
				c.mu.Unlock()
			}
		}
	}
}

// reportRival returns nil once the node has taken the report, or has shown that none is due.
func (c *Client) reportRival(ctx context.Context, n *node, block *eth.SignedBlock, checkOwn func(*eth.SignedBlock) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	won, err := n.header(ctx, fmt.Sprint(block.Slot))
	switch {
	case err != nil:
		return err
	case won.slot != block.Slot:
		return errNoBlock
	case won.root == block.Root && block.TakesStake() && checkOwn(block) == nil:
		return c.noteSideBlocks(ctx, n, block)
	case won.root == block.Root:
		return nil
	}
	rival, err := n.signedBlock(ctx, c.network, won.root)
	if err != nil || rival.ProposerIndex != block.ProposerIndex || !rival.TakesStake() || checkOwn(rival) != nil {
		return err
	}
	if err := n.findEnvelope(ctx, rival.Root); !hasStatus(err, http.StatusNotFound) {
		return err
	}
	slashing, err := eth.ProposerSlashing(block, rival)
	if err != nil {
		return err
	}
	response, err := n.open(ctx, http.MethodPost, slashingsPath, http.Header{"Content-Type": {"application/json"}}, bytes.NewReader(slashing))
	c.logger.Warn("reporting a proposer that took the stake with a second block", "slot", block.Slot, "proposer", block.ProposerIndex, "node", n.name, "error", err)
	if err == nil {
		return response.Close()
	} else if hasStatus(err, http.StatusBadRequest) {
		return nil // another has reported it, or it will never pass
	}
	return err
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
