package chain

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// sale is the bid that a scripted block stands for: that of the block which was published in its place.
// Builders sign ahead, so the script alone names the chain's blocks. A sale changes only what one contains.
type sale struct {
	builder uint64
	value   eth.Gwei
	// payload is the scripted block's if the envelope came, and otherwise one that nothing builds on.
	payload auction.Hash
	// bid is the hash that the payload really has.
	bid auction.Hash
	// payment is the payload's last transaction, if that pays an account.
	payment *types.Transaction
	// published is kept only for an engine, on whose chain payload is always the bid's.
	published importedBlock
}

// bidIn describes a scripted block's bid, which is its proposer's own unless there was a sale.
func (s *Server) bidIn(b *block) object {
	bid := object{
		"block_hash": text(b.hash), "parent_block_hash": text(s.plan.builtOn(b)), "gas_limit": text(s.plan.gasLimit),
		"builder_index": text(uint64(math.MaxUint64)), "value": "0",
	}
	if sold := s.saleIn(b); sold != nil {
		bid["block_hash"], bid["builder_index"], bid["value"] = text(sold.payload), text(sold.builder), text(sold.value)
		if sold.bid != sold.payload {
			bid["devnet_stands_for"] = text(sold.bid)
		}
	}
	return bid
}

// isProposers reports whether a block is the one that its slot's proposer made, and no rival of it.
func (p *Plan) isProposers(b *block) bool {
	return b.parent != nil && b.root == p.newBlock(b.parent, b.slot, "main").root
}

// builtOn returns the execution block under a scripted block's own.
func (p *Plan) builtOn(b *block) auction.Hash {
	switch {
	case p.isProposers(b):
		return p.Slot(b.slot).Final().Attributes.ParentHash
	case b.parent != nil:
		return b.parent.hash
	}
	return auction.Hash{}
}

// saleIn returns nil for a block with no sale. Every node gives one answer, so it waits until that is certain.
func (s *Server) saleIn(b *block) *sale {
	p := s.plan
	if !p.script.HasStake() || !p.network.InGloas(b.slot) || !p.isProposers(b) {
		return nil
	}
	p.builder.mu.Lock()
	if p.builder.sales[b.root] == nil {
		p.builder.sales[b.root] = sync.OnceValue(func() *sale { return s.settle(b) })
	}
	sold := p.builder.sales[b.root]
	p.builder.mu.Unlock()
	return sold()
}

// settle waits for a block until attestations are due, and for its envelope until half of the slot has passed.
func (s *Server) settle(b *block) *sale {
	p, start := s.plan, s.plan.network.SlotStart(b.slot)
	published := p.publishedFor(b)
	for ; published.envelope == nil && time.Since(start) < p.network.LengthOf(b.slot)/2; published = p.publishedFor(b) {
		if published.parent == nil && time.Since(start) > p.network.AttestationsDue(b.slot)+gossipTime {
			break
		}
		time.Sleep(5 * time.Millisecond)
	}
	if published.parent == nil {
		return nil
	}
	sold := &sale{builder: uint64(published.Bid().Message.BuilderIndex), value: eth.Gwei(published.Bid().Message.Value), payload: published.Bid().BlockHash(), bid: published.Bid().BlockHash()}
	if p.execution != nil {
		sold.published = published
	} else if published.envelope != nil {
		sold.payload = b.hash
	}
	if sold.value > 0 {
		sold.payment = paymentIn(published.envelope)
		s.options.Recorder.Record(p.debtOf(b, published))
	}
	return sold
}

func (p *Plan) debtOf(b *block, published importedBlock) history.Debt {
	bid, child := published.Bid(), p.finalChildOf(b)
	debt := history.Debt{
		Block:  history.Block{Slot: uint64(b.slot), BlockHash: history.Hash(bid.BlockHash()), Root: history.Hash(published.Root())},
		Parent: history.Hash(bid.ParentHash()), Owed: history.Value(config.InEther(eth.Gwei(bid.Message.Value))),
		Orphaned: child == nil, Dropped: child != nil && p.builtOn(child) != b.hash,
	}
	if published.envelope != nil && !debt.Dropped {
		debt.Paid = history.Value(paidToWallet(published.envelope))
	}
	return debt
}

// publishedFor returns a copy of what was published in a scripted block's place, which may be nothing.
func (p *Plan) publishedFor(b *block) (found importedBlock) {
	parent := p.Slot(b.slot).Final()
	p.mu.Lock()
	servers := slices.Clone(p.servers)
	p.mu.Unlock()
	for _, s := range servers {
		s.mu.Lock()
		imported := s.imported[s.proposed[proposal{b.slot, parent.Attributes.ProposerIndex}]]
		if imported != nil && imported.parent == parent && found.envelope == nil {
			found = *imported
		}
		s.mu.Unlock()
	}
	return found
}

// finalChildOf returns the block that follows b once no reorg can replace either, or nil if b is replaced.
func (p *Plan) finalChildOf(b *block) *block {
	for child := p.Slot(b.slot + deeperThanReorgs).Final().block; child.parent != nil; child = child.parent {
		if child.parent.root == b.root {
			return child
		}
	}
	return nil
}

func paymentIn(envelope *ethtest.Envelope) *types.Transaction {
	if envelope == nil {
		return nil
	}
	last, transactions := new(types.Transaction), envelope.Message().Payload.Transactions
	if last.UnmarshalBinary(transactions[len(transactions)-1]) != nil || last.To() == nil {
		return nil
	}
	return last
}

func paidToWallet(envelope *ethtest.Envelope) (paid auction.Value) {
	if last := paymentIn(envelope); last != nil && eth.Address(*last.To()) == ethtest.CoopWallet {
		last.Value().FillBytes(paid[:])
	}
	return paid
}
