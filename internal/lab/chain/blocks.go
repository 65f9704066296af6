package chain

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	genesisNumber       = 1000
	withdrawalsPerBlock = 16
)

// block is a block of the scripted chain, which is nothing but its names.
type block struct {
	root, hash auction.Hash // of the beacon block and its execution block
	slot       auction.Slot
	number     uint64
	parent     *block
}

func (p *Plan) newNetwork(genesis time.Time) *eth.Network {
	if p.script.Mainnet {
		return p.mainnet(genesis)
	}
	network := ethtest.Network(eth.Fulu, genesis, p.script.SlotLength.Duration)
	clear(network.Forks)
	for fork, epoch := range p.script.forkEpochs() {
		ethtest.Schedule(network, fork, epoch)
	}
	network.SlotsPerEpoch, network.BlobSchedule[0].Epoch = p.script.SlotsPerEpoch, network.Start(eth.Fulu)
	if length := p.script.IzarSlotLength.Duration; length > 0 {
		network.SlotLengths = []auction.Retiming{{From: auction.Slot(p.script.IzarEpoch * network.SlotsPerEpoch), Length: length}}
	}
	network.BlobSchedule[0].MaxBlobs = cmp.Or(p.script.MaxBlobs, network.BlobSchedule[0].MaxBlobs)
	return network
}

func (p *Plan) forkAt(slot auction.Slot) eth.Fork { return p.network.ForkIn(p.network.Epoch(slot)) }

// digest is the chain's source of randomness.
func (p *Plan) digest(labels ...any) auction.Hash {
	return sha256.Sum256(fmt.Appendln(nil, p.seed, labels))
}

// newBlock gives siblings different names if their branches differ.
func (p *Plan) newBlock(parent *block, slot auction.Slot, branch string) *block {
	b := &block{slot: slot, number: genesisNumber, parent: parent}
	if parent != nil {
		b.number = parent.number + 1
	}
	b.root = p.digest("root", b.parentRoot(), slot, branch)
	b.hash = p.digest("hash", b.root)
	return b
}

// rival returns a chain that replaces the last blocks up to head, sparing genesis.
func (p *Plan) rival(head *block, depth int, branch string) *block {
	if depth == 0 || head.parent == nil {
		return head
	}
	return p.newBlock(p.rival(head.parent, depth-1, branch), head.slot, branch)
}

func (b *block) parentRoot() auction.Hash {
	if b.parent == nil {
		return auction.Hash{}
	}
	return b.parent.root
}

// commonAncestor may be either block itself.
func (b *block) commonAncestor(other *block) *block {
	for b.root != other.root {
		if b.number > other.number {
			b = b.parent
		} else {
			other = other.parent
		}
	}
	return b
}

// descendsFrom is true of the block itself too.
func (b *block) descendsFrom(other *block) bool { return b.commonAncestor(other).root == other.root }

// usualProposer is the slot's proposer unless a reorg changes it.
func (p *Plan) usualProposer(slot auction.Slot) uint64 {
	random := p.digest("proposer", slot)
	return binary.BigEndian.Uint64(random[:]) % uint64(p.script.Validators)
}

func (p *Plan) newParent(slot auction.Slot, parent *block, proposer uint64) *Parent {
	attributes := &eth.Attributes{
		Slot:          slot,
		ParentHash:    parent.hash,
		ParentRoot:    parent.root,
		ParentNumber:  parent.number,
		ProposerIndex: proposer,
		Proposer:      ethtest.KeyIn(p.forkAt(slot), ethtest.Validator(int(proposer))),
		Timestamp:     uint64(p.network.SlotStart(slot).Unix()),
		PrevRandao:    p.digest("randao", parent.root),
	}
	if p.network.InGloas(slot) {
		attributes.ParentNumber = 0
	}
	for i := range uint64(withdrawalsPerBlock) {
		index := parent.number*withdrawalsPerBlock + i
		random := p.digest("withdrawal", parent.root, i)
		attributes.Withdrawals = append(attributes.Withdrawals, eth.Withdrawal{
			Index:     index,
			Validator: index % uint64(p.script.Validators),
			Address:   eth.Address(random[:]),
			Amount:    17_000_000 + uint64(random[31]),
		})
	}
	return &Parent{Attributes: attributes, block: parent}
}

// withoutPayload returns the same beacon block as a parent whose payload does not count.
func (p *Parent) withoutPayload() *Parent {
	attributes := *p.Attributes
	attributes.ParentHash = p.block.parent.hash
	return &Parent{Attributes: &attributes, block: p.block}
}

// excludes reports whether a parent leaves out the payload that another has. The reverse abandons
// nothing: a proposer that has not seen a late payload still builds without it.
func (p *Parent) excludes(other *Parent) bool {
	return p.Attributes.Slot == other.Attributes.Slot && p.Attributes.ParentRoot == other.Attributes.ParentRoot &&
		p.Key() != other.Key() && other.Attributes.ParentHash == other.block.hash
}
