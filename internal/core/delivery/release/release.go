// Package release turns a proposer's signed block into a published one, and answers the proposer.
//
// Invariant: a payload goes to a beacon node only for the signed block that has a quorum's votes for its turn, and to
// the proposer only once that block has been published. Otherwise the proposer could take a builder's transactions unpaid.
//
// A block (block.go) is located and its payload fetched, while its turn is claimed (ballot.go, pledges.go). Then beacon nodes
// publish it (publish.go, submit.go, spread.go). From Gloas on a beacon node must hold the block before it is claimed (vet.go),
// and it may also be found on the chain (watch.go). How late a block came limits what is done for it (deadline.go).
package release

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/blame"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/offers"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/record"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Releaser has a relay's signed blocks in hand, and its beacon nodes' attempts at them.
type Releaser struct {
	*env.Env
	locator  *locate.Locator
	claims   *claims.Book
	offers   *offers.Notes
	judge    *blame.Judge
	recorder *record.Recorder

	blocks      []*block
	submissions []*submission
	sightings   env.Slots[*sightings]
	nextLook    time.Duration
}

// New returns a Releaser with nothing to do.
func New(e *env.Env, locator *locate.Locator, book *claims.Book, notes *offers.Notes, judge *blame.Judge, recorder *record.Recorder) *Releaser {
	return &Releaser{
		Env: e, locator: locator, claims: book, offers: notes, judge: judge, recorder: recorder,
		sightings: env.NewSlots(e.Window, func() *sightings { return &sightings{} }),
	}
}

// Forget drops the slots that have left the window.
func (d *Releaser) Forget() { d.sightings.Forget() }

// Tasks counts the work in hand.
func (d *Releaser) Tasks() int { return len(d.blocks) + len(d.submissions) }

// TickBlocks takes each signed block as far as it can go.
func (d *Releaser) TickBlocks() { d.blocks = slices.DeleteFunc(d.blocks, d.advanceBlock) }

// TickNodes gives the beacon nodes the blocks and questions that are due.
func (d *Releaser) TickNodes() {
	d.submissions = slices.DeleteFunc(d.submissions, d.advanceSubmission)
	d.watch()
}

// OnLocated takes a voter's reply to a search.
func (d *Releaser) OnLocated(from host.Route, reply *message.Located) {
	for _, b := range d.blocks {
		b.search.Take(from, reply, d.Now)
	}
}

// OnSlowPayload takes a holder's word that a payload is on its way, and how long it will be.
func (d *Releaser) OnSlowPayload(holder roster.RelayID, m *message.Sending) {
	for _, b := range d.blocks {
		b.fetch.Expect(holder, m, d.Now)
	}
}

// OnFetched takes a payload that has come.
func (d *Releaser) OnFetched(bid *auction.Bid) {
	for _, b := range d.blocks {
		if b.fetch.Bid == nil && b.canUse(bid) {
			b.fetch.Bid = bid
			d.Emit(Pin{Bid: bid, Block: b.Bytes})
		}
	}
}
