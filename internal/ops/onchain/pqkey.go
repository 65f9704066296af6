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
	// Held is the key in the relay's builder_pq_key_file, and Registered the one on the chain.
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
	Chain *beacon.Client
	// Key is nil if the relay has none.
	Key    *config.PQKey
	Policy func() *config.Policy

	last atomic.Pointer[PQStanding]
}

// Look reads the chain. It returns nil if there is no builder, or no reason yet to think of its key.
func (c *PQCheck) Look(ctx context.Context) *PQStanding {
	network, ours := c.Chain.Network(), c.Policy().OnChainBuilder
	now := network.SlotAt(time.Now())
	fork, unsupported := network.ForkAt(now)
	izarAhead := network.Current().Start(eth.Izar) != eth.Never
	if ours == nil || unsupported != nil || c.Key == nil && !izarAhead {
		return nil
	}
	s := &PQStanding{Due: izarAhead || fork >= eth.Heze}
	if c.Key != nil {
		s.Held = &c.Key.Public
	}
	var unread error
	if fork >= eth.Izar {
		s.Problem = c.lookInIzar(ctx, s, now, ours)
		return s
	} else if fork >= eth.Heze {
		var found beacon.PQRegistration
		if found, unread = c.Chain.PQRegistration(ctx, auction.PublicKey(ours.Key)); unread == nil {
			s.Registered, s.ReadAt, s.costly = found.Key, now, found.Costly
		}
	}
	const lost = "Izar will exit the builder unless it has registered a post-quantum key"
	switch {
	case c.Key != nil && c.Key.Builder != ours.Key:
		s.Problem, s.Due = fmt.Sprintf("builder_pq_key_file was made for builder %s, which is not the roster's", auction.PublicKey(c.Key.Builder)), true
	case fork < eth.Heze:
		s.Problem = lost + ", and the chain lists those only from Heze on"
	case unread != nil:
		s.Problem = fmt.Sprintf("%s, and no beacon node can tell if it has: %v", lost, unread)
	case s.Registered == nil:
		s.Problem = fmt.Sprintf("%s, and at slot %d it had none", lost, now)
	case c.Key == nil:
		s.Problem = fmt.Sprintf("the builder has registered the post-quantum key %s, but builder_pq_key_file is not set", s.Registered)
	case *s.Registered != c.Key.Public:
		s.Problem = fmt.Sprintf("at slot %d the builder's post-quantum key was %s, but builder_pq_key_file holds %s", now, s.Registered, c.Key.Public)
	}
	return s
}

// lookInIzar goes by the list of builders, which has the key itself by then. It returns the problem.
func (c *PQCheck) lookInIzar(ctx context.Context, s *PQStanding, now auction.Slot, ours *config.OnChainBuilder) string {
	s.ReadAt = now // so that the next look is soon: this one is cheap
	switch entry, err := c.Chain.Builder(ctx, auction.PublicKey(ours.Key)); {
	case err != nil && c.Key != nil && c.Key.Builder == ours.Key:
		s.Due = false // as until Izar's first block
		return fmt.Sprintf("no beacon node can tell if the chain has the builder's post-quantum key: %v", err)
	case err != nil:
		return err.Error()
	case entry.Status == beacon.Unknown:
		return fmt.Sprintf("the chain has no builder with the key %s of builder_pq_key_file: the builder registered another, or none and was exited", c.Key.Public)
	}
	s.Registered = s.Held
	return ""
}

// Watch keeps looking, since the builder's owner can replace the key until the fork.
func (c *PQCheck) Watch(ctx context.Context) {
	network := c.Chain.Network()
	for {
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
		if !wait.Until(ctx, network.Midway(now+pause)) {
			return
		}
	}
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
	case entry.Status == "exited":
		return tx, errors.New("the builder has exited, so the chain would drop its key")
	default:
		return eth.PQRegistration(key.ChainID, eth.Address(contract), eth.Address(entry.WithdrawalAddress), builder, tree)
	}
}
