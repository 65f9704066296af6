// Package onchain says which builder a relay bids as from Gloas on, or why it cannot. That
// rests on the roster, the relay's copy of the builder's key, and the chain's list of builders.
// It also applies package stake's rules to the relay's bids, and signs the builder's deposit.
package onchain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

var (
	errNoIndex  = errors.New("no beacon node has given the builder's index yet, and the roster has no on_chain_builder.index")
	errUnlisted = errors.New("no beacon node has shown that the builder's key is the one in builder_pq_key_file")
)

// Identity is safe for concurrent use.
type Identity struct {
	Network *eth.Network
	// Key is nil if the relay has none.
	Key *eth.SecretKey
	// PQ is nil likewise.
	PQ *PQSigner
	// Policy returns a slot's settings, which are only this relay's own unless they are agreed.
	Policy func(auction.Slot) (_ *config.Policy, agreed bool)

	// entries has what the chain last said of each builder, by key.
	entries sync.Map
	// pqListed is set once a state of Izar has had a builder with PQ's key.
	pqListed atomic.Bool
}

// watchAhead is how many slots early a relay looks a builder up. No roster takes over at less notice.
const watchAhead = 3

func (id *Identity) policy(slot auction.Slot) *config.Policy {
	policy, _ := id.Policy(slot)
	return policy
}

// onSale returns the slot whose auction is the latest.
func (id *Identity) onSale() auction.Slot { return id.Network.SlotAt(time.Now()) + 1 }

func (id *Identity) entry(ours *config.OnChainBuilder) *beacon.Builder {
	if ours != nil {
		if entry, known := id.entries.Load(ours.Key); known {
			return entry.(*beacon.Builder) //nolint:forcetypeassert // only Watch stores
		}
	}
	return nil
}

// stake returns a slot's wallet and the limit for one bid, or zeros if no stake is bid in it.
func (id *Identity) stake(slot auction.Slot) (wallet eth.Address, maxBid eth.Gwei) {
	if policy, agreed := id.Policy(slot); agreed {
		return policy.Stake()
	}
	return wallet, 0
}

// Keys returns the builder with no index, which is enough to sign an envelope.
func (id *Identity) Keys() eth.OnChainBuilder {
	if id.PQ == nil {
		return eth.OnChainBuilder{Key: id.Key}
	}
	return eth.OnChainBuilder{Key: id.Key, PQ: id.PQ}
}

// checkKeys says why the relay cannot sign as the builder in a slot.
func (id *Identity) checkKeys(slot auction.Slot) error {
	switch err := id.policy(slot).CheckBuilderKey(id.Key); {
	case err != nil || !id.Network.InIzar(slot):
		return err
	case id.PQ == nil:
		return eth.ErrNoPQKey
	case !id.PQ.Life().Has(slot):
		return fmt.Errorf("the leaves of the builder's post-quantum key ran out at slot %d", id.PQ.Life().End())
	}
	return nil
}

// isUnlisted spares Izar's first epoch, in which nothing is bid, and so leaves time to look.
func (id *Identity) isUnlisted(slot auction.Slot) bool {
	return id.Network.InIzar(slot) && id.Network.HasPreferences(slot) && !id.pqListed.Load()
}

// HasLeaf reports whether the relay has a leaf for the nearest slot's envelope, of a key that the chain would accept.
func (id *Identity) HasLeaf() bool {
	return id.PQ.HasLeaf() && !id.isUnlisted(id.PQ.leases.nearestSlot())
}

// Builder returns the builder to bid as in a slot.
func (id *Identity) Builder(slot auction.Slot) (eth.OnChainBuilder, error) {
	policy, builder := id.policy(slot), id.Keys()
	if err := id.checkKeys(slot); err != nil {
		return builder, err
	}
	if id.isUnlisted(slot) {
		return builder, errUnlisted
	}
	switch entry := id.entry(policy.OnChainBuilder); {
	case entry != nil && entry.Status == beacon.Active:
		builder.Index = entry.Index
	case entry != nil:
		return builder, fmt.Errorf("the chain has builder %s as %s, not active", builder.Key.Public(), entry.Status)
	case policy.OnChainBuilder.Index != nil:
		builder.Index = *policy.OnChainBuilder.Index
	default:
		return builder, errNoIndex
	}
	return builder, nil
}

// checkOwner fails if the chain gives the builder's stake to another address than the roster does.
func (id *Identity) checkOwner(slot auction.Slot) error {
	ours := id.policy(slot).OnChainBuilder
	entry := id.entry(ours)
	if entry == nil {
		return nil
	}
	return CheckOwner(*entry, ours.WithdrawalAddress)
}

// Watch keeps asking the chain, since a builder can exit and its index go to another.
func (id *Identity) Watch(ctx context.Context, lookUp func(context.Context, auction.PublicKey) (beacon.Builder, error), log *slog.Logger) {
	for ok := true; ok; ok = wait.For(ctx, id.Network.SlotDuration/4) {
		now := id.Network.SlotAt(time.Now())
		var last config.PublicKey
		for _, slot := range []auction.Slot{now, now + watchAhead} {
			ours := id.policy(slot).OnChainBuilder
			if !id.Network.InGloas(now) || ours == nil || ours.Key == last {
				continue
			}
			last = ours.Key
			if entry, err := lookUp(ctx, auction.PublicKey(ours.Key)); err == nil {
				id.entries.Store(ours.Key, &entry)
				if id.Network.InIzar(now) && entry.Status != beacon.Unknown {
					id.pqListed.Store(true)
				}
			} else {
				log.Debug("cannot look up the on-chain builder", "error", err)
			}
		}
	}
}

// WhyNotServe says why the relay cannot serve the fork that a slot is in, or returns nil.
func (id *Identity) WhyNotServe(slot auction.Slot) error {
	if fork, err := id.Network.ForkAt(slot); err != nil || fork < eth.Gloas {
		return err
	}
	if _, err := id.Builder(slot); err != nil {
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
	if _, err := id.Builder(id.Network.SlotAt(now)); err != nil && (id.Network.SlotAt(now) >= *from || !errors.Is(err, errNoIndex)) {
		problem = err.Error()
	}
	return from, problem
}

// CheckOwnBid makes sure that the relay may, and can, sign the envelope for a Gloas block.
func (id *Identity) CheckOwnBid(block *eth.SignedBlock) error {
	if err := id.checkKeys(block.Slot); err != nil {
		return auction.Refuse(auction.Unavailable, "this relay cannot sign envelopes: %v", err)
	}
	return block.VerifyBid(id.Network, id.Keys().KeyIn(block.Fork))
}
