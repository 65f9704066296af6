// Package readback gives a builder its own saved bid, from any slot.
//
// Invariant: only a bid that is known to have passed its checks is returned, and only to the builder that made it.
// A copy that was stored before its check, and never marked valid, may be spoilt and is passed over.
package readback

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Reader has a relay's read-backs in hand.
type Reader struct {
	*env.Env
	locator   *locate.Locator
	readBacks []*readBack
}

// New returns a Reader with nothing to do.
func New(e *env.Env, locator *locate.Locator) *Reader { return &Reader{Env: e, locator: locator} }

// Tasks counts the work in hand.
func (d *Reader) Tasks() int { return len(d.readBacks) }

// Tick takes each read-back as far as it can go.
func (d *Reader) Tick() { d.readBacks = slices.DeleteFunc(d.readBacks, d.advanceReadBack) }

// OnLocated takes a voter's reply to a search.
func (d *Reader) OnLocated(from host.Route, reply *message.Located) {
	for _, r := range d.readBacks {
		r.search.Take(from, reply, d.Now)
	}
}

// OnFetched takes a payload that has come.
func (d *Reader) OnFetched(bid *auction.Bid) {
	for _, r := range d.readBacks {
		if r.isChosen(bid) {
			r.fetch.Bid = bid
		}
	}
}

const (
	// ReadBackLimit is how long a read-back is tried while no holder is sending.
	ReadBackLimit = 3 * time.Second
	// ChoosePatience is how long a quorum is waited for. A relay without one still gives back what it can reach.
	ChoosePatience = 500 * time.Millisecond
	// MaxReadBacks bounds those in hand at one relay.
	MaxReadBacks = 64
	// SendPatience is how long a holder that is sending has, plus payloadPatience for each read-back on this relay's link, up to sendingLimit.
	SendPatience, payloadPatience, sendingLimit = time.Second, 400 * time.Millisecond, 10 * time.Second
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
	search  *locate.Search
	// nth, if set, is the place of the one that is wanted, from 1 for the best.
	nth    int
	chosen *auction.Bid
	fetch  locate.Fetch
	// Until awaitUntil, or until gossip says that it is down, a holder is sending and no other is asked.
	sender     roster.RelayID
	awaitUntil time.Duration
}

func (r *readBack) isChosen(bid *auction.Bid) bool {
	return r.chosen != nil && locate.IsSame(bid, r.chosen)
}

func (r *readBack) whyLate() *auction.Refusal {
	if r.chosen == nil {
		return notLocated
	}
	return notSent
}

// ReadBack fetches a builder's own bid, from any slot.
func (d *Reader) ReadBack(request host.RequestID, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey, nth int) (admitted bool) {
	if len(d.readBacks) >= MaxReadBacks {
		d.Refuse(request, manyReadBacks)
		return false
	}
	r := &readBack{request: request, nth: nth, search: d.locator.NewSearch(slot, blockHash, func(bid *auction.Bid) bool { return bid.Rank.Builder == builder && !bid.Pledged })}
	r.search.Hints = nil // holders will have answered by the time that a bid is chosen
	// Read-backs come in numbers, and each holder that is asked sends the whole
	// payload. On a full link, hedging briskly would only make every one later.
	r.fetch.ReadBack, r.fetch.Holders.BackOff = true, true
	d.readBacks = append(d.readBacks, r)
	return true
}

func (d *Reader) advanceReadBack(r *readBack) (finished bool) {
	switch s := r.search; {
	case r.fetch.Bid != nil:
		d.Emit(host.Answer{Request: r.request, Bid: r.fetch.Bid})
	case r.awaitUntil != 0 && !d.Due(r.awaitUntil) && d.Peers.Able(r.sender, message.Answers, d.Now):
		d.WakeAt(d.Now + locate.Retry)
		return false
	case d.locator.HeardAll(s) && len(s.Bids) < max(r.nth, 1):
		// Voters that have restarted are never sure of old slots, so a read-back takes
		// their word. A proposer must not: it would give up its slot.
		d.Refuse(r.request, locate.UnknownBid)
	case d.Due(max(s.Question.Asked.At, r.awaitUntil) + ReadBackLimit): // a holder that was waited for may have failed
		d.Refuse(r.request, r.whyLate())
	default:
		d.locator.AskVoters(s, s.Denies)
		if r.chosen == nil {
			r.chosen = d.choose(s, r.nth)
		}
		d.locator.FetchPayload(&r.fetch, s, r.isChosen)
		return false
	}
	return true
}

// OnSending waits for a holder that has taken a Fetch. Each further one would send the whole payload over the same link.
func (d *Reader) OnSending(holder roster.RelayID, ref auction.Ref) {
	patience := SendPatience + time.Duration(len(d.readBacks))*payloadPatience
	for _, r := range d.readBacks {
		if r.chosen != nil && r.chosen.Ref() == ref {
			r.sender, r.awaitUntil = holder, min(d.Now+patience, r.search.Question.Asked.At+sendingLimit)
		}
	}
}

// choose returns the bid to read back, or nil if it is too soon to say.
func (d *Reader) choose(s *locate.Search, nth int) *auction.Bid {
	if nth > 0 {
		return d.chooseNth(s, nth)
	}
	if !d.Roster.IsQuorum(s.Replied) && !d.Due(s.Question.Asked.At+ChoosePatience) {
		return nil
	}
	held := func(bid *auction.Bid) bool {
		return slices.ContainsFunc(s.Copies, func(r locate.Replica) bool { return locate.IsSame(r.Bid, bid) })
	}
	delivered := func(bid *auction.Bid) bool {
		return held(bid) && s.AnyReply(func(reply *message.Located) bool { return reply.Delivered == bid.ID })
	}
	// Records that differ are about to be merged, and the lowest will stay.
	for _, bid := range slices.Backward(s.Bids) {
		if delivered(bid) {
			return bid
		}
	}
	return s.Best(held)
}

// chooseNth waits for every voter if it can, since a bid that is on few disks moves the others' places.
func (d *Reader) chooseNth(s *locate.Search, nth int) *auction.Bid {
	whole := func(id roster.RelayID) bool { return s.Sure(id) && !s.Replies[id].Partial }
	if nth <= len(s.Bids) && (d.locator.HeardAll(s) || d.Due(s.Question.Asked.At+ChoosePatience) && d.Roster.IsQuorum(whole)) {
		return s.Bids[nth-1]
	}
	return nil
}
