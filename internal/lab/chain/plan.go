package chain

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Plan is a script played out. It has no last slot, and is safe for concurrent use.
type Plan struct {
	script  Script
	seed    uint64
	network *eth.Network
	// The script begins in the first slot, which is 0 except on mainnet.
	begins time.Time
	first  auction.Slot

	mu    sync.Mutex
	slots []*Slot // from the first, grown on demand

	// Servers that share a plan share this work.
	validators func() *validatorSet
	checked    checkedBlocks
	gossiped   gossipedBlocks
	builder    registry
	wallets    wallets
	market     market
	// servers are those of this process, which hear of each other's Gloas blocks.
	servers []*Server
	// execution is nil unless an engine runs the payloads.
	execution *execution
	gasLimit  uint64
	foretold  atomic.Pointer[eth.Schedule]
}

// Foretell has the nodes give fork dates that the chain will not keep, or with nil its own again.
func (p *Plan) Foretell(forks *eth.Schedule) { p.foretold.Store(forks) }

func (p *Plan) foretoldForks() *eth.Schedule { return cmp.Or(p.foretold.Load(), &p.network.Schedule) }

// Slot is what happens in the auction for one slot, as a feed without lag or
// faults tells it. It is never modified once made.
type Slot struct {
	Number auction.Slot
	Start  time.Time
	// Missed means that the slot gets no block: its proposer should stay away.
	Missed bool
	// Parents are in the order in which they are first announced.
	Parents []*Parent

	steps   []step
	choices []choice
}

// Parent is one of the blocks on which a slot's block may be built.
type Parent struct {
	// Attributes name the proposer too, whose key is ethtest.Validator(ProposerIndex).
	Attributes *eth.Attributes
	Announced  time.Time
	// Flips are the times at which reorgs during the slot's auction abandon the
	// parent, revive it, abandon it again, and so on.
	Flips []time.Time

	block *block
}

// choice is the proposer's turning to a parent.
type choice struct {
	at     time.Time
	parent *Parent
}

// NewPlan plays a script out from genesis, which must be a whole second.
func NewPlan(script Script, seed uint64, genesis time.Time) (*Plan, error) {
	if err := script.Validate(); err != nil {
		return nil, err
	}
	p := &Plan{script: script.WithDefaults(), seed: seed, gasLimit: ethtest.GasLimit, begins: genesis.Truncate(time.Second)}
	p.network = p.newNetwork(p.begins)
	p.first = p.network.SlotAt(p.begins)
	p.validators = sync.OnceValue(func() *validatorSet { return newValidatorSet(p.script.Validators) })
	p.slots = []*Slot{p.genesisSlot()}
	p.SetBuilder(ethtest.OnChainBuilder().Key.Public(), true)
	return p, nil
}

// Network returns the chain's constants.
func (p *Plan) Network() *eth.Network { return p.network }

// Script returns the script with its defaults filled in.
func (p *Plan) Script() Script { return p.script }

// Slot returns the plan for a slot. The first one with an auction is 1.
func (p *Plan) Slot(number auction.Slot) *Slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	number -= min(number, p.first)
	for auction.Slot(len(p.slots)) <= number {
		p.slots = append(p.slots, p.slotAfter(p.slots[len(p.slots)-1]))
	}
	return p.slots[number]
}

// ProposerOn returns the parent on which the proposer would build at a time.
// Before the auction opens, that is the first parent.
func (s *Slot) ProposerOn(at time.Time) *Parent {
	on := s.choices[0].parent
	for _, c := range s.choices {
		if !c.at.After(at) {
			on = c.parent
		}
	}
	return on
}

// Final returns the parent on which the chain goes on.
func (s *Slot) Final() *Parent { return s.choices[len(s.choices)-1].parent }

// Parent finds a parent by its execution block hash.
func (s *Slot) Parent(hash auction.Hash) (*Parent, bool) {
	i := slices.IndexFunc(s.Parents, func(p *Parent) bool { return p.Attributes.ParentHash == hash })
	if i < 0 {
		return nil, false
	}
	return s.Parents[i], true
}

// ParentOn is Parent for Gloas, in which a block without its payload has the hash of the block before it.
func (s *Slot) ParentOn(hash, root auction.Hash) (*Parent, bool) {
	i := slices.IndexFunc(s.Parents, func(p *Parent) bool { return p.Attributes.ParentHash == hash && p.Attributes.ParentRoot == root })
	if i < 0 {
		return nil, false
	}
	return s.Parents[i], true
}

// Key names the auction on this parent.
func (p *Parent) Key() auction.Key { return p.Attributes.Key() }

// LiveAt reports whether the parent has been announced, and is not abandoned, at a time.
func (p *Parent) LiveAt(at time.Time) bool {
	live := !at.Before(p.Announced)
	for _, flip := range p.Flips {
		if !at.Before(flip) {
			live = !live
		}
	}
	return live
}
