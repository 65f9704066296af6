package chain

import (
	"errors"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// builderFlag marks a withdrawal's index as a builder's, and not a validator's.
const builderFlag = 1 << 40

// Engine is an execution layer.
type Engine interface {
	Genesis() (_ auction.Hash, gasLimit uint64)
	Empty(*eth.Attributes) (*types.Block, error)
	Import(*types.Block) error
	Balance(block auction.Hash, of eth.Address) (auction.Value, error)
}

// execution is the part of a chain that its script cannot know: which payloads it has.
// A block's hash, and the attributes on it, mean nothing until execute has returned for that block.
type execution struct {
	Engine
	mu   sync.Mutex
	done sync.Map // of *block
	// owed is the stake's payments that the next payload must make.
	owed []eth.Withdrawal
	// proposers are those that have sold a block.
	proposers map[uint64]bool
}

// Execute has the chain take its payloads from an engine, and go on from each that is published. Call it before NewServer.
func (p *Plan) Execute(engine Engine) {
	p.execution = &execution{Engine: engine, proposers: map[uint64]bool{}}
	var genesis auction.Hash
	genesis, p.gasLimit = engine.Genesis()
	p.fill(p.Slot(0).Final().block, genesis)
}

// Await returns the attributes of a parent that is due, once they are final.
func (p *Plan) Await(parent *Parent) *eth.Attributes {
	if p.execution != nil {
		p.mu.Lock()
		s := p.servers[0]
		p.mu.Unlock()
		s.execute(parent.block)
	}
	return parent.Attributes
}

// execute gives a block its payload: the one that was sold, or its proposer's own. If the one that
// was sold never came or is invalid, the chain goes on from the payload before.
func (s *Server) execute(b *block) {
	p, x := s.plan, s.plan.execution
	if x == nil || b.parent == nil {
		return
	} else if _, done := x.done.Load(b); done {
		return
	}
	s.execute(b.parent)
	x.mu.Lock()
	defer x.mu.Unlock()
	if _, done := x.done.Load(b); done {
		return
	}
	defer x.done.Store(b, true)

	on, sold := p.Slot(b.slot).Final().Attributes, s.saleIn(b)
	if sold != nil && sold.published.envelope == nil {
		p.fill(b, on.ParentHash)
		return
	}
	record := history.Execution{Slot: uint64(b.slot), Parent: history.Hash(on.ParentHash), Proposer: on.ProposerIndex}
	if err := x.run(on, sold, &record); err != nil {
		record.Rejected = err.Error()
		p.fill(b, on.ParentHash)
	} else {
		p.fill(b, auction.Hash(record.BlockHash))
	}
	s.options.Recorder.Record(record)
	if sold != nil {
		sold.published = importedBlock{}
	}
}

func (x *execution) run(on *eth.Attributes, sold *sale, record *history.Execution) (err error) {
	var payload *types.Block
	var owed []eth.Withdrawal
	if sold == nil {
		payload, err = x.Empty(on)
	} else {
		bid := sold.published.Bid().Message
		payload, err = sold.published.envelope.Message().Block(bid.BlobKZGCommitments)
		record.FromStake, record.FromBlock = history.Value(config.InEther(sold.value)), history.Value(config.InEther(eth.Gwei(bid.ExecutionPayment)))
		if x.proposers[on.ProposerIndex] = true; sold.value > 0 {
			owed = []eth.Withdrawal{{Validator: builderFlag | uint64(bid.BuilderIndex), Address: eth.Address(bid.FeeRecipient), Amount: uint64(sold.value)}}
		}
	}
	if err != nil {
		return err
	}
	record.BlockHash, record.GasUsed = history.Hash(payload.Hash()), payload.GasUsed()
	if err := x.Import(payload); err != nil {
		return err
	}
	x.owed = owed
	balance := func(of eth.Address) history.Value {
		value, failure := x.Balance(auction.Hash(payload.Hash()), of)
		err = errors.Join(err, failure)
		return history.Value(value)
	}
	record.Wallet, record.Proposers = balance(ethtest.CoopWallet), map[uint64]history.Value{}
	for proposer := range x.proposers {
		record.Proposers[proposer] = balance(ethtest.FeeRecipient(int(proposer)))
	}
	return err
}

// fill names the payload that follows from a block, in each slot that builds on that block.
func (p *Plan) fill(b *block, payload auction.Hash) {
	var attributes []*eth.Attributes
	for slot := b.slot + 1; p.Slot(slot).Final().block == b; slot++ {
		attributes = append(attributes, p.Slot(slot).Final().Attributes)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	b.hash = payload
	for _, a := range attributes {
		a.ParentHash = payload
		for i, payment := range p.execution.owed {
			payment.Index = a.Withdrawals[i].Index
			a.Withdrawals[i] = payment
		}
	}
}

// canBeExecuted reports whether the chain has one branch, on which relays bid stake in Gloas.
func (s Script) canBeExecuted() bool {
	branches := slices.ContainsFunc(s.Events, func(e Event) bool { return e.Kind != MissedSlot && e.Kind != Lag && e.Kind != Stall })
	return s.Fork == eth.Gloas.String() && s.HezeEpoch == 0 && s.HasStake() && s.ReorgRate == 0 && s.MissRate < 1 && !branches
}
