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
	errNoIndex  = errors.New("no beacon node has given the builder's index yet, and no on_chain_builder.index in the roster stands for this slot")
	errUnlisted = errors.New("no beacon node has shown that the builder's key is the post-quantum one that this relay holds")
)

// Identity is safe for concurrent use.
type Identity struct {
	Network *eth.Network
	// Policy returns a slot's settings, which are only this relay's own unless they are agreed.
	Policy func(auction.Slot) (_ *config.Policy, agreed bool)

	// entries has what the chain last said of each builder, by key.
	entries     sync.Map
	activations activations
	// held and signers have the relay's keys.
	held    atomic.Pointer[config.BuilderKeys]
	signers sync.Map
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
			return entry.(*beacon.Builder) //nolint:forcetypeassert // nothing else is stored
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

// Builder returns the builder to bid as in a slot. In its first, that may hold on only some parents: see checkActive.
func (id *Identity) Builder(slot auction.Slot) (eth.OnChainBuilder, error) {
	policy, builder := id.policy(slot), id.Keys(slot)
	if err := id.checkKeys(policy, slot); err != nil {
		return builder, err
	}
	if id.isUnlisted(slot) {
		return builder, errUnlisted
	}
	switch activates, entry := id.activatesIn(slot), id.entry(policy.OnChainBuilder); {
	case entry != nil && (entry.Status == beacon.Active || entry.Status == beacon.Pending && activates):
		builder.Index = entry.Index
	case entry != nil:
		return builder, fmt.Errorf("the chain has builder %s as %s, not active", builder.Key.Public(), entry.Status)
	case policy.OnChainBuilder.Index != nil && id.isAtTheFork(slot):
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
	for ok := true; ok; ok = wait.For(ctx, id.watchBeat()) {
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
				if signer := id.signerOf(ours); signer != nil && id.Network.InIzar(now) && entry.Status != beacon.Unknown {
					signer.listed.Store(true)
				}
			} else {
				log.Debug("cannot look up the on-chain builder", "error", err)
			}
		}
	}
}

// activated takes an audit's word, which comes as an auction opens, and so up to a quarter of a slot before Watch's.
// It holds on every branch, since a builder is active only once its deposit is final.
func (id *Identity) activated(key config.PublicKey, entry beacon.Builder) {
	if known, seen := id.entries.Load(key); seen && entry.Status == beacon.Active && known.(*beacon.Builder).Status == beacon.Pending { //nolint:forcetypeassert // as in entry
		id.entries.CompareAndSwap(key, known, &entry)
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

// WhyNotReady is WhyNotServe for the present. As the builder changes or turns active, a relay that can sell only as the new one must take that one's bids.
func (id *Identity) WhyNotReady(now auction.Slot) error {
	if id.canSellAsNext(now) {
		return nil
	}
	return id.WhyNotServe(now)
}

func (id *Identity) canSellAsNext(now auction.Slot) bool {
	present, next := id.policy(now).OnChainBuilder, id.policy(now+1).OnChainBuilder
	return next != nil && (present == nil || present.Key != next.Key || id.activatesIn(now+1)) && id.Network.InGloas(now) && id.WhyNotServe(now+1) == nil
}

// IsPending reports whether a slot lacks only the finality of its builder's deposit, which no operator can hasten.
func (id *Identity) IsPending(slot auction.Slot) bool {
	policy := id.policy(slot)
	entry := id.entry(policy.OnChainBuilder)
	return entry != nil && entry.Status == beacon.Pending && !id.activatesIn(slot) && !id.activatesIn(slot+1) && id.checkKeys(policy, slot) == nil && id.checkOwner(slot) == nil
}

// Status returns Gloas's first slot, if it is scheduled, and what would stop the relay from bidding in it.
func (id *Identity) Status(now time.Time) (from *auction.Slot, problem string) {
	epoch := id.Network.Current().Start(eth.Gloas)
	if epoch == eth.Never {
		return nil, ""
	}
	from = new(auction.Slot(epoch * id.Network.SlotsPerEpoch))
	// A builder that has yet to deposit has no index to set.
	if _, err := id.Builder(id.Network.SlotAt(now)); err != nil && !id.canSellAsNext(id.Network.SlotAt(now)) && (id.Network.SlotAt(now) >= *from || !errors.Is(err, errNoIndex)) {
		problem = err.Error()
	}
	return from, problem
}
