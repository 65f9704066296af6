package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// fetchSlack is how much longer than its round trip a holder may take before
	// the next is asked as well.
	fetchSlack  = 70 * time.Millisecond
	seekRetry   = 200 * time.Millisecond
	searchLimit = 3 * time.Second
	maxReadBack = 64
)

var (
	unknownBid  = auction.Refuse(auction.UnknownBid, "no relay holds a bid for this block")
	notLocated  = auction.Refuse(auction.Unavailable, "no relay that holds this block's payload could be reached")
	manyQueries = auction.Refuse(auction.Overloaded, "too many payloads are being fetched")
)

// search brings one block's payload into this relay's memory.
type search struct {
	seek message.Seek
	// builder, if set, limits the search to that builder's bids.
	builder *auction.PublicKey
	// report is called when the bid is found, when its payload comes, and on failure.
	report func()

	bid     *auction.Bid
	loaded  bool
	failure *auction.Refusal

	holders []holder
	// denials lists the voters that have no such bid, and whether each is sure.
	denials            map[roster.RelayID]bool
	seeks, backOff     int
	nextSeek, nextHunt time.Duration
}

type holder struct {
	route host.Route
	ref   auction.Ref
	tries int
	// answered is set once it has told this search that it has the payload.
	answered bool
}

func (n *Node) readBack(request host.RequestID, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey) {
	if len(n.searches) >= maxReadBack {
		n.Refuse(request, manyQueries)
		return
	}
	s := &search{builder: &builder}
	s.report = func() {
		if s.loaded {
			n.Emit(host.Answer{Request: request, Bid: s.bid})
		} else if s.failure != nil {
			n.Refuse(request, s.failure)
		}
	}
	n.startSearch(s, slot, blockHash)
}

// startSearch goes straight to the holders if gossip has named them, and
// otherwise asks every voter, since a served bid need never have come here.
func (n *Node) startSearch(s *search, slot auction.Slot, blockHash auction.Hash) {
	s.seek = message.Seek{Asked: n.Stamp(), Slot: slot, BlockHash: blockHash}
	s.denials, s.nextSeek, s.nextHunt = map[roster.RelayID]bool{}, n.Now, n.Now
	n.searches = append(n.searches, s)
	for _, r := range n.window.RecordsOf(slot, blockHash) {
		if s.accept(r.Bid) {
			for _, id := range r.Holders {
				s.holder(host.Direct(id), r.Bid)
			}
			s.nextSeek = n.Now + time.Duration(min(len(s.holders), 1))*fetchSlack
		}
	}
	n.hunt(s)
	s.report()
}

func (s *search) over() bool { return s.loaded || s.failure != nil }

// accept notes a bid if it is one that the search is for.
func (s *search) accept(bid *auction.Bid) bool {
	if bid.Key.Slot != s.seek.Slot || bid.Rank.BlockHash != s.seek.BlockHash || s.builder != nil && bid.Rank.Builder != *s.builder {
		return false
	}
	s.bid = bid
	return true
}

// holder finds or adds a holder.
func (s *search) holder(way host.Route, bid *auction.Bid) *holder {
	at := slices.IndexFunc(s.holders, func(h holder) bool { return h.route == way })
	if at < 0 {
		at, s.holders = len(s.holders), append(s.holders, holder{route: way, ref: bid.Ref()})
	}
	return &s.holders[at]
}

// distance ranks a holder. One that has answered comes before those that gossip
// only named, which may have been cut off too lately for anyone to have noticed.
func (n *Node) distance(h holder) time.Duration {
	d := n.RoundTripTo(h.route.Peer) + time.Duration(h.tries)*time.Second
	switch {
	case h.answered:
		return d - 4*time.Second
	case h.route.Peer == n.Self.ID:
		return d - 1
	case !n.Peers.Able(h.route.Peer, message.Answers, n.Now):
		return d + 2*time.Second
	}
	return d
}

// hunt asks the next holder for the payload, and all voters for more holders, as each falls due.
func (n *Node) hunt(s *search) {
	if n.Due(s.nextSeek) {
		s.nextSeek = n.After(seekRetry)
		n.Canvass(&s.seek, func(voter roster.RelayID) bool { return s.denials[voter] }, s.seeks > 0)
		s.seeks++
	}
	if len(s.holders) == 0 || !n.Due(s.nextHunt) {
		return
	}
	slices.SortStableFunc(s.holders, func(a, b holder) int { return cmp.Compare(n.distance(a), n.distance(b)) })
	next := &s.holders[0]
	next.tries++
	n.Send(next.route, &message.Fetch{Ref: next.ref})
	s.nextHunt = n.After((n.RoundTripTo(next.route.Peer) + fetchSlack) << s.backOff)
	if s.builder != nil {
		// Read-backs come in numbers, and each holder that is asked sends the whole
		// payload. On a full link, hedging briskly would only make every one later.
		s.backOff++
	}
}

func (n *Node) lookedUp(lookup Lookup, onDisk []*auction.Bid) {
	found := &message.Found{Seek: lookup.Seek, Sure: n.witnessed(lookup.Seek.Slot)}
	for _, bid := range onDisk {
		found.OnDisk = append(found.OnDisk, *bid)
	}
	if len(onDisk) == 0 {
		for _, r := range n.window.RecordsOf(lookup.Seek.Slot, lookup.Seek.BlockHash) {
			found.HeardOf = append(found.HeardOf, *r.Bid)
		}
	}
	n.Send(lookup.asker, found)
}

func (n *Node) onFound(from host.Route, found *message.Found) {
	for _, s := range n.searches {
		if s.seek != found.Seek || s.over() {
			continue
		}
		for i := range found.HeardOf {
			s.accept(&found.HeardOf[i])
		}
		for i := range found.OnDisk {
			if s.accept(&found.OnDisk[i]) {
				h := s.holder(from, s.bid)
				if !s.holders[0].answered && h != &s.holders[0] {
					s.nextHunt = n.Now // do not wait for the silent holder that was last asked
				}
				h.ref, h.answered = s.bid.Ref(), true
			}
		}
		if s.bid == nil {
			s.denials[from.Peer] = found.Sure
			if !n.fenced(s.seek.Slot) && n.provenAbsent(s) {
				s.failure = unknownBid
			}
		}
		n.hunt(s)
		s.report()
	}
}

// provenAbsent reports whether the denials rule out a stored bid. It has a holder in every
// quorum, but lost disks can leave its last copy anywhere, so every voter must deny it.
func (n *Node) provenAbsent(s *search) bool {
	if len(s.denials) < len(n.Roster.AllVoters()) {
		return false
	}
	// Voters that have restarted are never sure of old slots, so a read-back takes
	// their word. A proposer must not: it would give up its slot.
	return s.builder != nil || n.Roster.IsQuorum(func(voter roster.RelayID) bool { return s.denials[voter] })
}

func (n *Node) onParcel(bid *auction.Bid) {
	for _, s := range n.searches {
		if !s.over() && s.accept(bid) {
			s.loaded = true
			s.report()
		}
	}
}

func (n *Node) tickSearches() {
	n.searches = slices.DeleteFunc(n.searches, func(s *search) bool {
		if s.over() {
			return true
		}
		if n.Due(s.seek.Asked.At + searchLimit) {
			s.failure = notLocated
			s.report()
			return true
		}
		n.hunt(s)
		return false
	})
}
