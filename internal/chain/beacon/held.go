package beacon

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// lookTimeout is how long a node has before it is asked again, so that one request that hangs does not use up the time to reveal a payload.
const lookTimeout = time.Second

// UnknownProposer is no validator's index.
const UnknownProposer = math.MaxUint64

// Held is the block that a node has on its chain for a slot.
type Held struct {
	Root     auction.Hash
	Proposer uint64
	// Block is read from Gloas on, unless the caller knows it.
	Block *eth.SignedBlock
	// Supported is set if most votes are for it, or before Gloas if its payload is shown to be public.
	Supported bool
	// Enveloped is set if the node has taken its envelope from this relay.
	Enveloped bool
	// Everywhere is set if every node that works has shown it.
	Everywhere bool
}

// Look asks each node what it holds for a slot, and does not wait. A node is spared while it
// has yet to answer the last look at that slot, for up to lookTimeout. That look then goes on beside the next,
// since the node may only be slow. One that fails is left out, as the caller will look again.
func (c *Client) Look(slot auction.Slot, known []auction.Hash, support bool, found func(Held)) {
	for _, f := range c.feeds {
		n := f.node
		if c.network.InGloas(slot) {
			// A node announces votes only for a block that it holds, so no request need stand between them and the envelope.
			n.sizeEarly(slot)
			for _, root := range known {
				if support && !n.tookEnvelope(root) && n.heard.exceeds(ballotOn(c.network, slot, root), majority) {
					n.shown.Store(&root)
					go found(Held{Root: root, Proposer: UnknownProposer, Supported: true})
				}
			}
		}
		if looking := &n.looking[int(slot)%len(n.looking)]; looking.CompareAndSwap(false, true) {
			go func() {
				release := sync.OnceFunc(func() { looking.Store(false) })
				defer release()
				defer time.AfterFunc(lookTimeout, release).Stop()
				if held, err := n.look(c.network, slot, known, support); err == nil {
					if held.Block != nil {
						c.NotePublic(held.Block) // whoever built it, it is evidence against a rival that takes the stake
					}
					held.Everywhere = c.isShownEverywhere(held.Root)
					found(held)
				} else if !hasStatus(err, http.StatusNotFound) {
					c.logger.Warn("cannot tell what a beacon node holds for the slot", "node", n.name, "slot", slot, "error", err)
				}
			}()
		}
	}
}

func (c *Client) isShownEverywhere(root auction.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.feeds, func(f *feed) bool {
		shown := f.node.shown.Load()
		return f.Connected && !f.Ailing && (shown == nil || *shown != root)
	})
}

func (n *node) look(network *eth.Network, slot auction.Slot, known []auction.Hash, support bool) (held Held, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	header, err := n.header(ctx, fmt.Sprint(slot))
	if held.Root, held.Proposer = header.root, header.proposer; err == nil && header.slot != slot {
		err = &statusError{status: http.StatusNotFound} // it gave the block before an empty slot
	} else if err == nil && (slices.Contains(known, held.Root) || !network.InGloas(slot)) {
		n.shown.Store(new(held.Root))
	}
	if err == nil {
		n.listed.Store(&holding{held.Root, time.Now()})
	}
	switch held.Enveloped = n.tookEnvelope(held.Root); {
	case err != nil:
	case !network.InGloas(slot):
		held.Supported = n.provesPublic(header)
	case !slices.Contains(known, held.Root):
		held.Block, err = n.signedBlock(ctx, network, held.Root)
	case support && !held.Enveloped:
		held.Supported, err = n.hasVotes(ctx, ballotOn(network, slot, held.Root), majority)
	}
	return held, err
}

func (n *node) signedBlock(ctx context.Context, network *eth.Network, root auction.Hash) (*eth.SignedBlock, error) {
	response, err := n.open(ctx, http.MethodGet, blocksPath+root.String(), http.Header{"Accept": {sszType}}, nil)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	encoded, err := io.ReadAll(io.LimitReader(response, maxReplySize))
	if err != nil {
		return nil, err
	}
	return eth.ParseBeaconBlock(network, encoded, true)
}
