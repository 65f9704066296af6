package release

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Publish asks for a signed block to be sent to this relay's beacon nodes. Published follows.
type Publish struct {
	message.PublishFor
	// Bid has its payload in memory. It is nil if a Gloas block is to go alone.
	Bid *auction.Bid
	// Accused is for the caller to set, with the verdict, if a node says that the proposer has signed another block.
	Accused bool
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
}

func (p *Publish) Alone() bool { return p.Bid == nil }

func (p *Publish) turn() env.Turn { return env.Turn{Slot: p.Slot, Proposer: p.Proposer} }

// Pin asks for a payload that has just come for a signed block to stay in memory, whatever else comes.
// A Publish of the two will follow if the slot is claimed.
type Pin struct {
	Bid   *auction.Bid
	Block []byte
}

// Look asks which block this relay's beacon nodes have for a slot. Sighted follows for each that has one.
type Look struct {
	Slot auction.Slot
	// Known are the blocks that need not be read again, and Support asks whether one of them has that.
	Known   []auction.Hash
	Support bool
}

// Followed is news of how an attempt at a block on the chain went.
type Followed struct {
	Block   env.SignedBlock
	Refusal *auction.Refusal
}
