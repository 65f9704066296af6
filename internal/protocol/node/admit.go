package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/admission"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/freshness"
	"github.com/tollgate-relay/tollgate/internal/protocol/message"
	"github.com/tollgate-relay/tollgate/internal/protocol/peers"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
	"github.com/tollgate-relay/tollgate/internal/protocol/tips"
)

const (
	// earlyLimit is how long a bid waits for its parent to be announced: time
	// enough for the news to come from a peer if this relay's feed is behind.
	earlyLimit = 500 * time.Millisecond
	// parkLimit is how long a launched bid holds lower ones back.
	parkLimit = 250 * time.Millisecond
	// starvedLimit is how long a bid waits for the gate before going round it.
	starvedLimit = 400 * time.Millisecond
	waitLimit    = 3 * time.Second
	// cutOffLimit is how stale a relay may be and still try to save bids.
	cutOffLimit = time.Second

	// wantSpacing keeps a relay's messages to the gate from growing with the bid rate.
	wantSpacing = 4 * time.Millisecond
	queueScan   = 5 * time.Millisecond

	maxEarly   = 10_000
	maxWaiting = 50_000
	maxUploads = 32
)

// The usual refusals are made once, so that a beaten bid allocates nothing.
var (
	outbid       = auction.Refuse(auction.Outbid, "a better bid is already stored")
	pastSlot     = auction.Refuse(auction.PastSlot, "the slot is over")
	slotClaimed  = auction.Refuse(auction.AuctionClosed, "the proposer has signed a block for this slot")
	pastClosing  = auction.Refuse(auction.AuctionClosed, "the auction's closing time has passed")
	abandoned    = auction.Refuse(auction.AbandonedParent, "a reorg has taken this parent off the chain")
	unannounced  = auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")
	queueFull    = auction.Refuse(auction.Overloaded, "too many bids are waiting")
	waitedLong   = auction.Refuse(auction.Unavailable, "the bid waited too long for its turn")
	noMajority   = auction.Refuse(auction.Unavailable, "this relay cannot reach a majority of regions")
	everyOffer   = func(*admission.Waiting) bool { return true }
	lowestOfRank = auction.Rank{BlockHash: auction.Hash(slices.Repeat([]byte{0xff}, 32))}
)

// turns is a relay's side of the conversation with its gate.
type turns struct {
	wanted   auction.Rank
	wantedAt time.Duration
	nextSide time.Duration
}

func newTurns() turns { return turns{wantedAt: freshness.Never, nextSide: freshness.Never} }

// Offer takes in a builder's bid, of which nothing has been checked yet.
func (n *Node) Offer(now Time, offer admission.Offer) []Effect {
	n.begin(now)
	n.counts.Offers++
	l := n.findLot(offer.Key)
	refusal := n.screen(l, &offer)
	if refusal == nil && n.config.CloseAt != nil && n.networkTime > n.slotStart(offer.Key.Slot)+*n.config.CloseAt {
		refusal = pastClosing
	}
	opened := l != nil && l.opening != nil
	full := opened && l.queue.Len() >= maxWaiting || !opened && len(n.early) >= maxEarly
	switch {
	case refusal != nil:
		n.refuse(offer.Ticket, refusal)
	case full || !n.sources.Enter(offer.Source):
		n.refuse(offer.Ticket, queueFull)
	case opened:
		l.queue.Add(&admission.Waiting{Offer: offer, Since: n.now})
		n.advanceQueue(l)
	default:
		n.early = append(n.early, &admission.Waiting{Offer: offer, Since: n.now})
		n.wakeAt(n.now + earlyLimit)
	}
	return n.finish()
}

// screen returns the reason, if any, why an offer can be answered unread.
func (n *Node) screen(l *lot, offer *admission.Offer) *auction.Refusal {
	if refusal := n.whyShut(offer.Key); refusal != nil {
		return refusal
	}
	if l != nil && l.outbids(&offer.Rank) {
		return outbid
	}
	return nil
}

func (l *lot) outbids(rank *auction.Rank) bool {
	top := l.register.Top()
	return top != nil && top.Rank.Beats(rank)
}

// whyShut returns the reason, if any, why an auction takes no bids at all.
func (n *Node) whyShut(key auction.Key) *auction.Refusal {
	switch {
	case key.Slot < n.window.oldest || n.tooLate(key.Slot):
		return pastSlot
	case n.foreign(key.Slot):
		return otherRoster
	case n.standing(key) == tips.Abandoned:
		return abandoned
	case len(n.claimedRoots(key.Slot)) > 0:
		return slotClaimed
	case n.now-n.freshness.Majority(key.Slot) > cutOffLimit:
		return noMajority
	}
	return nil
}

func (n *Node) turnAway(offers []*admission.Waiting, refusal *auction.Refusal) {
	for _, w := range offers {
		n.sources.Leave(w.Source)
		n.refuse(w.Ticket, refusal)
	}
}

func (n *Node) tickAdmission() {
	n.early = slices.DeleteFunc(n.early, n.settleEarly)
	for _, l := range n.window.lots {
		if l.queue.Len() > 0 {
			if refusal := n.whyShut(l.key); refusal != nil {
				n.turnAway(l.queue.TakeIf(everyOffer), refusal)
			}
			n.turnAway(l.queue.TakeIf(func(w *admission.Waiting) bool { return n.now-w.Since > waitLimit }), waitedLong)
			n.advanceQueue(l)
		}
		n.grantTurn(l)
	}
}

