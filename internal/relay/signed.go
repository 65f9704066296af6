package relay

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// recallSignedBlocks finds the sales that no disk had synced as every machine lost power. A Gloas block bears the network's
// signature, so the chain shows whose sale it was. Such a sale is in one of the last slots for which this voter has bids.
func (r *Relay) recallSignedBlocks(ctx context.Context) {
	const lastSlots = 3
	var looking sync.WaitGroup
	defer looking.Wait()
	for slot, n := r.network.SlotAt(r.wallClock())+1, 0; n < lastSlots; n++ {
		var found bool
		if slot, found, _ = r.store.SlotBefore(slot); !found || !r.network.InGloas(slot) {
			break
		} else if _, recorded := r.ledger.DeliveredIn(slot); !recorded {
			unsold := slot
			looking.Go(func() { r.awaitSigned(ctx, unsold) })
		}
	}
}

// awaitSigned looks twice a slot, and then ever less often, since the nodes may be catching up too. A slot after they show the block, an audit calls it a stray if it has no row.
func (r *Relay) awaitSigned(ctx context.Context, slot auction.Slot) {
	const quick, looks = 128, 137
	var shown atomic.Bool
	for look := 0; look < looks && wait.For(ctx, r.network.SlotDuration<<max(look-quick, 0)/2) && !shown.Load(); look++ {
		r.beacon.Look(slot, nil, false, func(held beacon.Held) {
			if held.Block == nil {
				return
			}
			// A relay that has yet to learn the network's key cannot tell.
			if err := r.onChain.CheckOwnBid(held.Block); errors.Is(err, eth.ErrForeignBid) {
				shown.Store(true)
			} else if err == nil && !shown.Swap(true) {
				r.recallSigned(held.Block)
			}
		})
	}
}

// recallSigned passes over a block for more than was bid, which only somebody else with the builder's key can have signed.
func (r *Relay) recallSigned(block *eth.SignedBlock) {
	valid, staged, _ := savedBids{r}.find(block.Slot, block.BlockHash) // if this disk fails, other holders look too
	worth := block.Worth()
	for _, bid := range slices.Concat(valid, staged) {
		if bid.Seal == block.Seal && bytes.Compare(bid.Rank.Value[:], worth.Least[:]) >= 0 {
			sale := message.Sale{Root: block.Root, Key: bid.Key, BlockHash: block.BlockHash, Seal: block.Seal, Worth: worth}
			r.driver.step(node.Kept{Sale: delivery.KeptSale{Sale: sale}})
			return
		}
	}
}
