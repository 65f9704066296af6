package locate

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Retry is how long voters have to answer a search before they are asked again.
const Retry = 200 * time.Millisecond

// UnknownBid is the answer once every voter has denied a block.
var UnknownBid = auction.Refuse(auction.UnknownBid, "no relay holds a bid for this block")

// Search gathers what relays know of the bids for one block. There can be several, at different
// values or from different builders, and a served one need never have come to this relay.
//
// A staged copy is only bytes. It stands for a bid once some relay knows that very bid to be valid.
type Search struct {
	Question  message.Locate
	wants     func(*auction.Bid) bool
	Rounds    int
	NextRound time.Duration

	// Bids are the wanted ones that are known to be valid or pledged, best first, and others those that are not wanted.
	Bids, Others []*auction.Bid
	// Hints are the copies that gossip has named, and copies those that their holders have confirmed, staged or not.
	Hints, Copies []Replica
	// confirmedAt has when each holder last said that it has a wanted bid.
	confirmedAt map[host.Route]time.Duration
	Replies     map[roster.RelayID]*message.Located
	// Vouched are bids that were valid or pledged by a kept sale's word.
	Vouched []auction.Hash
	// WereIntact are the voters that gave an earlier search all their copies, which this one has taken over.
	WereIntact []roster.RelayID
}

// Replica is a bid on one relay's disk.
type Replica struct {
	Holder host.Route
	Bid    *auction.Bid
}

func (d *Locator) NewSearch(slot auction.Slot, blockHash auction.Hash, wants func(*auction.Bid) bool) *Search {
	s := &Search{
		Question: message.Locate{Asked: d.Stamp(), Slot: slot, BlockHash: blockHash},
		wants:    wants, NextRound: d.Now, Replies: map[roster.RelayID]*message.Located{},
		confirmedAt: map[host.Route]time.Duration{},
	}
	for _, r := range d.Window.RecordsOf(slot, blockHash) {
		bid := s.Add(r.Bid)
		if bid == nil {
			continue
		}
		for _, id := range r.Holders {
			if id == d.Self.ID || d.Peers.Able(id, message.Answers, d.Now) {
				s.Hints = append(s.Hints, Replica{Holder: host.Direct(id), Bid: bid})
			}
		}
	}
	// Every voter may want one payload at once, and must not ask the same holder.
	d.Random.Shuffle(len(s.Hints), func(i, j int) { s.Hints[i], s.Hints[j] = s.Hints[j], s.Hints[i] })
	return s
}

// Add files a valid bid, and returns the search's one copy of it. It returns nil for a bid that is not wanted.
func (s *Search) Add(bid *auction.Bid) *auction.Bid {
	if s.passesOver(bid) {
		return nil
	}
	at, known := slices.BinarySearchFunc(s.Bids, bid, func(a, b *auction.Bid) int {
		return cmp.Or(b.Rank.Compare(&a.Rank), b.ID.Compare(a.ID))
	})
	if !known {
		s.Bids = slices.Insert(s.Bids, at, bid)
	} else if s.Bids[at].Pledged && !bid.Pledged {
		s.Bids[at] = bid
	}
	return s.Bids[at]
}

// passesOver files a bid that is not wanted.
func (s *Search) passesOver(bid *auction.Bid) bool {
	unwanted := !s.wants(bid)
	if unwanted && !slices.ContainsFunc(s.Others, func(other *auction.Bid) bool { return IsSame(other, bid) }) {
		s.Others = append(s.Others, bid)
	}
	return unwanted
}

// IsSame compares roots as well as traces, since a trace can be staged with a wrong body.
func IsSame(a, b *auction.Bid) bool { return a.ID == b.ID && a.Root == b.Root }

func (s *Search) IsValid(bid *auction.Bid) bool {
	return slices.ContainsFunc(s.Bids, func(valid *auction.Bid) bool { return IsSame(valid, bid) })
}

func (s *Search) IsEmpty() bool { return len(s.Bids) == 0 && len(s.Copies) == 0 }

// Any returns a wanted bid, valid or not, of a search that is not empty.
func (s *Search) Any() *auction.Bid {
	if len(s.Bids) > 0 {
		return s.Bids[0]
	}
	return s.Copies[0].Bid
}

// Best returns the best bid that passes a test, or nil.
func (s *Search) Best(passes func(*auction.Bid) bool) *auction.Bid {
	if at := slices.IndexFunc(s.Bids, passes); at >= 0 {
		return s.Bids[at]
	}
	return nil
}

