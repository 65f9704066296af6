package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// One block can be bid at several values, and a row must not state one that was not signed. So there is one rule:
// a row has a value only if the signed block names it, or if no bid of another value can have been offered.
//
// Every bid that was offered has a copy in every quorum. So voters that have lost no copy of the slot know all such bids,
// and each counts as offered unless what relays wrote down shows that it was not (offers.go).

const (
	// recordPatience is how long every relay is waited for. After that a quorum will do.
	recordPatience = time.Second
	// recordLimit is how long one recording lasts. Another follows later: see unrecorded.go.
	recordLimit = 10 * time.Second
)

// recording finds out which bid a published block was signed for.
type recording struct {
	search    *search
	sale      KeptSale
	startedAt time.Duration
	// standIn is set if another relay has most likely seen to it. This one asks its own records first.
	standIn bool
	// looks is how many times the sale has been looked for, or recorded in doubt.
	looks int
}

// record starts a turn's one recording. It carries on the search for the block, if there was one.
func (d *Deliverer) record(t turn, sale message.Sale, s *search) {
	state := d.editClaim(t)
	if state.recorded {
		return
	}
	state.recorded = true
	if s == nil {
		s = d.searchFor(sale)
		for _, known := range state.salesOf(sale.Root) {
			s.inherit(known.delivery, d.Roster.AllVoters(), d.Now)
		}
	}
	s.nextRound = d.After(0)
	d.recordings = append(d.recordings, &recording{search: s, sale: d.toKeep(sale), startedAt: d.Now})
}

// standIn records a sale unless it has a row that nothing could better.
func (d *Deliverer) standIn(u *unrecorded) {
	s := d.searchFor(u.Sale)
	s.vouched, s.wereIntact, s.copies = u.Valid, u.intact, u.copies
	for _, bid := range u.bids {
		s.add(bid)
	}
	d.recordings = append(d.recordings, &recording{search: s, sale: u.KeptSale, startedAt: d.Now, standIn: true, looks: u.looks})
	d.Send(host.Direct(d.Self.ID), &s.question)
}

func (d *Deliverer) searchFor(sale message.Sale) *search {
	signed := SignedBlock{Key: sale.Key, BlockHash: sale.BlockHash, Seal: sale.Seal}
	return d.newSearch(sale.Key.Slot, sale.BlockHash, signed.unlocks)
}

func (d *Deliverer) advanceRecording(r *recording) (finished bool) {
	s := r.search
	if r.standIn {
		if own := s.replies[d.Self.ID]; own != nil && own.Settled {
			return true
		} else if own == nil && !d.Due(r.startedAt+recordPatience) {
			return false
		}
		r.standIn, r.startedAt = false, d.Now
	}
	offered := d.offered(s, r.sale.Worth)
	row := d.rowOf(r, offered)
	clear := row.Sure && isOne(offered, rankOf)
	inDoubt, over := !row.Sure && !d.knowsEveryBid(s), d.Due(r.startedAt+recordLimit)
	// A voter that has only just started will soon know more.
	starting := inDoubt && s.anyReply(func(reply *message.Located) bool { return reply.Partial })
	if d.Roster.IsQuorum(s.replied) && (clear || over || !starting && (d.everyRelay(s.remembers) || d.Due(r.startedAt+recordPatience))) {
		if row.Bid != nil {
			d.Emit(row)
		}
		if inDoubt {
			d.recordLater(r) // voters that are away, or cannot vouch yet, may end the doubt
		}
		return true
	}
	// Followers take no bids' copies, and only what they served can matter.
	answered := func(id roster.RelayID) bool { return s.replied(id) && !s.replies[id].Partial }
	if d.askVoters(s, answered) && !clear && len(s.replies) > 0 && !d.Due(r.startedAt+recordPatience) {
		d.Broadcast(slices.DeleteFunc(d.followers(), s.replied), &s.question)
	}
	if over {
		d.recordLater(r)
	}
	return over
}

// knowsEveryBid reports whether the replies have every bid that can have been offered. Wiped or silent disks may hold the only copies of one.
func (d *Deliverer) knowsEveryBid(s *search) bool {
	return !d.Roster.IsQuorum(func(id roster.RelayID) bool { return !s.intact(id) })
}

