package beacon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

var errOutrun = errors.New("the node's chain has a block that its events have yet to reach")

// Watch has Follow report whether an auction's parent is on the chain, even if no node announced that auction.
func (c *Client) Watch(key auction.Key, parentRoot auction.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.set.Watch(key, parentRoot)
	c.changed.Raise()
	for _, f := range c.feeds {
		f.wakeLookUps()
	}
}

// keepFillingIn looks up what the events leave out, without holding them up.
func (f *follower) keepFillingIn(ctx context.Context) {
	retry := time.AfterFunc(retryDelay, f.feed.curious.Raise)
	defer retry.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.feed.curious:
		}
		// Each success wakes this loop again, until nothing is missing.
		if err := errors.Join(f.fillInKey(ctx), f.fillInHeaders(ctx)); err != nil {
			f.logger.Debug("a beacon node lookup failed", "node", f.feed.node.name, "error", err)
			retry.Reset(retryDelay)
		}
	}
}

func (f *follower) fillInKey(ctx context.Context) error {
	f.mu.Lock()
	opening, missing := f.feed.Unnamed()
	f.mu.Unlock()
	if !missing {
		return nil
	}
	attributes, err := eth.ParseAttributes(opening)
	if err != nil {
		return err
	}
	key, err := f.feed.node.validatorKey(ctx, attributes.ProposerIndex)
	if err != nil || key == (auction.PublicKey{}) {
		return cmp.Or(err, fmt.Errorf("validator %d has no key", attributes.ProposerIndex))
	}
	f.update(func() { f.feed.name(*attributes, key) })
	return nil
}

func (f *follower) fillInHeaders(ctx context.Context) (failures error) {
	f.mu.Lock()
	wanted := f.set.Wanted(f.feed.Feed)
	f.mu.Unlock()
	for _, root := range wanted {
		late := time.AfterFunc(retryDelay, f.feed.denied.Raise)
		h, err := f.feed.node.placeOf(ctx, f.network, root.String())
		late.Stop()
		h.Root = root
		f.mu.Lock()
		if err == nil && f.feed.Outruns(h) {
			err = errOutrun
		}
		if err != nil {
			f.feed.Lacks(root)
		}
		f.mu.Unlock()
		if err == nil {
			f.update(func() { f.feed.OnHeader(h) })
			continue
		}
		f.changed.Raise()
		f.feed.denied.Raise()
		failures = errors.Join(failures, err)
	}
	return failures
}

// keepTrying calls try whenever it is woken, and again after any pause that try asks for. Nothing cuts a pause short.
func keepTrying(ctx context.Context, wake wait.Signal, try func(context.Context) (retryIn time.Duration)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		if retryIn := try(ctx); retryIn > 0 && wait.For(ctx, retryIn) {
			wake.Raise()
		}
	}
}

// KnownHeader returns a block's header, if some node has given it.
func (c *Client) KnownHeader(root auction.Hash) (feeds.Header, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.set.Header(root)
}

// borrowAncestors takes the headers that the node is slow to give, or denies, from another node or another relay.
func (f *follower) borrowAncestors(ctx context.Context) (retryIn time.Duration) {
	f.mu.Lock()
	root, missing := f.feed.NextAncestor()
	h, known := f.set.Header(root)
	f.mu.Unlock()
	if !missing {
		return 0
	}
	if !known && f.BorrowHeader != nil {
		lent, err := f.BorrowHeader(ctx, root)
		h, known = lent, err == nil && lent.Root == root
	}
	if !known {
		return retryDelay
	}
	f.update(func() { f.feed.OnHeader(h) })
	f.feed.denied.Raise()
	return 0
}

// placeOf takes "head" or a block root.
func (n *node) placeOf(ctx context.Context, network *eth.Network, id string) (feeds.Header, error) {
	h, err := n.header(ctx, id)
	var payload executionBlock
	if err == nil && network.InGloas(h.slot) {
		payload, err = n.executionBlock(ctx, h.root, true)
	}
	return feeds.Header{Root: h.root, Parent: h.parent, Slot: h.slot, Payload: auction.Hash(payload.Hash), BuiltOn: auction.Hash(payload.Parent), OffChain: !h.canonical}, err
}
