package release

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// HeadStart is how long a published block travels before the proposer sees
	// its payload, and could race it with a second block.
	HeadStart = 400 * time.Millisecond
	// A distant proposer gets a shorter one, so that the payload can arrive by
	// arriveBy. But it can feign distance, so it always gives minHeadStart.
	minHeadStart = 100 * time.Millisecond
	arriveBy     = auction.DeliveryTime
	// revealBy ends any head start, when publishing was slow.
	revealBy = 700 * time.Millisecond
	// maxRequestsPerBlock can starve only the block's own proposer.
	maxRequestsPerBlock = 256
)

// What a proposer is told whose block is not published.
var (
	Mismatch    = auction.Refuse(auction.BlockMismatch, "the signed block does not match the bid's parent, header, commitments and execution requests")
	UnknownTwin = auction.Refuse(auction.Unavailable, "this relay has yet to hear of the auction in which the block was bid")
	Undelivered = auction.Refuse(auction.Unavailable, "the block could not be claimed and shown to be published in time")
	otherRoster = auction.Refuse(auction.Unavailable, "this slot belongs to another roster")
	manyBlocks  = auction.Refuse(auction.Overloaded, "too many signed blocks are waiting for this slot")
)

// block is a signed block on its way to being published.
type block struct {
	env.SignedBlock
	requests []request
	// cameAt is the network time at which this relay first had it.
	cameAt, giveUpAt time.Duration
	// standbySince is set while the block is left to other relays: see watch.go.
	standbySince *time.Duration
	// onChain is set if this relay's beacon nodes have it.
	onChain bool

	search *locate.Search
	fetch  locate.Fetch
	ballot ballot
	// accusedIn is the first region in which a beacon node has said that the block has a rival.
	accusedIn *roster.Region
	// passedOver are the unmarked copies that beacon nodes have refused.
	passedOver []auction.Hash
	// vetting is of a Gloas block alone, and publication of a block with its payload.
	vetting, publication publication
}

// canUse reports whether the block may be published with a copy. A bid can be served before its copies
// are marked, and all who knew it to be valid may then die. Only then does an unmarked copy have to do.
func (b *block) canUse(held *auction.Bid) bool {
	return b.Unlocks(held) && (len(b.search.Bids) == 0 && !slices.Contains(b.passedOver, held.ID) || b.search.IsValid(held))
}

// isEveryones reports whether this relay only saw the block on the chain. The other voters will have
// seen it too, so whatever this one sends for being late, all are sending.
func (b *block) isEveryones() bool { return b.onChain && len(b.requests) == 0 }

// under returns the block as a message. Twins do not travel, so it goes under its bid's own key.
func (b *block) under(key auction.Key) *message.SignedBlock {
	return &message.SignedBlock{Key: key, Proposer: b.Proposer, BlockHash: b.BlockHash, Seal: b.Seal, Root: b.Root, Bytes: b.Bytes, Worth: b.Worth}
}

type request struct {
	id     host.RequestID
	reveal bool
	// at is when the request came or its slot starts, whichever is later.
	at, giveUpAt time.Duration
	transit      time.Duration
}

// revealAt returns when the head start of a block published at a time ends.
func (r request) revealAt(published time.Duration) time.Duration {
	spare := r.at + arriveBy - r.transit - published
	return min(published+min(max(spare, minHeadStart), HeadStart), r.at+revealBy)
}

// Deliver publishes a signed block. If the answer is to reveal the payload, it
// waits until the block has had a head start, allowing transit for the answer's journey.
func (d *Releaser) Deliver(id host.RequestID, signed env.SignedBlock, reveal bool, transit time.Duration) (admitted bool) {
	b, refusal := d.admit(signed)
	if refusal != nil {
		d.Refuse(id, refusal)
		return false
	}
	at := d.StartOf(signed.Key.Slot)
	b.standbySince, b.giveUpAt = nil, max(b.giveUpAt, at+env.DeliveryLimit)
	b.requests = append(b.requests, request{id: id, reveal: reveal, at: at, giveUpAt: at + env.DeliveryLimit, transit: transit})
	return true
}

// OnSignedBlock takes up a block that a peer has passed on. That peer answers the proposer.
func (d *Releaser) OnSignedBlock(m *message.SignedBlock) {
	_, _ = d.admit(env.SignedBlock{Key: m.Key, Proposer: m.Proposer, BlockHash: m.BlockHash, Seal: m.Seal, Root: m.Root, Bytes: m.Bytes, Worth: m.Worth})
}

// admit finds or starts a block's delivery.
func (d *Releaser) admit(signed env.SignedBlock) (*block, *auction.Refusal) {
	slot := signed.Key.Slot
	var same *block
	others, rivalled := 0, false
	for _, b := range d.blocks {
		if b.Root == signed.Root && (b.Fits(signed.Key) || signed.Fits(b.Key)) {
			same = b
		} else if b.Turn() == signed.Turn() {
			others, rivalled = others+1, rivalled || b.Root != signed.Root
		}
	}
	switch {
	case slot < d.Window.Oldest():
		return nil, SignedLate
	case d.Node.Inherited(slot):
		return nil, otherRoster
	case same != nil && len(same.requests) < maxRequestsPerBlock:
		same.Twins = append(slices.DeleteFunc(append([]auction.Key{signed.Key}, signed.Twins...), same.Fits), same.Twins...)
		return same, nil
	case same != nil || others >= env.MaxBlocksPerTurn:
		return nil, manyBlocks
	}
	d.contest(&signed, rivalled)
	b := &block{SignedBlock: signed, cameAt: d.NetworkTime - signed.Waited, giveUpAt: d.giveUpAt(slot), vetting: publication{alone: true}, ballot: newBallot(d.Now)}
	b.search = d.locator.NewSearch(slot, signed.BlockHash, b.Unlocks)
	d.blocks = append(d.blocks, b)
	return b, nil
}

