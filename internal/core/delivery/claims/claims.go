// Package claims is a voter's memory of which signed block has each proposer's turn (claim.go), and of what it sold (sale.go, keep.go).
//
// Invariant: at most one block of a turn gets the votes of a quorum. Say a proposer sends block A to Europe and block B to Asia.
// Each voter accepts the first that it sees, and any two quorums share a voter, so A, B or neither wins, but never both.
// Otherwise the proposer could take A's payload, and put B on the chain with A's transactions in it.
package claims

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
)

// Book has the claims of the slots in the window.
type Book struct {
	*env.Env
	// Watcher must be set before the first event.
	Watcher Watcher
	slots   env.Slots[map[auction.PublicKey]*Claim]
}

// New returns an empty Book.
func New(e *env.Env) *Book {
	return &Book{Env: e, slots: env.NewSlots(e.Window, func() map[auction.PublicKey]*Claim { return map[auction.PublicKey]*Claim{} })}
}

// Forget drops the slots that have left the window.
func (d *Book) Forget() { d.slots.Forget() }
