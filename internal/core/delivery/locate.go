package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const locateRetry = 200 * time.Millisecond

var unknownBid = auction.Refuse(auction.UnknownBid, "no relay holds a bid for this block")

// search gathers what relays know of the bids for one block. There can be several, at different
// values or from different builders, and a served one need never have come to this relay.
//
// A staged copy is only bytes. It stands for a bid once some relay knows that very bid to be valid.
type search struct {
	question  message.Locate
	wants     func(*auction.Bid) bool
	rounds    int
	nextRound time.Duration

	// bids are the wanted ones that are known to be valid or pledged, best first, and others those that are not wanted.
	bids, others []*auction.Bid
	// hints are the copies that gossip has named, and copies those that their holders have confirmed, staged or not.
	hints, copies []replica
	// confirmedAt has when each holder last said that it has a wanted bid.
	confirmedAt map[host.Route]time.Duration
	replies     map[roster.RelayID]*message.Located
	// vouched are bids that were valid or pledged by a kept sale's word.
	vouched []auction.Hash
	// wereIntact are the voters that gave an earlier search all their copies, which this one has taken over.
	wereIntact []roster.RelayID
}

// replica is a bid on one relay's disk.
type replica struct {
	holder host.Route
	bid    *auction.Bid
}

func (d *Deliverer) newSearch(slot auction.Slot, blockHash auction.Hash, wants func(*auction.Bid) bool) *search {
	s := &search{
		question: message.Locate{Asked: d.Stamp(), Slot: slot, BlockHash: blockHash},
		wants:    wants, nextRound: d.Now, replies: map[roster.RelayID]*message.Located{},
		confirmedAt: map[host.Route]time.Duration{},
	}
	for _, r := range d.window.RecordsOf(slot, blockHash) {
		bid := s.add(r.Bid)
		if bid == nil {
			continue
		}
		for _, id := range r.Holders {
			if id == d.Self.ID || d.Peers.Able(id, message.Answers, d.Now) {
				s.hints = append(s.hints, replica{host.Direct(id), bid})
			}
		}
	}
	// Every voter may want one payload at once, and must not ask the same holder.
	d.Random.Shuffle(len(s.hints), func(i, j int) { s.hints[i], s.hints[j] = s.hints[j], s.hints[i] })
	return s
}

// add files a valid bid, and returns the search's one copy of it. It returns nil for a bid that is not wanted.
func (s *search) add(bid *auction.Bid) *auction.Bid {
	if s.passesOver(bid) {
		return nil
	}
	at, known := slices.BinarySearchFunc(s.bids, bid, func(a, b *auction.Bid) int {
		return cmp.Or(b.Rank.Compare(&a.Rank), b.ID.Compare(a.ID))
	})
	if !known {
		s.bids = slices.Insert(s.bids, at, bid)
	} else if s.bids[at].Pledged && !bid.Pledged {
		s.bids[at] = bid
	}
	return s.bids[at]
}

// passesOver files a bid that is not wanted.
func (s *search) passesOver(bid *auction.Bid) bool {
	unwanted := !s.wants(bid)
	if unwanted && !slices.ContainsFunc(s.others, func(other *auction.Bid) bool { return isSame(other, bid) }) {
		s.others = append(s.others, bid)
	}
	return unwanted
}

// isSame compares roots as well as traces, since a trace can be staged with a wrong body.
func isSame(a, b *auction.Bid) bool { return a.ID == b.ID && a.Root == b.Root }

func (s *search) isValid(bid *auction.Bid) bool {
	return slices.ContainsFunc(s.bids, func(valid *auction.Bid) bool { return isSame(valid, bid) })
}

func (s *search) isEmpty() bool { return len(s.bids) == 0 && len(s.copies) == 0 }

// any returns a wanted bid, valid or not, of a search that is not empty.
func (s *search) any() *auction.Bid {
	if len(s.bids) > 0 {
		return s.bids[0]
	}
	return s.copies[0].bid
}

// best returns the best bid that passes a test, or nil.
func (s *search) best(passes func(*auction.Bid) bool) *auction.Bid {
	if at := slices.IndexFunc(s.bids, passes); at >= 0 {
		return s.bids[at]
	}
	return nil
}

// anyReply reports whether some relay's reply passes a test.
func (s *search) anyReply(passes func(*message.Located) bool) bool {
	for _, reply := range s.replies {
		if passes(reply) {
			return true
		}
	}
	return false
}

func (s *search) replied(id roster.RelayID) bool   { return s.replies[id] != nil }
func (s *search) sure(id roster.RelayID) bool      { return s.replied(id) && s.replies[id].Sure }
func (s *search) remembers(id roster.RelayID) bool { return s.replied(id) && s.replies[id].Remembers }

func (s *search) keepsNotes(id roster.RelayID) bool {
	return s.remembers(id) || s.replied(id) && s.replies[id].KeepsNotes
}

// intact reports whether a voter has lost none of the slot's copies.
func (s *search) intact(id roster.RelayID) bool {
	return s.remembers(id) || s.sure(id) || s.replied(id) && s.replies[id].WholeDisk || slices.Contains(s.wereIntact, id)
}

