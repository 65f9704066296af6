package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// onChainBuilder returns the builder that this relay bids as from Gloas on, or why it cannot.
func (r *Relay) onChainBuilder() (eth.OnChainBuilder, error) {
	roster, builder := r.rosterFile.Load(), eth.OnChainBuilder{Key: r.setup.BuilderKey}
	if err := roster.CheckBuilderKey(builder.Key); err != nil {
		return builder, err
	}
	switch entry := r.builderEntry.Load(); {
	case entry != nil && entry.Status == "active":
		builder.Index = entry.Index
	case entry != nil:
		return builder, fmt.Errorf("the chain has builder %s as %s, not active", builder.Key.Public(), entry.Status)
	case roster.OnChainBuilder.Index != nil:
		builder.Index = *roster.OnChainBuilder.Index
	default:
		return builder, errNoBuilderIndex
	}
	return builder, nil
}

var errNoBuilderIndex = errors.New("no beacon node has given the builder's index yet, and the roster has no on_chain_builder.index")

// watchBuilderEntry keeps asking, since a builder can exit and its index go to another.
func (r *Relay) watchBuilderEntry(ctx context.Context) {
	for ok := r.setup.BuilderKey != nil; ok; ok = wait.For(ctx, r.network.SlotDuration/4) {
		if !r.network.InGloas(r.network.SlotAt(time.Now())) {
			continue
		}
		if entry, err := r.beacon.Builder(ctx, r.setup.BuilderKey.Public()); err == nil {
			r.builderEntry.Store(&entry)
		} else {
			r.log.Debug("cannot look up the on-chain builder", "error", err)
		}
	}
}

// whyNotFork says why this relay cannot serve the fork that a slot is in, or returns nil.
func (r *Relay) whyNotFork(slot auction.Slot) error {
	if fork, err := r.network.ForkAt(slot); err != nil || fork < eth.Gloas {
		return err
	}
	if _, err := r.onChainBuilder(); err != nil {
		return auction.Refuse(auction.Unavailable, "this relay cannot bid in Gloas: %v", err)
	}
	return nil
}

// gloasStatus returns Gloas's first slot, if it is scheduled, and what would stop this relay from bidding in it.
func (r *Relay) gloasStatus() (from *auction.Slot, problem string) {
	epoch := r.network.Current().GloasEpoch
	if epoch == eth.Never {
		return nil, ""
	}
	from = new(auction.Slot(epoch * r.network.SlotsPerEpoch))
	// A builder that has yet to deposit has no index to set.
	if _, err := r.onChainBuilder(); err != nil && (r.network.SlotAt(r.wallClock()) >= *from || !errors.Is(err, errNoBuilderIndex)) {
		problem = err.Error()
	}
	return from, problem
}

// URLs implements serve.Backend.
func (r *Relay) URLs() []string {
	if builder := r.rosterFile.Load().OnChainBuilder; builder != nil {
		return builder.URLs
	}
	return nil
}

// checkOwnBid makes sure that this relay may, and can, sign the envelope for a Gloas block.
func (r *Relay) checkOwnBid(block *eth.SignedBlock) error {
	if err := r.rosterFile.Load().CheckBuilderKey(r.setup.BuilderKey); err != nil {
		return auction.Refuse(auction.Unavailable, "this relay cannot sign envelopes: %v", err)
	}
	return block.VerifyBid(r.network, r.setup.BuilderKey.Public())
}

// sawBlock reveals the payload of a block that came by the chain, since its proposer need not send it.
func (r *Relay) sawBlock(ctx context.Context, block *eth.SignedBlock) {
	if r.checkOwnBid(block) != nil {
		return
	}
	unthrottled := func(_ context.Context, check func() error) error { return check() }
	if _, err := (measured{r}).Unblind(ctx, block, false, 0, unthrottled); err != nil && ctx.Err() == nil {
		r.log.Warn("no envelope for a block seen on the chain", "slot", block.Slot, "root", block.Root.String(), "reason", err)
	}
}

func (r *Relay) publishEnvelope(ctx context.Context, signed []byte, p payload.Payload) (auction.Verdict, string) {
	block, err := eth.ParseBeaconBlock(r.network, signed, true)
	if err == nil {
		err = r.checkOwnBid(block) // a peer may have asked
	}
	if err != nil {
		return auction.Unreachable, err.Error()
	}
	contents, err := eth.SignEnvelope(r.network, r.setup.BuilderKey, block, p)
	if err != nil {
		return auction.Unreachable, err.Error()
	}
	return r.beacon.PublishEnvelope(ctx, block, contents)
}
