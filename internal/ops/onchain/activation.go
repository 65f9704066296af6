package onchain

import (
	"context"
	"maps"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// A builder turns active between two blocks, when an epoch ends and its deposit becomes final. So the parent of its first
// slot still shows it as pending. A bid by a pending builder would cost its proposer the block, and finality can stall.
// So a relay sells that slot only on a parent that its own nodes say will have finalized the deposit.

// activations has the auctions in which a pending builder is active.
type activations struct {
	mu sync.Mutex
	in map[auction.Key]activation
}

type activation struct {
	builder config.PublicKey
	index   uint64
}

func (a *activations) add(key auction.Key, of activation) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.in == nil {
		a.in = map[auction.Key]activation{}
	}
	maps.DeleteFunc(a.in, func(old auction.Key, _ activation) bool { return old.Slot+keptSlots < key.Slot })
	a.in[key] = of
}

// pending returns a slot's builder, if the chain was last seen to have it as pending.
func (id *Identity) pending(slot auction.Slot) (_ activation, is bool) {
	ours := id.policy(slot).OnChainBuilder
	if entry := id.entry(ours); entry != nil && entry.Status == beacon.Pending {
		return activation{ours.Key, entry.Index}, true
	}
	return activation{}, false
}

// activatesIn reports whether a slot's builder is pending, and active in one of that slot's auctions.
func (id *Identity) activatesIn(slot auction.Slot) bool {
	ours, pending := id.pending(slot)
	if !pending {
		return false
	}
	id.activations.mu.Lock()
	defer id.activations.mu.Unlock()
	for key, active := range id.activations.in {
		if key.Slot == slot && active == ours {
			return true
		}
	}
	return false
}

// checkActive fails if the builder is pending, for all that this relay knows of an auction's parent.
func (id *Identity) checkActive(key auction.Key) error {
	ours, pending := id.pending(key.Slot)
	if !pending {
		return nil
	}
	id.activations.mu.Lock()
	defer id.activations.mu.Unlock()
	if id.activations.in[key] != ours {
		return auction.Refuse(auction.Unavailable, "the network's builder is not known to be active on this parent")
	}
	return nil
}

// foresee keeps asking until the nodes have said whether a pending builder is active in an auction.
func (a *Accounts) foresee(key auction.Key, of subject) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*a.id.Network.SlotDuration)
	defer cancel()
	for pause := askPeersAfter / 4; a.askActivation(ctx, key, of) != nil && wait.For(ctx, pause); {
		pause *= 2
	}
}

func (a *Accounts) askActivation(ctx context.Context, key auction.Key, of subject) error {
	network := a.id.Network
	tip, err := a.block(ctx, of.Root)
	if err != nil || !network.InGloas(tip.Slot) || network.Epoch(tip.Slot) >= network.Epoch(key.Slot) {
		return err
	}
	entry, err := a.chain.BuilderAfter(ctx, tip, of.Builder)
	if err != nil || entry.Status != beacon.Pending {
		return err
	}
	finalized, err := a.chain.FinalizedNext(ctx, of.Root)
	if err == nil && entry.Epoch < finalized { // the spec's is_active_builder. A pending builder cannot have exited.
		a.id.activations.add(key, activation{config.PublicKey(of.Builder), entry.Index})
	}
	return err
}
