package onchain

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

const (
	// recordedWithin is how many slots a sale's row may take to reach a quorum.
	recordedWithin = 4
	confirmLimit   = 2 * time.Second
)

// Sales is the record of the blocks that the relays have sold. Those from the stake paid the wallet that was agreed for their slots.
type Sales interface {
	HasSold(stake.Block) bool
	MayHaveSoldIn(first, end auction.Slot) bool
	ConfirmSold(context.Context, stake.Block) (bool, error)
	ConfirmBid(context.Context, stake.Block) (bool, error)
}

// verdicts has a quorum's last word on each block for which this relay has no row. It is safe for concurrent use.
type verdicts struct {
	mu     sync.Mutex
	blocks map[auction.Hash]verdict
}

type verdict struct {
	slot auction.Slot
	sale stake.Sale
	// listed is set once the slot's bids have been searched, which need not be done again.
	listed bool
}

// on never waits, since bids wait for the audit. It asks again at each audit, in case the row is only late.
func (v *verdicts) on(b stake.Block, tip auction.Slot, sales Sales) stake.Sale {
	if sales.HasSold(b) {
		return stake.Sold
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	last := v.blocks[b.Payload]
	if last.sale != stake.Sold && b.Slot+recordedWithin <= tip {
		go v.ask(b, last, sales)
	}
	return last.sale
}

func (v *verdicts) ask(b stake.Block, last verdict, sales Sales) {
	ctx, cancel := context.WithTimeout(context.Background(), confirmLimit)
	defer cancel()
	sold, err := sales.ConfirmSold(ctx, b)
	switch last.slot = b.Slot; {
	case err != nil:
		return
	case sold:
		last.sale = stake.Sold
	case !last.listed:
		bid, err := sales.ConfirmBid(ctx, b)
		if last.sale, last.listed = stake.Unsold, err == nil; last.listed && !bid {
			last.sale = stake.Forged
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.blocks[b.Payload] = last
}

func (v *verdicts) forget(before auction.Slot) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.blocks, func(_ auction.Hash, old verdict) bool { return old.slot < before })
}
