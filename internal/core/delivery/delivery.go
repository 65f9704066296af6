// Package delivery turns a proposer's signed block into a published one, and reads saved bids back.
//
// It only routes events and fixes the order of work. The rules are in its parts, each of which opens with its invariant.
// A part imports only those above it in this list:
//
//	env       what they share
//	locate    finds a block's bids, and fetches a payload
//	readback  gives a builder its own bid
//	claims    lets one signed block have each proposer's turn
//	offers    notes which headers were given out
//	blame     decides whether a sold payload was invalid
//	record    works out a sold block's row for the data API
//	release   takes a signed block to the beacon nodes, and answers the proposer
package delivery

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/blame"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/offers"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/readback"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/record"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Deliverer is one relay's part in delivery: for its own clients, and as its peers' voter, holder and publisher.
type Deliverer struct {
	*env.Env
	*locate.Locator
	*readback.Reader
	*claims.Book
	*offers.Notes
	*blame.Judge
	*record.Recorder
	*release.Releaser
}

// New returns a Deliverer that remembers nothing.
func New(h *host.Host, w *window.Window, node Node) *Deliverer {
	e := &env.Env{Host: h, Window: w, Node: node}
	d := &Deliverer{Env: e, Locator: &locate.Locator{Env: e}, Book: claims.New(e)}
	d.Reader = readback.New(e, d.Locator)
	d.Notes = offers.New(e, d.Book)
	d.Judge = blame.New(e, d.Locator, d.Book)
	d.Recorder = record.New(e, d.Locator, d.Book)
	d.Releaser = release.New(e, d.Locator, d.Book, d.Notes, d.Judge, d.Recorder)
	return d
}

// Forget drops the slots that have left the window.
func (d *Deliverer) Forget() {
	d.KeepUnrecorded()
	d.Book.Forget()
	d.Notes.Forget()
	d.Judge.Forget()
	d.Releaser.Forget()
}

// Tasks counts the work in hand.
func (d *Deliverer) Tasks() int { return d.Releaser.Tasks() + d.Reader.Tasks() + d.Recorder.Tasks() }

// Tick takes every task as far as it can go. Each event that bears on one ends with it.
func (d *Deliverer) Tick() {
	d.followSales()
	d.Retry()
	d.TickBlocks()
	d.Reader.Tick()
	d.Recorder.Tick()
	d.TickNodes()
}

// Deliver starts on a proposer's signed block.
func (d *Deliverer) Deliver(id host.RequestID, signed SignedBlock, reveal bool, transit time.Duration) {
	if d.Releaser.Deliver(id, signed, reveal, transit) {
		d.Tick()
	}
}

// Signed takes in a block that bears its proposer's signature, and is not for this network to deliver.
func (d *Deliverer) Signed(slot auction.Slot, proposer auction.PublicKey, root auction.Hash) {
	d.NoteSigned(env.Turn{Slot: slot, Proposer: proposer}, root, true)
}

// ReadBack starts on a builder's request for its own bid.
func (d *Deliverer) ReadBack(request host.RequestID, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey, nth int) {
	if d.Reader.ReadBack(request, slot, blockHash, builder, nth) {
		d.Tick()
	}
}

// Sighted takes one node's answer to a Look.
func (d *Deliverer) Sighted(news Sighting) {
	d.Releaser.Sighted(news)
	d.Tick()
}

// Published reports how a Publish went.
func (d *Deliverer) Published(job Publish, verdict auction.Verdict, detail string) {
	if d.Releaser.Published(job, verdict, detail) {
		d.Tick()                                                                                                   // a block of this relay's own has a search to record from
		d.RecordOnImport(env.Turn{Slot: job.Slot, Proposer: job.Proposer}, job.Root, job.Bid, nil, auction.Span{}) // if not, the relay that asked may yet crash
	}
}

// Receive handles a peer's message, if it is one of delivery's.
func (d *Deliverer) Receive(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Locate:
		d.Emit(Lookup{Locate: *m, Asker: from})
	case *message.Valid:
		d.Vouched(&m.Bid)
	case *message.Serving:
		d.OnServing(from, m)
	case *message.Noted:
		d.OnNoted(from.Peer, m)
	case *message.Fetch:
		d.SendFetched(from, m)
		if m.ReadBack {
			d.Send(from, &message.Sending{Ref: m.Ref})
		}
	case *message.Sending:
		d.OnSending(from.Peer, m.Ref)
		d.OnSlowPayload(from.Peer, m)
	case *message.Claim:
		d.OnClaim(from, m)
	case *message.Claimed:
		d.MergeClaim(*m)
	case *message.SignedBlock:
		d.OnSignedBlock(m)
		d.Tick()
	case *message.Located:
		d.Releaser.OnLocated(from, m)
		d.Reader.OnLocated(from, m)
		d.Recorder.OnLocated(from, m)
		d.Judge.OnLocated(from, m)
		d.Tick()
	case *message.ClaimVote:
		d.OnClaimVote(from.Peer, m)
		d.Tick()
	case *message.Published:
		d.OnPublished(from.Peer, m)
		d.Tick()
	case *message.Testimony:
		d.OnTestimony(from.Peer, m)
		d.Tick()
	case *message.PublishFor:
		d.Submit(from, Publish{PublishFor: *m})
	}
}

// ReceivePayload handles a message that came with a bid's payload, if it is one of delivery's.
func (d *Deliverer) ReceivePayload(from host.Route, m message.Message, bid *auction.Bid) {
	switch m := m.(type) {
	case *message.Fetched:
		d.Releaser.OnFetched(bid)
		d.Reader.OnFetched(bid)
		d.Tick()
	case *message.PublishFor:
		d.Submit(from, Publish{PublishFor: *m, Bid: bid})
	}
}

// LookedUp reports the bids that a Lookup found on disk, and the one recorded as delivered, if any.
func (d *Deliverer) LookedUp(lookup Lookup, onDisk, staged []*auction.Bid, delivered auction.Hash) {
	reply := d.ReplyTo(lookup, onDisk, staged, delivered)
	d.Tell(reply)
	d.Send(lookup.Asker, reply)
}

// Examined reports how an Examine went.
func (d *Deliverer) Examined(job Examine, verdict auction.Verdict) {
	if job.Late || job.Slot < d.Window.Oldest() {
		d.ExaminedLate(job.Root, verdict)
	} else {
		d.Testify(job, verdict)
	}
	d.Tick()
}
