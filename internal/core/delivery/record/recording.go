package record

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// Delivered asks for a published block's row. Several relays may ask, and a sure row replaces any other.
type Delivered struct {
	Bid  *auction.Bid
	Root auction.Hash
	// Value is what the proposer signed if Sure is set, and otherwise a guess.
	Value auction.Value
	Sure  bool
	// TraceOnly is set if Bid is a staged copy, whose payload may be spoilt. The row must not name its ID.
	TraceOnly bool
}

const (
	// RecordPatience is how long every relay is waited for. After that a quorum will do.
	RecordPatience = time.Second
	// RecordLimit is how long one recording lasts. Another follows later: see unrecorded.go.
	RecordLimit = 10 * time.Second
)

// recording finds out which bid a published block was signed for.
type recording struct {
	search    *locate.Search
	sale      claims.KeptSale
	startedAt time.Duration
	// standIn is set if another relay has most likely seen to it. This one asks its own records first.
	standIn bool
	// looks is how many times the sale has been looked for, or recorded in doubt.
	looks int
}

// Record starts a turn's one recording. It carries on the search for the block, if there was one.
func (d *Recorder) Record(t env.Turn, sale message.Sale, s *locate.Search) {
	state := d.claims.EditClaim(t)
	if state.Recorded {
		return
	}
	state.Recorded = true
	if s == nil {
		s = d.locator.SearchFor(sale)
		for _, known := range state.SalesOf(sale.Root) {
			s.Inherit(known.Delivery, d.Roster.AllVoters(), d.Now)
		}
	}
	s.NextRound = d.After(0)
	d.recordings = append(d.recordings, &recording{search: s, sale: d.claims.ToKeep(sale), startedAt: d.Now})
}

// standIn records a sale unless it has a row that nothing could better.
func (d *Recorder) standIn(u *unrecorded) {
	s := d.locator.SearchFor(u.Sale)
	s.Vouched, s.WereIntact, s.Copies = u.Valid, u.intact, u.copies
	for _, bid := range u.bids {
		s.Add(bid)
	}
	d.recordings = append(d.recordings, &recording{search: s, sale: u.KeptSale, startedAt: d.Now, standIn: true, looks: u.looks})
	d.Send(host.Direct(d.Self.ID), &s.Question)
}

func (d *Recorder) advanceRecording(r *recording) (finished bool) {
	s := r.search
	if r.standIn {
		if own := s.Replies[d.Self.ID]; own != nil && own.Settled {
			return true
		} else if own == nil && !d.Due(r.startedAt+RecordPatience) {
			return false
		}
		r.standIn, r.startedAt = false, d.Now
	}
	offered := d.offered(s, r.sale.Worth)
	row := d.rowOf(r, offered)
	clear := row.Sure && isOne(offered, rankOf)
	inDoubt, over := !row.Sure && !d.knowsEveryBid(s), d.Due(r.startedAt+RecordLimit)
	// A voter that has only just started will soon know more.
	starting := inDoubt && s.AnyReply(func(reply *message.Located) bool { return reply.Partial })
	if d.Roster.IsQuorum(s.Replied) && (clear || over || !starting && (d.everyRelay(s.Remembers) || d.Due(r.startedAt+RecordPatience))) {
		if row.Bid != nil {
			d.Emit(row)
		}
		if inDoubt {
			d.recordLater(r) // voters that are away, or cannot vouch yet, may end the doubt
		}
		return true
	}
	// Followers take no bids' copies, and only what they served can matter.
	answered := func(id roster.RelayID) bool { return s.Replied(id) && !s.Replies[id].Partial }
	if d.locator.AskVoters(s, answered) && !clear && len(s.Replies) > 0 && !d.Due(r.startedAt+RecordPatience) {
		d.Broadcast(slices.DeleteFunc(d.Followers(), s.Replied), &s.Question)
	}
	if over {
		d.recordLater(r)
	}
	return over
}

// knowsEveryBid reports whether the replies have every bid that can have been offered. Wiped or silent disks may hold the only copies of one.
func (d *Recorder) knowsEveryBid(s *locate.Search) bool {
	return !d.Roster.IsQuorum(func(id roster.RelayID) bool { return !s.Intact(id) })
}