func (d *Releaser) advanceBlock(b *block) (finished bool) {
	refusal := d.release(b)
	for i := range b.requests {
		if r := &b.requests[i]; d.HasEnvelope(b.Key.Slot) && d.needsSupport(b) {
			r.giveUpAt = max(r.giveUpAt, d.Now+d.lastEnvelope(b.Key.Slot)-d.NetworkTime) // the votes may yet come
		}
	}
	b.requests = slices.DeleteFunc(b.requests, func(r request) bool {
		switch p := &b.publication; {
		case refusal != nil:
			d.Refuse(r.id, refusal)
		case !r.reveal && !p.done && !b.search.IsEmpty() && d.claims.ClaimOf(b.Turn()).IsPublished(b.Root):
			d.Emit(host.Answer{Request: r.id, Bid: b.search.Any()}) // the answer needs no payload
		case p.done && (!r.reveal || d.Due(r.revealAt(p.doneAt))):
			d.Emit(host.Answer{Request: r.id, Bid: b.fetch.Bid})
		case !p.done && d.Due(r.giveUpAt):
			d.Refuse(r.id, d.whyUndelivered(b))
		default:
			return false
		}
		return true
	})
	finished = len(b.requests) == 0 && (refusal != nil || b.publication.done)
	if finished && refusal != nil && refusal.Code != auction.BlockRejected {
		d.claims.NoteSigned(b.Turn(), b.Root, true)
	}
	if finished && b.onChain {
		d.followed(b, refusal)
	}
	return finished
}

// release takes a block toward being published, or says why it will not be.
func (d *Releaser) release(b *block) *auction.Refusal {
	if b.publication.done || d.standsBy(b) {
		return nil
	}
	if refusal := d.vet(b); refusal != nil {
		return refusal
	}
	s := b.search
	if b.passOverRefused(); b.fetch.Bid != nil && !b.canUse(b.fetch.Bid) {
		b.fetch, b.publication = locate.Fetch{}, publication{}
	}
	settled := b.fetch.Bid != nil && d.knowsEnough(s)
	if !settled {
		d.locator.AskVoters(s, s.Denies)
	}
	if b.fetch.Bid == nil {
		b.fetch.Holders.BackOff = b.isEveryones()
		if holder, asked := d.locator.FetchPayload(&b.fetch, s, b.canUse); asked {
			d.forward(b, holder)
		}
	}
	switch {
	case d.Due(b.giveUpAt):
		return d.whyUndelivered(b)
	case s.IsEmpty() && len(s.Others) > 0 && d.Roster.IsQuorum(s.Replied):
		if d.HasEnvelope(b.Key.Slot) && slices.ContainsFunc(s.Others, b.IsFor) {
			return UnknownTwin
		}
		return Mismatch
	case s.IsEmpty() && len(s.Others) == 0 && d.locator.DeniedByAll(s) && d.Roster.IsQuorum(s.Sure):
		return locate.UnknownBid
	case s.IsEmpty():
		return nil // claiming now would let a block that another relay won close this auction
	case !d.knowsPledges(b):
		return nil
	}
	claimed, refusal := d.claimSlot(b)
	if claimed && settled && d.Due(d.Now+d.SlotStart(b.Key.Slot)-d.EarliestTime()) {
		return d.publish(b)
	}
	return refusal
}

// whyUndelivered is the answer when time is up.
func (d *Releaser) whyUndelivered(b *block) *auction.Refusal {
	switch {
	case d.awaitsVotes(b.Turn(), b.Root):
		return Equivocation
	case b.ballot.won && !d.mayRelease(&b.SignedBlock):
		return cmp.Or(d.claims.ClaimOf(b.Turn()).Rejection, Undelivered)
	}
	return cmp.Or(d.whyLost(b), Undelivered)
}

// forward has the first holder deliver a proposer's block as well, if it is in another region.
// It need not wait for the payload to cross, and is often nearer to a quorum.
func (d *Releaser) forward(b *block, holder host.Route) {
	if b.fetch.Holders.Tries() == 1 && len(b.requests) > 0 && d.Roster.RegionOf(holder.Peer) != d.Self.Region {
		d.Send(holder, b.under(b.search.Any().Key))
	}
}

// fetchAgain is for a block whose payload has not stayed in memory while it waited.
func (d *Releaser) fetchAgain(root auction.Hash) {
	for _, b := range d.blocks {
		if b.Root == root && !b.publication.done {
			b.fetch = locate.Fetch{}
			d.WakeAt(d.Now)
		}
	}
}

// sale names the bid's own auction, which may be one of the block's twins.
func (b *block) sale() message.Sale {
	s := b.Sale()
	s.Key = b.search.Any().Key
	return s
}