// AnyReply reports whether some relay's reply passes a test.
func (s *Search) AnyReply(passes func(*message.Located) bool) bool {
	for _, reply := range s.Replies {
		if passes(reply) {
			return true
		}
	}
	return false
}

func (s *Search) Replied(id roster.RelayID) bool { return s.Replies[id] != nil }

func (s *Search) Sure(id roster.RelayID) bool { return s.Replied(id) && s.Replies[id].Sure }

func (s *Search) Remembers(id roster.RelayID) bool { return s.Replied(id) && s.Replies[id].Remembers }

func (s *Search) KeepsNotes(id roster.RelayID) bool {
	return s.Remembers(id) || s.Replied(id) && s.Replies[id].KeepsNotes
}

// Intact reports whether a voter has lost none of the slot's copies.
func (s *Search) Intact(id roster.RelayID) bool {
	return s.Remembers(id) || s.Sure(id) || s.Replied(id) && s.Replies[id].WholeDisk || slices.Contains(s.WereIntact, id)
}

// Inherit takes over what voters told an earlier search for the same signed block, if there was one.
func (s *Search) Inherit(earlier *Search, voters []roster.RelayID, now time.Duration) {
	if earlier == nil {
		return
	}
	for _, bid := range earlier.Bids {
		s.Add(bid)
	}
	for _, held := range earlier.Copies {
		s.confirm(held, now)
	}
	for _, id := range voters {
		if earlier.Intact(id) {
			s.WereIntact = append(s.WereIntact, id)
		}
	}
}

// Denies reports whether a voter is sure that it has no wanted bid, while none is known.
func (s *Search) Denies(id roster.RelayID) bool { return s.IsEmpty() && s.Sure(id) }

// AskVoters puts the question, as each round falls due, to the voters that have not settled it.
func (d *Locator) AskVoters(s *Search, settled func(roster.RelayID) bool) (asked bool) {
	if !d.Due(s.NextRound) {
		return false
	}
	d.Canvass(&s.Question, settled, s.Rounds > 0)
	d.Broadcast(slices.DeleteFunc(slices.Clone(d.Roster.Unseated()), s.Replied), &s.Question)
	s.Rounds, s.NextRound = s.Rounds+1, d.After(Retry+d.Peers.Queueing())
	return true
}

// DeniedByAll reports whether the replies rule out a stored bid. It has a holder in every
// quorum, but lost disks can leave its last copy anywhere, so every voter must deny it, even one that has lost its seat.
func (d *Locator) DeniedByAll(s *Search) bool { return len(s.Bids) == 0 && d.HeardAll(s) }

func (d *Locator) HeardAll(s *Search) bool {
	silent := slices.ContainsFunc(slices.Concat(d.Roster.AllVoters(), d.Roster.Unseated()), func(id roster.RelayID) bool { return !s.Replied(id) })
	partial := s.AnyReply(func(reply *message.Located) bool { return reply.Partial })
	return !silent && !partial && !d.Node.Fenced(s.Question.Slot)
}

func (s *Search) Take(from host.Route, reply *message.Located, now time.Duration) {
	if reply.Locate != s.Question {
		return
	}
	s.Replies[from.Peer] = reply
	if reply.Direct {
		from = host.Direct(from.Peer)
	}
	for i := range reply.HeardOf {
		s.Add(&reply.HeardOf[i])
	}
	for i := range reply.OnDisk {
		s.Add(&reply.OnDisk[i])
		s.confirm(Replica{Holder: from, Bid: &reply.OnDisk[i]}, now)
	}
	for i := range reply.Staged {
		if slices.Contains(s.Vouched, reply.Staged[i].ID) {
			s.Add(reply.Staged[i].AsPledged(true))
		}
		s.confirm(Replica{Holder: from, Bid: &reply.Staged[i]}, now)
	}
}

func (s *Search) confirm(held Replica, now time.Duration) {
	if s.passesOver(held.Bid) {
		return
	}
	s.confirmedAt[held.Holder] = now
	if !slices.ContainsFunc(s.Copies, func(r Replica) bool { return r.Holder == held.Holder && IsSame(r.Bid, held.Bid) }) {
		s.Copies = append(s.Copies, held)
	}
}

func (d *Locator) SearchFor(sale message.Sale) *Search {
	signed := env.SignedBlock{Key: sale.Key, BlockHash: sale.BlockHash, Seal: sale.Seal}
	return d.NewSearch(sale.Key.Slot, sale.BlockHash, signed.Unlocks)
}