// offered returns the bids that a block may have been signed for. A staged copy is one, since all who knew it to be valid may have died.
func (d *Recorder) offered(s *locate.Search, worth auction.Span) []*auction.Bid {
	unnamed := func(bid *auction.Bid) bool { return !names(worth, bid) }
	if named := without(s.Bids, unnamed); len(named) > 0 {
		return d.preferOffered(s, named)
	}
	bids := slices.Clone(s.Bids)
	for _, held := range s.Copies {
		if d.servesStaged(held.Bid) && !slices.ContainsFunc(bids, func(bid *auction.Bid) bool { return locate.IsSame(bid, held.Bid) }) {
			bids = append(bids, held.Bid)
		}
	}
	bids = without(bids, func(bid *auction.Bid) bool { return !d.mayHaveOffered(s, bid) })
	if named := without(bids, unnamed); len(named) > 0 {
		return named
	} else if len(bids) > 0 {
		return bids
	}
	return s.Bids // the proposer had the header from elsewhere, and the payload from here
}

func (d *Recorder) preferOffered(s *locate.Search, bids []*auction.Bid) []*auction.Bid {
	if offered := without(bids, func(bid *auction.Bid) bool { return !d.mayHaveOffered(s, bid) }); len(offered) > 0 {
		return offered
	}
	return bids
}

// servesStaged reports whether a bid may be served before its copies are marked valid.
func (d *Recorder) servesStaged(bid *auction.Bid) bool {
	return d.HasEnvelope(bid.Key.Slot) || d.Lodging(bid) >= trust.Within
}

// rowOf applies the rule. The row has no Bid if this network had nothing to sell.
func (d *Recorder) rowOf(r *recording, offered []*auction.Bid) Delivered {
	s, worth := r.search, r.sale.Worth
	row := Delivered{Root: r.sale.Root}
	if len(offered) == 0 {
		return row
	}
	valid := without(offered, func(bid *auction.Bid) bool { return !s.IsValid(bid) })
	named := names(worth, offered[0])
	row.Sure = isOne(offered, valueOf) && (named || len(valid) > 0 && d.knowsEveryBid(s))
	if len(valid) == 0 && !named {
		valid = s.Bids
	}
	if len(valid) > 0 {
		row.Bid = likeliest(s, valid, row.Sure)
		row.Value = row.Bid.Rank.Value
		return row
	}
	// A staged copy may have failed, so its value is never given unless the block names it. It may be a spoilt twin too.
	if accepted := without(offered, func(bid *auction.Bid) bool { return !wasAccepted(s, bid) }); len(accepted) > 0 {
		offered = accepted
	}
	row.Bid, row.Value, row.TraceOnly, row.Sure = offered[0], worth.Least, true, row.Sure && isOne(offered, rankOf)
	if row.Sure {
		row.Value = row.Bid.Rank.Value
	}
	return row
}

// likeliest guesses that a proposer takes the last header that it is offered. A pledge may have failed, and so is the last guess.
func likeliest(s *locate.Search, bids []*auction.Bid, oneValue bool) *auction.Bid {
	for _, unlikely := range []func(*auction.Bid) bool{
		func(bid *auction.Bid) bool { return bid.Pledged && !oneValue },
		func(bid *auction.Bid) bool { return wasReplaced(s, bid) },
		func(bid *auction.Bid) bool { return !wasGiven(s, bid) },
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

func rankOf(bid *auction.Bid) auction.Rank { return bid.Rank }

func isOne[T comparable](bids []*auction.Bid, of func(*auction.Bid) T) bool {
	return !slices.ContainsFunc(bids, func(bid *auction.Bid) bool { return of(bid) != of(bids[0]) })
}

func without(bids []*auction.Bid, drops func(*auction.Bid) bool) []*auction.Bid {
	return slices.DeleteFunc(slices.Clone(bids), drops)
}

func wasAccepted(s *locate.Search, bid *auction.Bid) bool {
	return s.AnyReply(func(reply *message.Located) bool { return reply.Accepted == bid.ID })
}

func (d *Recorder) everyRelay(passes func(roster.RelayID) bool) bool {
	return !slices.ContainsFunc(slices.Concat(d.Roster.AllVoters(), d.Followers()), func(id roster.RelayID) bool { return !passes(id) })
}

func (d *Recorder) Followers() (all []roster.RelayID) {
	for region := range d.Roster.Regions() {
		all = append(all, d.Roster.Followers(region)...)
	}
	return all
}
