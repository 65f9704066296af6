package onchain

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// Slots between looks at the chain. A whole state keeps its node busy for seconds.
const pqLook, failedPQLook, costlyPQLook = 1, 32, 300

// PQStanding says whether the builder would outlive Izar, which exits one that has no post-quantum key.
type PQStanding struct {
	// Held is the key that the relay has for the builder, and Registered the one on the chain.
	Held       *xmss.PublicKey `json:"held,omitempty"`
	Registered *xmss.PublicKey `json:"registered,omitempty"`
	// ReadAt is the slot in which the chain was last read, or zero.
	ReadAt auction.Slot `json:"read_at_slot,omitempty"`
	// Problem is empty only if the relay holds the key that the chain has.
	Problem string `json:"problem,omitempty"`
	// Due is set if the problem needs an operator now.
	Due bool `json:"due,omitempty"`

	costly bool
}

// PQCheck is safe for concurrent use.
type PQCheck struct {
	Chain  *beacon.Client
	Keys   func() config.BuilderKeys
	Policy func() *config.Policy

	last atomic.Pointer[PQStanding]
}

// Look reads the chain. It returns nil if there is no builder, or no reason yet to think of its key.
func (c *PQCheck) Look(ctx context.Context) *PQStanding {
	network, ours := c.Chain.Network(), c.Policy().OnChainBuilder
	now := network.SlotAt(time.Now())
	fork, unsupported := network.ForkAt(now)
	izarAhead := network.Current().Start(eth.Izar) != eth.Never
	if ours == nil || unsupported != nil || len(c.Keys().PQ) == 0 && !izarAhead {
		return nil
	}
	key := c.Keys().PQ[ours.Key].PQKey
	s := &PQStanding{Due: izarAhead || fork >= eth.Heze}
	if key != nil {
		s.Held = &key.Public
	}
	var unread error
	if fork >= eth.Izar {
		s.Problem = c.lookInIzar(ctx, s, now, ours, key)
		return s
	} else if fork >= eth.Heze {
		var found beacon.PQRegistration
		if found, unread = c.Chain.PQRegistration(ctx, auction.PublicKey(ours.Key)); unread == nil {
			s.Registered, s.ReadAt, s.costly = found.Key, now, found.Costly
		}
	}
	const lost = "Izar will exit the builder unless it has registered a post-quantum key"
	switch {
	case key == nil && len(c.Keys().PQ) > 0:
		s.Problem, s.Due = "each post-quantum key that the relay holds was made for a builder which is not the roster's", true
	case fork < eth.Heze:
		s.Problem = lost + ", and the chain lists those only from Heze on"
	case unread != nil:
		s.Problem = fmt.Sprintf("%s, and no beacon node can tell if it has: %v", lost, unread)
	case s.Registered == nil:
		s.Problem = fmt.Sprintf("%s, and at slot %d it had none", lost, now)
	case key == nil:
		s.Problem = fmt.Sprintf("the builder has registered the post-quantum key %s, but this relay does not hold it", s.Registered)
	case *s.Registered != key.Public:
		s.Problem = fmt.Sprintf("at slot %d the builder's post-quantum key was %s, but this relay holds %s", now, s.Registered, key.Public)
	}
	return s
}

// lookInIzar goes by the list of builders, which has the key itself by then. It returns the problem.
func (c *PQCheck) lookInIzar(ctx context.Context, s *PQStanding, now auction.Slot, ours *config.OnChainBuilder, key *config.PQKey) string {
	s.ReadAt = now // so that the next look is soon: this one is cheap
	switch entry, err := c.Chain.Builder(ctx, auction.PublicKey(ours.Key)); {
	case err != nil && key != nil:
		s.Due = false // as until Izar's first block
		return fmt.Sprintf("no beacon node can tell if the chain has the builder's post-quantum key: %v", err)
	case err != nil:
		return err.Error()
	case key == nil:
		return eth.ErrNoPQKey.Error()
	case entry.Status == beacon.Unknown:
		return fmt.Sprintf("the chain has no builder with the key %s that this relay holds: the builder registered another, or none and was exited", key.Public)
	}
	s.Registered = s.Held
	return ""
}

// Watch keeps looking, since the builder's owner can replace the key until the fork.
func (c *PQCheck) Watch(ctx context.Context) {
	network := c.Chain.Network()
	for {
		about := c.subject()
		s, pause := c.Look(ctx), auction.Slot(pqLook)
		c.last.Store(s)
		now := network.SlotAt(time.Now())
		switch {
		case s != nil && s.costly:
			pause = costlyPQLook
		case s != nil && s.ReadAt == 0 && network.Epoch(now) >= network.Current().Start(eth.Heze):
			pause = failedPQLook
		}
		// In the middle of a slot the node has no block to import or publish.
		for slot := now + 1; ; slot++ {
			if !wait.Until(ctx, network.Midway(slot)) {
				return
			} else if slot >= now+pause || c.subject() != about {
				break
			}
		}
	}
}

// subject changes with the builder, or with the key that the relay holds for it.
func (c *PQCheck) subject() (builderAndKey string) {
	if ours := c.Policy().OnChainBuilder; ours != nil {
		if builderAndKey = fmt.Sprint(ours.Key); c.Keys().PQ[ours.Key].PQKey != nil {
			builderAndKey += c.Keys().PQ[ours.Key].Public.String()
		}
	}
	return builderAndKey
}

// Standing returns the last look's result.
func (c *PQCheck) Standing() *PQStanding { return c.last.Load() }

// RegisterPQKey signs a key's registration, unless the chain would drop it without a word.
func RegisterPQKey(ctx context.Context, chain *beacon.Client, key *config.PQKey, tree *xmss.Tree, contract config.Address) (tx eth.Transaction, err error) {
	network, builder := chain.Network(), auction.PublicKey(key.Builder)
	if chainID, err := chain.ChainID(ctx); err != nil {
		return tx, err
	} else if chainID != key.ChainID {
		return tx, fmt.Errorf("the key was made for chain %d, and the beacon node is on chain %d: each chain needs a key of its own", key.ChainID, chainID)
	}
	if fork, err := network.ForkAt(network.SlotAt(time.Now())); err != nil {
		return tx, err
	} else if fork >= eth.Izar {
		return tx, errors.New("keys were taken only until Izar")
	} else if fork < eth.Gloas {
		return tx, errors.New("the chain has no builders until Gloas, and drops the key of one that it does not know")
	}
	switch entry, err := chain.Builder(ctx, builder); {
	case err != nil:
		return tx, fmt.Errorf("cannot look the builder up: %w", err)
	case entry.Status == beacon.Unknown:
		return tx, fmt.Errorf("the chain has no builder %s yet, and would drop its key: run `tollgate builder-deposit` first", builder)
	case entry.Status == beacon.Exited:
		return tx, errors.New("the builder has exited, so the chain would drop its key")
	default:
		return eth.PQRegistration(key.ChainID, eth.Address(contract), eth.Address(entry.WithdrawalAddress), builder, tree)
	}
}
