package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	// headStart is how long a published block travels before the proposer sees
	// its payload, and could race it with a second block.
	headStart = 400 * time.Millisecond
	// A distant proposer gets a shorter one, so that the payload can arrive by
	// arriveBy. But it can feign distance, so it always gives minHeadStart.
	minHeadStart = 100 * time.Millisecond
	arriveBy     = auction.DeliveryTime
	// revealBy ends any head start, when publishing was slow.
	revealBy = 700 * time.Millisecond
	// deliveryLimit is how long a request is tried once its slot has started.
	deliveryLimit = 3 * time.Second
	// Only a slot's own proposer can make new blocks, so these bounds starve nobody else.
	maxBlocksPerTurn    = 8
	maxRequestsPerBlock = 256
)

var (
	mismatch    = auction.Refuse(auction.BlockMismatch, "the signed block does not match the bid's parent, header, commitments and execution requests")
	unknownTwin = auction.Refuse(auction.Unavailable, "this relay has yet to hear of the auction in which the block was bid")
	undelivered = auction.Refuse(auction.Unavailable, "the block could not be claimed and shown to be published in time")
	otherRoster = auction.Refuse(auction.Unavailable, "this slot belongs to another roster")
	manyBlocks  = auction.Refuse(auction.Overloaded, "too many signed blocks are waiting for this slot")
)

// SignedBlock is a blinded block that bears the signature of its auction's proposer. message.SignedBlock explains its fields.
type SignedBlock struct {
	Key                   auction.Key
	Proposer              auction.PublicKey
	BlockHash, Seal, Root auction.Hash
	Bytes                 []byte
	Worth                 auction.Span
	// Twins are that proposer's other auctions which the block fits as well. A Gloas block does not show its withdrawals.
	Twins []auction.Key
}

func (b *SignedBlock) fits(key auction.Key) bool {
	return key == b.Key || slices.Contains(b.Twins, key)
}

func (b *SignedBlock) isFor(bid *auction.Bid) bool {
	return bid.Rank.BlockHash == b.BlockHash && bid.Seal == b.Seal
}

// unlocks reports whether the block may have a bid's payload.
func (b *SignedBlock) unlocks(bid *auction.Bid) bool { return b.fits(bid.Key) && b.isFor(bid) }

// block is a signed block on its way to being published.
type block struct {
	SignedBlock
	requests []request
	giveUpAt time.Duration
	// standbySince is set while the block is left to other relays: see watch.go.
	standbySince *time.Duration
	// onChain is set if this relay's beacon nodes have it.
	onChain bool

	search *search
	fetch  fetch
	ballot ballot
	// passedOver are the unmarked copies that beacon nodes have refused.
	passedOver []auction.Hash
	// vetting is of a Gloas block alone, and publication of a block with its payload.
	vetting, publication publication
}

// canUse reports whether the block may be published with a copy. A bid can be served before its copies
// are marked, and all who knew it to be valid may then die. Only then does an unmarked copy have to do.
func (b *block) canUse(held *auction.Bid) bool {
	return b.unlocks(held) && (len(b.search.bids) == 0 && !slices.Contains(b.passedOver, held.ID) || b.search.isValid(held))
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
	return min(published+min(max(spare, minHeadStart), headStart), r.at+revealBy)
}

// Deliver publishes a signed block. If the answer is to reveal the payload, it
// waits until the block has had a head start, allowing transit for the answer's journey.
func (d *Deliverer) Deliver(id host.RequestID, signed SignedBlock, reveal bool, transit time.Duration) {
	if b, refusal := d.admit(signed); refusal != nil {
		d.Refuse(id, refusal)
	} else {
		at := d.startOf(signed.Key.Slot)
		b.standbySince, b.giveUpAt = nil, max(b.giveUpAt, at+deliveryLimit)
		b.requests = append(b.requests, request{id: id, reveal: reveal, at: at, giveUpAt: at + deliveryLimit, transit: transit})
		d.Tick()
	}
}

