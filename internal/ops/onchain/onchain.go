// Package onchain says which builder a relay bids as from Gloas on, or why it cannot. That
// rests on the roster, the relay's copy of the builder's key, and the chain's list of builders.
// It also applies package stake's rules to the relay's bids, and signs the builder's deposit.
package onchain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// KeyEnding warns of Izar. No endpoint short of the whole state tells who has registered.
const KeyEnding = "Izar will exit the builder unless it has registered a post-quantum key, which a relay cannot check"

var errNoIndex = errors.New("no beacon node has given the builder's index yet, and the roster has no on_chain_builder.index")

// Identity is safe for concurrent use.
type Identity struct {
	Network *eth.Network
	// Key is nil if the relay has none.
	Key    *eth.SecretKey
	Roster func() *config.Roster

	// entry is what the chain last said of the builder.
	entry atomic.Pointer[beacon.Builder]
}

// Builder returns the builder to bid as.
func (id *Identity) Builder() (eth.OnChainBuilder, error) {
	roster, builder := id.Roster(), eth.OnChainBuilder{Key: id.Key}
	if err := roster.CheckBuilderKey(builder.Key); err != nil {
		return builder, err
	}
	switch entry := id.entry.Load(); {
	case entry != nil && entry.Status == beacon.Active:
		builder.Index = entry.Index
	case entry != nil:
		return builder, fmt.Errorf("the chain has builder %s as %s, not active", builder.Key.Public(), entry.Status)
	case roster.OnChainBuilder.Index != nil:
		builder.Index = *roster.OnChainBuilder.Index
	default:
		return builder, errNoIndex
	}
	return builder, nil
}

// checkOwner fails if the chain gives the builder's stake to another address than the roster does.
func (id *Identity) checkOwner() error {
	entry, ours := id.entry.Load(), id.Roster().OnChainBuilder
	if entry == nil || ours == nil {
		return nil
	}
	return CheckOwner(*entry, ours.WithdrawalAddress)
}

// Watch keeps asking the chain, since a builder can exit and its index go to another.
func (id *Identity) Watch(ctx context.Context, lookUp func(context.Context, auction.PublicKey) (beacon.Builder, error), log *slog.Logger) {
	for ok := id.Key != nil; ok; ok = wait.For(ctx, id.Network.SlotDuration/4) {
		if !id.Network.InGloas(id.Network.SlotAt(time.Now())) {
			continue
		}
		if entry, err := lookUp(ctx, id.Key.Public()); err == nil {
			id.entry.Store(&entry)
		} else {
			log.Debug("cannot look up the on-chain builder", "error", err)
		}
	}
}

// WhyNotServe says why the relay cannot serve the fork that a slot is in, or returns nil.
func (id *Identity) WhyNotServe(slot auction.Slot) error {
	if fork, err := id.Network.ForkAt(slot); err != nil || fork < eth.Gloas {
		return err
	}
	if _, err := id.Builder(); err != nil {
		return auction.Refuse(auction.Unavailable, "this relay cannot bid in Gloas: %v", err)
	}
	return nil
}

// Status returns Gloas's first slot, if it is scheduled, and what would stop the relay from bidding in it.
func (id *Identity) Status(now time.Time) (from *auction.Slot, problem string) {
	epoch := id.Network.Current().Start(eth.Gloas)
	if epoch == eth.Never {
		return nil, ""
	}
	from = new(auction.Slot(epoch * id.Network.SlotsPerEpoch))
	// A builder that has yet to deposit has no index to set.
	if _, err := id.Builder(); err != nil && (id.Network.SlotAt(now) >= *from || !errors.Is(err, errNoIndex)) {
		problem = err.Error()
	}
	return from, problem
}

// CheckOwnBid makes sure that the relay may, and can, sign the envelope for a Gloas block.
func (id *Identity) CheckOwnBid(block *eth.SignedBlock) error {
	if err := id.Roster().CheckBuilderKey(id.Key); err != nil {
		return auction.Refuse(auction.Unavailable, "this relay cannot sign envelopes: %v", err)
	}
	return block.VerifyBid(id.Network, id.Key.Public())
}
