package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	readBackLimit = 3 * time.Second
	// choosePatience is how long a quorum is waited for. A relay without one still gives back what it can reach.
	choosePatience = 500 * time.Millisecond
	maxReadBacks   = 64
	// A holder that is sending has sendPatience, and payloadPatience for each read-back that shares this relay's link, up to sendingLimit.
	sendPatience, payloadPatience, sendingLimit = time.Second, 400 * time.Millisecond, 10 * time.Second
)

var (
	notLocated    = auction.Refuse(auction.Unavailable, "no relay that holds this block's payload could be reached")
	notSent       = auction.Refuse(auction.Unavailable, "relays hold this block's payload, but none sent it in time: their links or disks may be busy")
	manyReadBacks = auction.Refuse(auction.Overloaded, "too many payloads are being fetched")
)

// readBack returns a saved bid to its builder. Of several for one block
// it is the one that was delivered, or else the best, unless the builder names another.
type readBack struct {
	request host.RequestID
	search  *search
	// nth, if set, is the place of the one that is wanted, from 1 for the best.
	nth    int
	chosen *auction.Bid
	fetch  fetch
	// Until awaitUntil, or until gossip says that it is down, a holder is sending and no other is asked.
	sender     roster.RelayID
	awaitUntil time.Duration
}

func (r *readBack) isChosen(bid *auction.Bid) bool { return r.chosen != nil && isSame(bid, r.chosen) }

func (r *readBack) whyLate() *auction.Refusal {
	if r.chosen == nil {
		return notLocated
	}
	return notSent
}

// ReadBack fetches a builder's own bid, from any slot.
func (d *Deliverer) ReadBack(request host.RequestID, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey, nth int) {
	if len(d.readBacks) >= maxReadBacks {
		d.Refuse(request, manyReadBacks)
		return
	}
	r := &readBack{request: request, nth: nth, search: d.newSearch(slot, blockHash, func(bid *auction.Bid) bool { return bid.Rank.Builder == builder && !bid.Pledged })}
	r.search.hints = nil // holders will have answered by the time that a bid is chosen
	// Read-backs come in numbers, and each holder that is asked sends the whole
	// payload. On a full link, hedging briskly would only make every one later.
	r.fetch.readBack, r.fetch.holders.BackOff = true, true
	d.readBacks = append(d.readBacks, r)
	d.Tick()
}

func (d *Deliverer) advanceReadBack(r *readBack) (finished bool) {
	switch s := r.search; {
	case r.fetch.bid != nil:
		d.Emit(host.Answer{Request: r.request, Bid: r.fetch.bid})
	case r.awaitUntil != 0 && !d.Due(r.awaitUntil) && d.Peers.Able(r.sender, message.Answers, d.Now):
		d.WakeAt(d.Now + locateRetry)
		return false
	case d.heardAll(s) && len(s.bids) < max(r.nth, 1):
		// Voters that have restarted are never sure of old slots, so a read-back takes
		// their word. A proposer must not: it would give up its slot.
		d.Refuse(r.request, unknownBid)
	case d.Due(max(s.question.Asked.At, r.awaitUntil) + readBackLimit): // a holder that was waited for may have failed
		d.Refuse(r.request, r.whyLate())
	default:
		d.askVoters(s, s.denies)
		if r.chosen == nil {
			r.chosen = d.choose(s, r.nth)
		}
		d.fetchPayload(&r.fetch, s, r.isChosen)
		return false
	}
	return true
}

// onSending waits for a holder that has taken a Fetch. Each further one would send the whole payload over the same link.
func (d *Deliverer) onSending(holder roster.RelayID, ref auction.Ref) {
	patience := sendPatience + time.Duration(len(d.readBacks))*payloadPatience
	for _, r := range d.readBacks {
		if r.chosen != nil && r.chosen.Ref() == ref {
			r.sender, r.awaitUntil = holder, min(d.Now+patience, r.search.question.Asked.At+sendingLimit)
		}
	}
}

// choose returns the bid to read back, or nil if it is too soon to say.
func (d *Deliverer) choose(s *search, nth int) *auction.Bid {
	if nth > 0 {
		return d.chooseNth(s, nth)
	}
	if !d.Roster.IsQuorum(s.replied) && !d.Due(s.question.Asked.At+choosePatience) {
		return nil
	}
	held := func(bid *auction.Bid) bool {
		return slices.ContainsFunc(s.copies, func(r replica) bool { return isSame(r.bid, bid) })
	}
	delivered := func(bid *auction.Bid) bool {
		return held(bid) && s.anyReply(func(reply *message.Located) bool { return reply.Delivered == bid.ID })
	}
	// Records that differ are about to be merged, and the lowest will stay.
	for _, bid := range slices.Backward(s.bids) {
		if delivered(bid) {
			return bid
		}
	}
	return s.best(held)
}

// chooseNth waits for every voter if it can, since a bid that is on few disks moves the others' places.
func (d *Deliverer) chooseNth(s *search, nth int) *auction.Bid {
	whole := func(id roster.RelayID) bool { return s.sure(id) && !s.replies[id].Partial }
	if nth <= len(s.bids) && (d.heardAll(s) || d.Due(s.question.Asked.At+choosePatience) && d.Roster.IsQuorum(whole)) {
		return s.bids[nth-1]
	}
	return nil
}
