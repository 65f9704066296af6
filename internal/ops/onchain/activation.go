package onchain

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

// A builder turns active between two blocks, when an epoch ends and its deposit becomes final. So the parent of its first
// slot still shows it as pending. A bid by a pending builder would cost its proposer the block, and finality can stall.
// So a relay sells that slot only on a parent that its own nodes say will have finalized the deposit.
// No standard defines the field that says so. So another region's nodes must agree.

// askForetold fails unless the callee's own nodes have made the same forecast.
const askForetold rpc.Procedure[forecast, struct{}] = "stake.foretold"

// forecast says that a pending builder is active in an auction.
type forecast struct {
	Auction auction.Key
	Builder auction.PublicKey
	Index   uint64
}

var errNotActive = auction.Refuse(auction.Unavailable, "the network's builder is not known to be active on this parent")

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

func (a *activations) has(key auction.Key, of activation) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.in[key] == of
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
	if ours, pending := id.pending(key.Slot); pending && !id.activations.has(key, ours) {
		return errNotActive
	}
	return nil
}

// foresee keeps asking until the nodes have said whether a pending builder is active in an auction, and another region has said so too.
func (a *Accounts) foresee(key auction.Key, of subject) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*a.id.Network.SlotDuration)
	defer cancel()
	insist := func(ask func() error) bool {
		for pause := askPeersAfter / 4; ask() != nil; pause *= 2 {
			if !wait.For(ctx, pause) {
				return false
			}
		}
		return true
	}
	var active *activation
	if !insist(func() (err error) { active, err = a.askActivation(ctx, key, of); return err }) || active == nil {
		return
	}
	a.foretold.add(key, *active)
	if insist(func() error { return a.confirmActivation(ctx, key, *active) }) {
		a.id.activations.add(key, *active)
	}
}

// askActivation returns nil unless the relay's own nodes say that the builder turns active in an auction.
func (a *Accounts) askActivation(ctx context.Context, key auction.Key, of subject) (*activation, error) {
	network := a.id.Network
	tip, err := a.block(ctx, of.Root)
	if err != nil || !network.InGloas(tip.Slot) || network.Epoch(tip.Slot) >= network.Epoch(key.Slot) {
		return nil, err
	}
	entry, err := a.chain.BuilderAfter(ctx, tip, of.Builder)
	if err != nil || entry.Status != beacon.Pending {
		return nil, err
	}
	finalized, err := a.chain.FinalizedNext(ctx, of.Root)
	if err != nil || entry.Epoch >= finalized { // the spec's is_active_builder. A pending builder cannot have exited.
		return nil, err
	}
	return &activation{config.PublicKey(of.Builder), entry.Index}, nil
}

// confirmActivation fails unless the nodes of a voter in another region have said the same, if there is such a region.
func (a *Accounts) confirmActivation(ctx context.Context, key auction.Key, of activation) error {
	relays := a.books.Roster()
	home, _ := relays.Member(a.self)
	others := slices.DeleteFunc(slices.Clone(relays.AllVoters()), func(id roster.RelayID) bool { return relays.RegionOf(id) == home.Region })
	if len(others) == 0 {
		return nil
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	_, err := hedge.First(ctx, others, askPeersAfter, func(ctx context.Context, id roster.RelayID) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, 4*askPeersAfter)
		defer cancel()
		return askForetold.Call(ctx, a.peers, id, forecast{key, auction.PublicKey(of.builder), of.index})
	})
	return err
}

func (a *Accounts) answerForetold(_ context.Context, _ roster.RelayID, f forecast) (yes struct{}, _ error) {
	if !a.foretold.has(f.Auction, activation{config.PublicKey(f.Builder), f.Index}) {
		return yes, errNotActive
	}
	return yes, nil
}