// inherit takes over what voters told an earlier search for the same signed block, if there was one.
func (s *search) inherit(earlier *search, voters []roster.RelayID, now time.Duration) {
	if earlier == nil {
		return
	}
	for _, bid := range earlier.bids {
		s.add(bid)
	}
	for _, held := range earlier.copies {
		s.confirm(held, now)
	}
	for _, id := range voters {
		if earlier.intact(id) {
			s.wereIntact = append(s.wereIntact, id)
		}
	}
}

// denies reports whether a voter is sure that it has no wanted bid, while none is known.
func (s *search) denies(id roster.RelayID) bool { return s.isEmpty() && s.sure(id) }

// askVoters puts the question, as each round falls due, to the voters that have not settled it.
func (d *Deliverer) askVoters(s *search, settled func(roster.RelayID) bool) (asked bool) {
	if !d.Due(s.nextRound) {
		return false
	}
	d.Canvass(&s.question, settled, s.rounds > 0)
	d.Broadcast(slices.DeleteFunc(slices.Clone(d.Roster.Unseated()), s.replied), &s.question)
	s.rounds, s.nextRound = s.rounds+1, d.After(locateRetry+d.Peers.Queueing())
	return true
}

// deniedByAll reports whether the replies rule out a stored bid. It has a holder in every
// quorum, but lost disks can leave its last copy anywhere, so every voter must deny it, even one that has lost its seat.
func (d *Deliverer) deniedByAll(s *search) bool { return len(s.bids) == 0 && d.heardAll(s) }

func (d *Deliverer) heardAll(s *search) bool {
	silent := slices.ContainsFunc(slices.Concat(d.Roster.AllVoters(), d.Roster.Unseated()), func(id roster.RelayID) bool { return !s.replied(id) })
	partial := s.anyReply(func(reply *message.Located) bool { return reply.Partial })
	return !silent && !partial && !d.node.Fenced(s.question.Slot)
}

// LookedUp reports the bids that a Lookup found on disk, and the one recorded as delivered, if any.
func (d *Deliverer) LookedUp(lookup Lookup, onDisk, staged []*auction.Bid, delivered auction.Hash) {
	slot := lookup.Slot
	reply := &message.Located{Locate: lookup.Locate, Delivered: delivered, Sure: d.node.Witnessed(slot), Partial: lookup.Partial}
	reply.Direct = lookup.asker.Hop == lookup.asker.Peer
	reply.Boot, reply.InWindow, reply.Remembers = d.Boot, slot >= d.window.Oldest(), d.remembers(slot)
	reply.KeepsNotes, reply.WholeDisk = d.node.Vouches(slot), lookup.wholeDisk() && !d.node.Inherited(slot)
	reply.Settled = lookup.Settled
	if state := d.slots[slot]; state != nil && state.accounts[lookup.BlockHash] != nil {
		a := state.accounts[lookup.BlockHash]
		reply.Served, reply.Accepted, reply.Offers = a.served, a.accepted, slices.Clone(a.offers)
	}
	for _, bid := range onDisk {
		reply.OnDisk = append(reply.OnDisk, *bid)
	}
	for _, bid := range staged {
		reply.Staged = append(reply.Staged, *bid)
	}
	for _, r := range d.window.RecordsOf(slot, lookup.BlockHash) {
		if !slices.ContainsFunc(onDisk, func(held *auction.Bid) bool { return held.ID == r.Bid.ID }) {
			reply.HeardOf = append(reply.HeardOf, *r.Bid)
		}
	}
	d.Send(lookup.asker, reply)
}

func (d *Deliverer) onLocated(from host.Route, reply *message.Located) {
	for _, b := range d.blocks {
		b.search.take(from, reply, d.Now)
	}
	for _, r := range d.readBacks {
		r.search.take(from, reply, d.Now)
	}
	for _, r := range d.recordings {
		r.search.take(from, reply, d.Now)
	}
	if s := d.slots[reply.Locate.Slot]; s != nil {
		for _, c := range s.claims {
			for _, sale := range c.sales {
				if sale.search != nil {
					sale.search.take(from, reply, d.Now)
				}
			}
		}
	}
}

func (s *search) take(from host.Route, reply *message.Located, now time.Duration) {
	if reply.Locate != s.question {
		return
	}
	s.replies[from.Peer] = reply
	if reply.Direct {
		from = host.Direct(from.Peer)
	}
	for i := range reply.HeardOf {
		s.add(&reply.HeardOf[i])
	}
	for i := range reply.OnDisk {
		s.add(&reply.OnDisk[i])
		s.confirm(replica{from, &reply.OnDisk[i]}, now)
	}
	for i := range reply.Staged {
		if slices.Contains(s.vouched, reply.Staged[i].ID) {
			s.add(reply.Staged[i].AsPledged(true))
		}
		s.confirm(replica{from, &reply.Staged[i]}, now)
	}
}

func (s *search) confirm(held replica, now time.Duration) {
	if s.passesOver(held.bid) {
		return
	}
	s.confirmedAt[held.holder] = now
	if !slices.ContainsFunc(s.copies, func(r replica) bool { return r.holder == held.holder && isSame(r.bid, held.bid) }) {
		s.copies = append(s.copies, held)
	}
}
