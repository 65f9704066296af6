// Package delivery turns a proposer's signed block into a published one, and reads saved bids back.
//
// A signed block (block.go) goes through five steps. Its bid is located (locate.go). The slot is
// claimed from a quorum (claim.go, keep.go) while the payload is fetched (fetch.go). Beacon nodes publish
// the block (publish.go, submit.go, spread.go). The proposer is answered, and the bid recorded (record.go, offers.go, sale.go).
// From Gloas on a beacon node must hold the block before it is claimed (vet.go), and it may also be found
// on the chain (watch.go). How late a block came limits what is done for it (deadline.go).
// A payload that no node imports gets no record, and costs its builder (trial.go, suspect.go).
package delivery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Node is what delivery needs of the other parts.
type Node interface {
	// Vote reports whether this relay may vote in a slot, and if so notes that it has.
	Vote(auction.Slot) bool
	// Vouches reports whether this voter knows all that its votes in a slot have helped to decide.
	Vouches(auction.Slot) bool
	// Witnessed reports whether this voter still has every copy that it took in a slot.
	Witnessed(auction.Slot) bool
	// Inherited reports whether a slot belongs to an earlier roster, and Fenced whether it may belong to a later one.
	Inherited(auction.Slot) bool
	Fenced(auction.Slot) bool
	// FeedConnected reports whether one of this relay's beacon nodes is up.
	FeedConnected() bool
	// FeedVouches reports whether such a node could show that another relay's block is public.
	FeedVouches() bool
	TellFollowers(message.Message)
}

// Deliverer is one relay's part in delivery: for its own clients, and as its peers' voter, holder and publisher.
type Deliverer struct {
	*host.Host
	window              *window.Window
	node                Node
	startedAt, nextLook time.Duration
	// Lodged, if set, says whether a bid can have stood on collateral.
	Lodged func(*auction.Rank) trust.Lodging
	// firstOnSale is the slot that was on sale when this run first heard from a beacon node.
	firstOnSale *auction.Slot

	slots map[auction.Slot]*slotState

	blocks      []*block
	readBacks   []*readBack
	recordings  []*recording
	submissions []*submission
	unrecorded  []*unrecorded
}

// slotState is what a relay remembers of a slot while that is in the window.
type slotState struct {
	// claims has one for each proposer. Two branches of the chain may give a slot to different validators.
	claims map[auction.PublicKey]*claim
	// announcements are for the marked bids that this relay is to serve, by ID.
	announcements map[auction.Hash]*announcement
	// accounts are by block hash.
	accounts map[auction.Hash]*account
	// sightings are the blocks that this relay's beacon nodes have had.
	sightings []Sighting
}

// New returns a Deliverer that remembers nothing.
func New(h *host.Host, w *window.Window, node Node) *Deliverer {
	return &Deliverer{
		Host: h, window: w, node: node, startedAt: h.Now,
		slots: map[auction.Slot]*slotState{},
	}
}

// slot returns a slot's state for changing. Changes to a slot that has left the window are lost.
func (d *Deliverer) slot(slot auction.Slot) *slotState {
	s := d.slots[slot]
	if s == nil {
		s = &slotState{claims: map[auction.PublicKey]*claim{}, announcements: map[auction.Hash]*announcement{}, accounts: map[auction.Hash]*account{}}
		if slot >= d.window.Oldest() {
			d.slots[slot] = s
		}
	}
	return s
}

// Forget drops the slots that have left the window.
func (d *Deliverer) Forget() {
	d.keepUnrecorded()
	maps.DeleteFunc(d.slots, func(slot auction.Slot, _ *slotState) bool { return slot < d.window.Oldest() })
}

// HeardChain takes a beacon node's word on which slot is on sale. Only the first counts.
func (d *Deliverer) HeardChain(onSale auction.Slot) { d.firstOnSale = cmp.Or(d.firstOnSale, &onSale) }

// Tasks counts the work in hand.
func (d *Deliverer) Tasks() int {
	return len(d.blocks) + len(d.readBacks) + len(d.recordings) + len(d.submissions)
}

// Tick takes every task as far as it can go. Each event that bears on one ends with it.
func (d *Deliverer) Tick() {
	d.followSales()
	d.unrecorded = slices.DeleteFunc(d.unrecorded, d.lookAgain)
	d.blocks = slices.DeleteFunc(d.blocks, d.advanceBlock)
	d.readBacks = slices.DeleteFunc(d.readBacks, d.advanceReadBack)
	d.recordings = slices.DeleteFunc(d.recordings, d.advanceRecording)
	d.submissions = slices.DeleteFunc(d.submissions, d.advanceSubmission)
	d.watch()
}

// Receive handles a peer's message, if it is one of delivery's.
func (d *Deliverer) Receive(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Locate:
		d.Emit(Lookup{Locate: *m, asker: from})
	case *message.Valid:
		d.Vouched(&m.Bid)
	case *message.Serving:
		d.onServing(from, m)
	case *message.Noted:
		d.onNoted(from.Peer, m)
	case *message.Fetch:
		reply := &message.Fetched{ReadBack: m.ReadBack}
		d.SendPayload(from, m.Ref, reply, host.UrgencyOf(reply))
		if m.ReadBack {
			d.Send(from, &message.Sending{Ref: m.Ref})
		}
	case *message.Sending:
		d.onSending(from.Peer, m.Ref)
	case *message.Claim:
		d.onClaim(from, m)
	case *message.Claimed:
		d.MergeClaim(*m)
	case *message.SignedBlock:
		signed := SignedBlock{Key: m.Key, Proposer: m.Proposer, BlockHash: m.BlockHash, Seal: m.Seal, Root: m.Root, Bytes: m.Bytes, Worth: m.Worth}
		_, _ = d.admit(signed) // the sender answers the proposer
		d.Tick()
	case *message.Located:
		d.onLocated(from, m)
		d.Tick()
	case *message.ClaimVote:
		d.onClaimVote(from.Peer, m)
		d.Tick()
	case *message.Published:
		d.onPublished(from.Peer, m)
		d.Tick()
	case *message.Testimony:
		d.onTestimony(from.Peer, m)
		d.Tick()
	case *message.PublishFor:
		d.submit(from, Publish{PublishFor: *m})
	}
}

// ReceivePayload handles a message that came with a bid's payload, if it is one of delivery's.
func (d *Deliverer) ReceivePayload(from host.Route, m message.Message, bid *auction.Bid) {
	switch m := m.(type) {
	case *message.Fetched:
		d.onFetched(bid)
		d.Tick()
	case *message.PublishFor:
		d.submit(from, Publish{PublishFor: *m, Bid: bid})
	}
}
