package terms

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// lookUpParent asks this relay's nodes for the parent's gas limit, and others too once those are late.
func (a *Auctions) lookUpParent(t *terms) {
	stopWaiting := sync.OnceFunc(func() { close(t.parentAwaited) })
	end := sync.OnceFunc(func() {
		stopWaiting()
		close(t.parentTried)
	})
	defer end()
	learn := func(limit uint64) {
		if limit != 0 {
			t.parentGasLimit.Store(limit)
			end()
		}
	}
	time.AfterFunc(parentPatience, stopWaiting)
	time.AfterFunc(parentLimit, end)
	ctx, cancel := context.WithTimeout(context.Background(), a.chain.Network().SlotDuration)
	defer cancel()
	go func() { learn(a.borrowGasLimit(ctx, t.key)) }()
	limit, err := a.chain.ParentGasLimit(ctx, t.attributes)
	if learn(limit); t.parentGasLimit.Load() == 0 {
		a.logger.Warn("no beacon node gave the parent block, so gas limits could not be checked", "slot", t.attributes.Slot, "error", err)
	}
}

// borrowGasLimit takes the limit from a rival auction or another relay. It returns zero if ctx ends first.
func (a *Auctions) borrowGasLimit(ctx context.Context, key auction.Key) (limit uint64) {
	for pause := parentPatience; limit == 0 && wait.For(ctx, pause); pause *= 2 {
		if limit = a.ParentGasLimit(key); limit == 0 && a.BorrowGasLimit != nil {
			limit = a.BorrowGasLimit(ctx, key)
		}
	}
	return limit
}

// ParentGasLimit returns the gas limit of the block that a key names as its parent, or zero if it is unknown.
func (a *Auctions) ParentGasLimit(key auction.Key) (limit uint64) {
	for _, t := range a.on(key) {
		limit = max(limit, t.parentGasLimit.Load())
	}
	return limit
}

// missesTarget reports that only the parent's gas limit can tell whether a bid has moved far enough toward the registered one.
// A valid block that has the registered limit itself is right whatever the parent's.
func (t *terms) missesTarget(trace *eth.SignedTrace, newest eth.Registration) bool {
	misses := func(r eth.Registration) bool {
		return trace.GasLimit != r.GasLimit && trace.Suits(t.attributes, r) == nil
	}
	return misses(newest) || t.atOpening != nil && misses(*t.atOpening)
}

// suitsEitherGasLimit reports that only the parent's gas limit can tell which registration a bid was built for.
// A simulator that is given the wrong one fails a valid block.
func (t *terms) suitsEitherGasLimit(trace *eth.SignedTrace, newest eth.Registration) bool {
	return t.atOpening != nil && t.atOpening.GasLimit != newest.GasLimit &&
		trace.Suits(t.attributes, newest) == nil && trace.Suits(t.attributes, *t.atOpening) == nil
}

func (t *terms) awaitParent() (known bool) {
	<-t.parentTried
	return t.parentGasLimit.Load() != 0
}