// offered returns the bids that a block may have been signed for. A staged copy is one, since all who knew it to be valid may have died.
func (d *Deliverer) offered(s *search, worth auction.Span) []*auction.Bid {
	unnamed := func(bid *auction.Bid) bool { return !names(worth, bid) }
	if named := without(s.bids, unnamed); len(named) > 0 {
		return d.preferOffered(s, named)
	}
	bids := slices.Clone(s.bids)
	for _, held := range s.copies {
		if d.servesStaged(held.bid) && !slices.ContainsFunc(bids, func(bid *auction.Bid) bool { return isSame(bid, held.bid) }) {
			bids = append(bids, held.bid)
		}
	}
	bids = without(bids, func(bid *auction.Bid) bool { return !d.mayHaveOffered(s, bid) })
	if named := without(bids, unnamed); len(named) > 0 {
		return named
	} else if len(bids) > 0 {
		return bids
	}
	return s.bids // the proposer had the header from elsewhere, and the payload from here
}

func (d *Deliverer) preferOffered(s *search, bids []*auction.Bid) []*auction.Bid {
	if offered := without(bids, func(bid *auction.Bid) bool { return !d.mayHaveOffered(s, bid) }); len(offered) > 0 {
		return offered
	}
	return bids
}

// servesStaged reports whether a bid may be served before its copies are marked valid.
func (d *Deliverer) servesStaged(bid *auction.Bid) bool {
	return d.hasEnvelope(bid.Key.Slot) || d.lodged(bid) >= trust.Within
}

// rowOf applies the rule. The row has no Bid if this network had nothing to sell.
func (d *Deliverer) rowOf(r *recording, offered []*auction.Bid) Delivered {
	s, worth := r.search, r.sale.Worth
	row := Delivered{Root: r.sale.Root}
	if len(offered) == 0 {
		return row
	}
	valid := without(offered, func(bid *auction.Bid) bool { return !s.isValid(bid) })
	named := names(worth, offered[0])
	row.Sure = isOne(offered, valueOf) && (named || len(valid) > 0 && d.knowsEveryBid(s))
	if len(valid) == 0 && !named {
		valid = s.bids
	}
	if len(valid) > 0 {
		row.Bid = s.likeliest(valid, row.Sure)
		row.Value = row.Bid.Rank.Value
		return row
	}
	// A staged copy may have failed, so its value is never given unless the block names it. It may be a spoilt twin too.
	if accepted := without(offered, func(bid *auction.Bid) bool { return !s.wasAccepted(bid) }); len(accepted) > 0 {
		offered = accepted
	}
	row.Bid, row.Value, row.TraceOnly, row.Sure = offered[0], worth.Least, true, row.Sure && isOne(offered, rankOf)
	if row.Sure {
		row.Value = row.Bid.Rank.Value
	}
	return row
}

// likeliest guesses that a proposer takes the last header that it is offered. A pledge may have failed, and so is the last guess.
func (s *search) likeliest(bids []*auction.Bid, oneValue bool) *auction.Bid {
	for _, unlikely := range []func(*auction.Bid) bool{
		func(bid *auction.Bid) bool { return bid.Pledged && !oneValue },
		s.wasReplaced,
		func(bid *auction.Bid) bool { return !s.wasGiven(bid) },
	} {
		if rest := without(bids, unlikely); len(rest) > 0 {
			bids = rest
		}
	}
	return slices.MaxFunc(bids, func(a, b *auction.Bid) int { return cmp.Or(a.Rank.Compare(&b.Rank), a.ID.Compare(b.ID)) })
}

// names reports whether a signed block states a bid's value. Before Gloas it states none, and a cap may hide it.
func names(worth auction.Span, bid *auction.Bid) bool {
	return worth != auction.Span{} && worth.Has(bid.Rank.Value)
}

func valueOf(bid *auction.Bid) auction.Value { return bid.Rank.Value }
func rankOf(bid *auction.Bid) auction.Rank   { return bid.Rank }

func isOne[T comparable](bids []*auction.Bid, of func(*auction.Bid) T) bool {
	return !slices.ContainsFunc(bids, func(bid *auction.Bid) bool { return of(bid) != of(bids[0]) })
}

func without(bids []*auction.Bid, drops func(*auction.Bid) bool) []*auction.Bid {
	return slices.DeleteFunc(slices.Clone(bids), drops)
}

func (s *search) wasAccepted(bid *auction.Bid) bool {
	return s.anyReply(func(reply *message.Located) bool { return reply.Accepted == bid.ID })
}

func (d *Deliverer) everyRelay(passes func(roster.RelayID) bool) bool {
	return !slices.ContainsFunc(slices.Concat(d.Roster.AllVoters(), d.followers()), func(id roster.RelayID) bool { return !passes(id) })
}

func (d *Deliverer) followers() (all []roster.RelayID) {
	for region := range d.Roster.Regions() {
		all = append(all, d.Roster.Followers(region)...)
	}
	return all
}
