package load

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// Chain is what clients know of the chain. Get one from Scripted or Follow.
type Chain interface {
	Network() *eth.Network
	// BuilderKeys are the on-chain builders'.
	BuilderKeys(auction.Slot) ethtest.BuilderKeys
	// staked reports whether the network bids from its stake.
	staked() bool
	// foreseen reports whether slots are known before they happen.
	foreseen() bool
	// parents lists a slot's parents in the order of their announcement.
	parents(auction.Slot) []*chain.Parent
	// proposerOn returns the live parent that the proposer builds on, or nil.
	proposerOn(auction.Slot, time.Time) *eth.Attributes
	// proposers lists the test validators known to have a duty in a range of slots.
	proposers(from, to auction.Slot) []uint64
	// missed reports whether the slot's proposer stays away.
	missed(auction.Slot) bool
}

// Scripted returns a chain that is known ahead, so that bids can be signed early.
func Scripted(plan *chain.Plan) Chain { return scripted{plan} }

type scripted struct{ *chain.Plan }

func (scripted) foreseen() bool { return true }

func (s scripted) staked() bool { return s.Script().HasStake() }

func (s scripted) parents(slot auction.Slot) []*chain.Parent { return s.Slot(slot).Parents }

func (s scripted) missed(slot auction.Slot) bool { return s.Slot(slot).Missed }

func (s scripted) proposers(from, to auction.Slot) (indexes []uint64) {
	for slot := from; slot <= to; slot++ {
		for _, parent := range s.parents(slot) {
			indexes = append(indexes, parent.Attributes.ProposerIndex)
		}
	}
	return indexes
}

func (s scripted) proposerOn(slot auction.Slot, at time.Time) *eth.Attributes {
	if parent := s.Slot(slot).ProposerOn(at); parent.LiveAt(at) {
		return parent.Attributes
	}
	return nil
}

// Follow returns the chain of an outside beacon node, and follows it until ctx
// ends. Bids on it are signed as they fall due.
func Follow(ctx context.Context, beaconURL string, logger *slog.Logger) (Chain, error) {
	client, err := beacon.Connect(ctx, []string{beaconURL}, logger)
	if err != nil {
		return nil, err
	}
	f := &followed{client: client, slots: map[auction.Slot][]*chain.Parent{}}
	go client.Follow(ctx, func(view auction.FeedView) { f.update(view, time.Now()) })
	return f, nil
}

// followedSlots is how many recent slots a followed chain remembers.
const followedSlots = 8

type followed struct {
	client *beacon.Client

	mu sync.Mutex
	// The lists and their parents are replaced, never modified.
	slots map[auction.Slot][]*chain.Parent
}

func (f *followed) update(view auction.FeedView, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, opening := range view.Openings {
		slot := opening.Key.Slot
		known := slices.ContainsFunc(f.slots[slot], func(p *chain.Parent) bool { return p.Attributes.Opening().Key == opening.Key })
		if attributes, err := eth.ParseAttributes(opening); err == nil && !known {
			f.slots[slot] = append(slices.Clip(f.slots[slot]), &chain.Parent{Attributes: attributes, Announced: now})
			maps.DeleteFunc(f.slots, func(old auction.Slot, _ []*chain.Parent) bool { return old+followedSlots < slot })
		}
	}
	for slot, parents := range f.slots {
		parents = slices.Clone(parents)
		for i, p := range parents {
			if p.LiveAt(now) == view.Abandons(p.Attributes.Opening().Key) {
				parents[i] = &chain.Parent{Attributes: p.Attributes, Announced: p.Announced, Flips: append(slices.Clip(p.Flips), now)}
			}
		}
		f.slots[slot] = parents
	}
}

func (f *followed) Network() *eth.Network { return f.client.Network() }
func (*followed) BuilderKeys(auction.Slot) ethtest.BuilderKeys {
	return ethtest.OnlyBuilder(ethtest.OnChainBuilder().Key.Public())
}
func (*followed) staked() bool             { return false }
func (*followed) foreseen() bool           { return false }
func (*followed) missed(auction.Slot) bool { return false }

func (f *followed) parents(slot auction.Slot) []*chain.Parent {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.slots[slot]
}

func (f *followed) proposers(from, to auction.Slot) (indexes []uint64) {
	for _, duty := range f.client.Duties() {
		if duty.Slot >= from && duty.Slot <= to && isTestValidator(duty.Index, duty.Proposer) {
			indexes = append(indexes, duty.Index)
		}
	}
	return indexes
}

func isTestValidator(index uint64, key auction.PublicKey) bool {
	secret := ethtest.Validator(int(index))
	return secret.Public() == key || ethtest.KeyIn(eth.Izar, secret) == key
}

func (f *followed) proposerOn(slot auction.Slot, at time.Time) *eth.Attributes {
	for _, parent := range slices.Backward(f.parents(slot)) {
		if parent.LiveAt(at) {
			return parent.Attributes
		}
	}
	return nil
}