// admit finds or starts a block's delivery.
func (d *Deliverer) admit(signed SignedBlock) (*block, *auction.Refusal) {
	slot := signed.Key.Slot
	var same *block
	rivals := 0
	for _, b := range d.blocks {
		if b.Root == signed.Root && (b.fits(signed.Key) || signed.fits(b.Key)) {
			same = b
		} else if b.turn() == signed.turn() {
			rivals++
		}
	}
	switch {
	case slot < d.window.Oldest():
		return nil, signedLate
	case d.node.Inherited(slot):
		return nil, otherRoster
	case same != nil && len(same.requests) < maxRequestsPerBlock:
		same.Twins = append(slices.DeleteFunc(append([]auction.Key{signed.Key}, signed.Twins...), same.fits), same.Twins...)
		return same, nil
	case same != nil || rivals >= maxBlocksPerTurn:
		return nil, manyBlocks
	}
	d.contest(&signed)
	b := &block{SignedBlock: signed, giveUpAt: d.giveUpAt(slot), vetting: publication{alone: true}, ballot: d.newBallot(signed)}
	b.search = d.newSearch(slot, signed.BlockHash, b.unlocks)
	d.blocks = append(d.blocks, b)
	return b, nil
}

// startOf returns when a slot starts on the monotonic clock, or now if it has.
func (d *Deliverer) startOf(slot auction.Slot) time.Duration {
	return d.Now + min(max(d.untilStart(slot), 0), 2*d.SlotDuration)
}

func (d *Deliverer) untilStart(slot auction.Slot) time.Duration {
	return d.SlotStart(slot) - d.NetworkTime
}

func (d *Deliverer) advanceBlock(b *block) (finished bool) {
	refusal := d.release(b)
	for i := range b.requests {
		if r := &b.requests[i]; d.hasEnvelope(b.Key.Slot) && d.needsSupport(b) {
			r.giveUpAt = max(r.giveUpAt, d.Now+d.lastEnvelope(b.Key.Slot)-d.NetworkTime) // the votes may yet come
		}
	}
	b.requests = slices.DeleteFunc(b.requests, func(r request) bool {
		switch p := &b.publication; {
		case refusal != nil:
			d.Refuse(r.id, refusal)
		case p.done && (!r.reveal || d.Due(r.revealAt(p.doneAt))):
			d.Emit(host.Answer{Request: r.id, Bid: b.fetch.bid})
		case !p.done && d.Due(r.giveUpAt):
			d.Refuse(r.id, d.whyUndelivered(b))
		default:
			return false
		}
		return true
	})
	finished = len(b.requests) == 0 && (refusal != nil || b.publication.done)
	if finished && b.onChain {
		d.followed(b, refusal)
	}
	return finished
}

// release takes a block toward being published, or says why it will not be.
func (d *Deliverer) release(b *block) *auction.Refusal {
	if b.publication.done || d.standsBy(b) {
		return nil
	}
	if refusal := d.vet(b); refusal != nil {
		return refusal
	}
	s := b.search
	if b.passOverRefused(); b.fetch.bid != nil && !b.canUse(b.fetch.bid) {
		b.fetch, b.publication = fetch{}, publication{}
	}
	settled := b.fetch.bid != nil && d.knowsEnough(s)
	if !settled {
		d.askVoters(s, s.denies)
	}
	if b.fetch.bid == nil {
		b.fetch.holders.BackOff = b.isEveryones()
		if holder, asked := d.fetchPayload(&b.fetch, s, b.canUse); asked {
			d.forward(b, holder)
		}
	}
	switch {
	case d.Due(b.giveUpAt):
		return d.whyUndelivered(b)
	case s.isEmpty() && len(s.others) > 0 && d.Roster.IsQuorum(s.replied):
		if d.hasEnvelope(b.Key.Slot) && slices.ContainsFunc(s.others, b.isFor) {
			return unknownTwin
		}
		return mismatch
	case s.isEmpty() && len(s.others) == 0 && d.deniedByAll(s) && d.Roster.IsQuorum(s.sure):
		return unknownBid
	case s.isEmpty():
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
func (d *Deliverer) whyUndelivered(b *block) *auction.Refusal {
	switch {
	case d.awaitsVotes(b.turn(), b.Root):
		return equivocation
	case b.ballot.won && !d.mayRelease(&b.SignedBlock):
		return cmp.Or(d.claimOf(b.turn()).rejection, undelivered)
	}
	return cmp.Or(b.ballot.refusal, undelivered)
}

// forward has the first holder deliver a proposer's block as well, if it is in another region.
// It need not wait for the payload to cross, and is often nearer to a quorum.
func (d *Deliverer) forward(b *block, holder host.Route) {
	if b.fetch.holders.Tries() == 1 && len(b.requests) > 0 && d.Roster.RegionOf(holder.Peer) != d.Self.Region {
		d.Send(holder, b.under(b.search.any().Key))
	}
}