// settleEarly queues or refuses an offer that came before its auction opened, if it can yet.
func (n *Node) settleEarly(w *admission.Waiting) (settled bool) {
	l := n.findLot(w.Key)
	if l != nil && l.opening != nil {
		n.requeue(l, w)
		return true
	}
	if n.due(w.Since + earlyLimit) {
		n.turnAway([]*admission.Waiting{w}, unannounced)
		return true
	}
	return false
}

func (n *Node) requeue(l *lot, w *admission.Waiting) {
	if refusal := n.screen(l, &w.Offer); refusal != nil {
		n.turnAway([]*admission.Waiting{w}, refusal)
		return
	}
	l.queue.Add(w)
}

// bar returns the rank that a bid must reach to be worth launching: that of the
// best bid that is stored or on its way.
func (n *Node) bar(l *lot) *auction.Rank {
	bar := &lowestOfRank
	if top := l.register.Top(); top != nil {
		bar = &top.Rank
	}
	l.inFlight = slices.DeleteFunc(l.inFlight, func(f flight) bool { return f.until <= n.now || !f.rank.Beats(bar) })
	for i := range l.inFlight {
		if l.inFlight[i].rank.Beats(bar) {
			bar = &l.inFlight[i].rank
		}
	}
	return bar
}

// advanceQueue tells the gate of the best offer waiting, and takes a side turn if one is due.
func (n *Node) advanceQueue(l *lot) {
	if l.queue.Len() == 0 {
		return
	}
	n.wakeAt(n.now + queueScan)
	t := &l.turns
	if n.now >= t.nextSide && len(n.uploading) < maxUploads {
		t.nextSide = n.now + queueScan/2
		if w := n.sources.ForSideTurn(l.queue.Unparked(n.bar(l)), n.now, n.now-starvedLimit); w != nil {
			t.nextSide = n.now + admission.TurnInterval
			n.takeTurn(l, w)
		}
	}
	best := n.sources.ForTurn(l.queue.Unparked(n.bar(l)), n.now)
	if best == nil {
		return
	}
	spacing := wantSpacing
	if best.Rank == t.wanted {
		spacing = admission.WantRefresh
	}
	if n.due(t.wantedAt + spacing) {
		t.wanted, t.wantedAt = best.Rank, n.now
		n.send(direct(n.gateFor(l.key.Slot)), &message.Want{Key: l.key, Rank: best.Rank})
	}
}

// gateFor returns the voter that paces this region's launches and sends them on.
func (n *Node) gateFor(slot auction.Slot) roster.RelayID {
	lineup := n.peers.Lineup(n.self.Region, peers.Lane{Slot: slot, Entry: n.self.Region}, message.Holds, n.now)
	if len(lineup) == 0 {
		return n.self.ID
	}
	return lineup[0]
}

func (n *Node) onWant(from route, want *message.Want) {
	if l := n.lot(want.Key); l != nil {
		l.gate.Want(from.peer, want.Rank, n.now)
		n.grantTurn(l)
	}
}

func (n *Node) grantTurn(l *lot) {
	if relay, granted := l.gate.Grant(n.bar(l), n.now); granted {
		n.send(direct(relay), &message.Turn{Key: l.key})
	}
	if at, wanted := l.gate.OpensAt(); wanted {
		n.wakeAt(at)
	}
}

func (n *Node) onTurn(turn *message.Turn) {
	l := n.findLot(turn.Key)
	if l == nil {
		return
	}
	l.turns.wantedAt = freshness.Never
	if w := n.sources.ForTurn(l.queue.Unparked(n.bar(l)), n.now); w != nil {
		n.takeTurn(l, w)
	}
	n.advanceQueue(l)
}

func (n *Node) takeTurn(l *lot, w *admission.Waiting) {
	l.queue.Remove(w)
	if w.Upload != nil {
		n.launch(w)
		return
	}
	n.counts.Uploads++
	n.sources.BeginUpload(w.Source, n.now)
	n.uploading[w.Ticket] = w
	n.emit(Validate{Ticket: w.Ticket})
}

// Validated reports how a Validate went: with an upload, or with a refusal.
func (n *Node) Validated(now Time, ticket Ticket, upload admission.Upload, refusal *auction.Refusal) []Effect {
	n.begin(now)
	w := n.uploading[ticket]
	delete(n.uploading, ticket)
	// A builder is not to blame for a simulator that is down.
	n.sources.EndUpload(w.Source, refusal == nil || refusal.Code == auction.Unavailable, n.now)
	l := n.findLot(w.Key)
	switch {
	case refusal != nil:
		n.turnAway([]*admission.Waiting{w}, refusal)
	case l == nil:
		n.turnAway([]*admission.Waiting{w}, pastSlot)
	case n.screen(l, &w.Offer) != nil || n.bar(l).Beats(&w.Rank):
		w.Upload = &upload
		n.requeue(l, w)
	default:
		w.Upload = &upload
		n.launch(w)
	}
	if l != nil {
		if refusal != nil {
			l.turns.nextSide = n.now // junk must not use up the side turns
		}
		n.advanceQueue(l)
	}
	return n.finish()
}
