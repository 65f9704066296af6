package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	claimRetry = 100 * time.Millisecond
	// headStart is how long a published block travels before the proposer sees
	// its payload, and could race it with a second block.
	headStart = 400 * time.Millisecond
	// A distant proposer gets a shorter one, so that the payload can arrive by
	// arriveBy. But it can feign distance, so it always gives minHeadStart.
	minHeadStart = 100 * time.Millisecond
	arriveBy     = time.Second
	// revealBy ends any head start, when publishing was slow.
	revealBy = 700 * time.Millisecond
	// deliveryLimit is how long a delivery is tried once its slot has started.
	deliveryLimit = 3 * time.Second
	// Only a slot's own proposer can make new blocks, so these bounds starve nobody else.
	maxBlocksPerSlot    = 8
	maxRequestsPerBlock = 256
)

var (
	mismatch     = auction.Refuse(auction.BlockMismatch, "the signed block does not match the bid's header, commitments and execution requests")
	equivocation = auction.Refuse(auction.Equivocation, "another signed block has claimed this slot")
	signedLate   = auction.Refuse(auction.TooLate, "the block was sent too late in its slot")
	undelivered  = auction.Refuse(auction.Unavailable, "the block could not be claimed and published in time")
	manyBlocks   = auction.Refuse(auction.Overloaded, "too many signed blocks are waiting for this slot")
)

// SignedBlock is a blinded block that bears the signature of its slot's proposer.
type SignedBlock struct {
	Slot      auction.Slot
	BlockHash auction.Hash
	Seal      auction.Hash
	// Root identifies the beacon block. Two blocks may wrap the same payload.
	Root auction.Hash
	// Bytes is the block itself, for Publish.
	Bytes []byte
}

// delivery takes one signed block through four stages: find the bid, claim the
// slot while fetching the payload, publish, and answer.
type delivery struct {
	block    SignedBlock
	requests []deliveryRequest
	search   search
	giveUpAt time.Duration
	finished bool

	// late is set while it is not known whether the block reached any relay in time.
	late      bool
	votes     host.Votes
	claims    int
	nextClaim time.Duration
	claimed   bool

	publication publication
}

type deliveryRequest struct {
	request host.RequestID
	reveal  bool
	// at is when the request came or its slot starts, whichever is later.
	at      time.Duration
	transit time.Duration
}

// revealAt returns when the head start of a block published at a time ends.
func (r deliveryRequest) revealAt(published time.Duration) time.Duration {
	spare := r.at + arriveBy - r.transit - published
	return min(published+min(max(spare, minHeadStart), headStart), r.at+revealBy)
}

func (n *Node) deliver(request host.RequestID, block SignedBlock, reveal bool, transit time.Duration) {
	untilSlot := min(max(n.SlotStart(block.Slot)-n.NetworkTime, 0), 2*n.config.SlotDuration)
	waiter := deliveryRequest{request: request, reveal: reveal, at: n.Now + untilSlot, transit: transit}
	var same *delivery
	rivals := 0
	for _, d := range n.deliveries {
		if !d.finished && d.block.Root == block.Root {
			same = d
		} else if !d.finished && d.block.Slot == block.Slot {
			rivals++
		}
	}
	switch {
	case block.Slot < n.window.Oldest():
		n.Refuse(request, signedLate)
	case block.Slot < n.handover.first:
		n.Refuse(request, otherRoster)
	case same != nil && len(same.requests) < maxRequestsPerBlock:
		same.requests = append(same.requests, waiter)
		n.advanceDelivery(same)
	case same != nil || rivals >= maxBlocksPerSlot:
		n.Refuse(request, manyBlocks)
	default:
		n.startDelivery(block, waiter)
	}
}

func (n *Node) startDelivery(block SignedBlock, request deliveryRequest) {
	d := &delivery{
		block:     block,
		requests:  []deliveryRequest{request},
		giveUpAt:  n.After(request.at - n.Now + deliveryLimit),
		late:      n.TooLate(block.Slot) && !slices.Contains(n.claimedRoots(block.Slot), block.Root),
		votes:     host.Votes{},
		nextClaim: n.Now,
	}
	n.deliveries = append(n.deliveries, d)
	d.search.report = func() { n.advanceDelivery(d) }
	n.startSearch(&d.search, block.Slot, block.BlockHash)
}

func (n *Node) advanceDelivery(d *delivery) {
	s := &d.search
	switch {
	case d.finished:
	case d.publication.done:
		n.answerPublished(d)
	case s.failure != nil:
		n.failDelivery(d, s.failure)
	case n.Due(d.giveUpAt):
		n.failDelivery(d, undelivered)
	case s.bid == nil:
		// Claiming now would let a block that another relay won close this auction.
	case s.bid.Seal != d.block.Seal:
		n.failDelivery(d, mismatch)
	case !d.claimed:
		n.askForClaim(d)
	case s.loaded && n.Due(n.Now+n.SlotStart(d.block.Slot)-n.NetworkTime):
		n.publish(d)
	}
}

func (n *Node) askForClaim(d *delivery) {
	if n.Due(d.nextClaim) {
		d.nextClaim = n.After(claimRetry)
		claim := &message.Claim{Asked: n.Stamp(), Slot: d.block.Slot, Root: d.block.Root, Probe: d.late}
		n.Canvass(claim, d.votes.Unexpired(n.Now), d.claims > 1)
		d.claims++
	}
}

func (n *Node) onClaimVote(from host.Route, vote *message.ClaimVote) {
	for _, d := range n.deliveries {
		if vote.Asked.Boot == n.Boot && d.block.Slot == vote.Claimed.Slot && !d.claimed && !d.finished {
			n.countClaimVote(d, from, vote)
			n.advanceDelivery(d)
		}
	}
}

// countClaimVote counts toward the claim or, for a late block, toward proof that no voter had it in time.
func (n *Node) countClaimVote(d *delivery, from host.Route, vote *message.ClaimVote) {
	roots := vote.Claimed.Roots
	switch {
	case len(roots) == 0 && d.late:
		d.votes.Add(from.Peer, vote.Asked)
		if n.Roster.IsQuorum(d.votes.Unexpired(n.Now)) {
			n.failDelivery(d, signedLate)
		}
	case len(roots) == 0:
	case len(roots) > 1 || roots[0] != d.block.Root:
		n.failDelivery(d, equivocation)
	default:
		if d.late {
			// Some relay had this block in time, so the claim may go ahead.
			d.late, d.votes, d.nextClaim = false, host.Votes{}, n.Now
		}
		d.votes.Add(from.Peer, vote.Asked)
		d.claimed = n.Roster.IsQuorum(d.votes.Unexpired(n.Now))
	}
}

func (n *Node) answerPublished(d *delivery) {
	d.requests = slices.DeleteFunc(d.requests, func(request deliveryRequest) bool {
		if request.reveal && !n.Due(request.revealAt(d.publication.doneAt)) {
			return false
		}
		n.Emit(host.Answer{Request: request.request, Bid: d.search.bid})
		return true
	})
	d.finished = len(d.requests) == 0
}

func (n *Node) failDelivery(d *delivery, refusal *auction.Refusal) {
	for _, request := range d.requests {
		n.Refuse(request.request, refusal)
	}
	d.finished, d.search.failure = true, refusal
}

func (n *Node) tickDeliveries() {
	n.deliveries = slices.DeleteFunc(n.deliveries, func(d *delivery) bool {
		n.advanceDelivery(d)
		return d.finished
	})
}
