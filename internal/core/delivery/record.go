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

const (
	// recordPatience is how long every relay is waited for. After that a quorum will do.
	recordPatience = time.Second
	// recordLimit is when a relay with no quorum records the best bid that it knows, rather than none.
	recordLimit = 10 * time.Second
)

// recording finds out which bid a published block was signed for, as it may have been bid at several values.
// From Gloas on the block states its value. Before that it does not, but a proposer takes the last
// header that it is offered: the best that any relay served, unless its replacement was served too.
//
// A relay that is silent or has restarted may have served any that it had announced (offers.go), or that needed no announcing
// and came before it was gone (absent.go). So a relay that knows less names a higher bid, and of two records the lower is truer.
// Nobody can see which header a proposer took, so the value is unknown if several may have been served.
// Only a bid that is known to be valid is recorded (but see unmarked.go), so one that could be too low says so.
type recording struct {
	search    *search
	worth     auction.Span
	startedAt time.Duration
	// standIn is set if another relay has most likely seen to it. This one asks its own records first.
	standIn bool
	// kept is set if the sale is from an earlier run, so that any row was made with better knowledge.
	kept bool
}

// Served notes that a bid's header has been given out. Those after a claim came too late to be signed.
func (d *Deliverer) Served(bid *auction.Bid) {
	name := blockName{bid.Key.Slot, bid.Rank.BlockHash}
	if r := d.recalled[name]; !d.Claimed(bid.Key) && !slices.Contains(r.served, bid.ID) {
		r.served = append(r.served, bid.ID)
		d.recalled[name] = r
	}
}

// Withdrawn notes that this relay had a bid staged, and has not vouched for it.
func (d *Deliverer) Withdrawn(bid *auction.Bid) {
	name := blockName{bid.Key.Slot, bid.Rank.BlockHash}
	r := d.recalled[name]
	r.withdrawn = append(r.withdrawn, bid.ID)
	d.recalled[name] = r
}

// record starts a turn's one recording. It carries on the search for the block, if there was one.
func (d *Deliverer) record(t turn, bid *auction.Bid, s *search, worth auction.Span) {
	state := d.editClaim(t)
	if state.recorded {
		return
	}
	state.recorded = true
	if s == nil {
		s = d.searchFor(message.Sale{Key: bid.Key, BlockHash: bid.Rank.BlockHash, Seal: bid.Seal})
	}
	s.nextRound = d.After(0)
	d.recordings = append(d.recordings, &recording{search: s, worth: worth, startedAt: d.Now})
}

// standIn records a sale unless it has a row.
func (d *Deliverer) standIn(sale message.Sale, kept bool) {
	s := d.searchFor(sale)
	d.recordings = append(d.recordings, &recording{search: s, worth: sale.Worth, startedAt: d.Now, standIn: true, kept: kept})
	d.Send(host.Direct(d.Self.ID), &s.question)
}

func (d *Deliverer) searchFor(sale message.Sale) *search {
	signed := SignedBlock{Key: sale.Key, BlockHash: sale.BlockHash, Seal: sale.Seal}
	return d.newSearch(sale.Key.Slot, sale.BlockHash, signed.unlocks)
}

func (d *Deliverer) advanceRecording(r *recording) (finished bool) {
	s := r.search
	if r.standIn {
		if own := s.replies[d.Self.ID]; own != nil && own.Delivered != (auction.Hash{}) {
			return true
		} else if own == nil && !d.Due(r.startedAt+recordPatience) {
			return false
		}
		r.standIn, r.startedAt = false, d.Now
	}
	if r.kept && s.anyReply(func(reply *message.Located) bool { return reply.Delivered != auction.Hash{} }) {
		return true
	}
	if copies := d.unmarkedSales(r); copies != nil {
		if sold := d.traceOf(copies); sold != nil && d.Due(r.startedAt+recordPatience) && d.Roster.IsQuorum(s.replied) {
			d.Emit(Delivered{Bid: sold, Inferred: d.infers(r, sold), Contested: d.isContested(r, sold), Doubtful: true, TraceOnly: true})
			return true
		}
	} else if bid := d.signedFor(r); bid != nil {
		d.Emit(Delivered{Bid: bid, Inferred: d.infers(r, bid), Contested: d.isContested(r, bid), Doubtful: d.doubts(r.candidates(), bid)})
		return true
	}
	told := func(id roster.RelayID) bool { return s.replied(id) && len(s.bids) > 0 }
	if d.askVoters(s, told) && (s.hasBetterStaged() || (r.kept || len(s.bids) != 1) && !d.Due(r.startedAt+recordPatience)) {
		d.Broadcast(slices.DeleteFunc(d.followers(), s.replied), &s.question)
	}
	return d.Due(r.startedAt + recordLimit)
}

// candidates returns the search with only the bids of the value that the block states. If a cap has hidden that, it keeps them all.
func (r *recording) candidates() *search {
	s := *r.search
	s.bids = slices.DeleteFunc(slices.Clone(s.bids), func(bid *auction.Bid) bool { return !r.worth.Has(bid.Rank.Value) })
	if len(s.bids) == 0 || r.worth == (auction.Span{}) {
		return r.search
	}
	s.copies = slices.DeleteFunc(slices.Clone(s.copies), func(held replica) bool { return !r.worth.Has(held.bid.Rank.Value) })
	return &s
}

// signedFor returns the bid to record, or nil if it is too soon to say.
func (d *Deliverer) signedFor(r *recording) *auction.Bid {
	s := r.candidates()
	if len(s.bids) == 0 {
		return nil
	}
	switch {
	case d.Due(r.startedAt + recordLimit):
	case s.hasBetterStaged() && !d.everyRelay(s.replied):
		return nil
	case d.everyRelay(s.remembers), d.Due(r.startedAt+recordPatience) && d.Roster.IsQuorum(s.replied):
	// A served bid is on a quorum's disks, so any quorum knows of them all.
	case !d.Roster.IsQuorum(s.intact):
		return nil
	case len(s.bids) > 1:
		if bid := d.lastOffered(s); bid == nil || !s.wasServed(bid) || d.infers(r, bid) {
			return nil
		}
	}
	return cmp.Or(d.lastOffered(s), s.bids[0])
}

// infers reports whether the block may have been signed at another value than the one chosen.
func (d *Deliverer) infers(r *recording, chosen *auction.Bid) bool {
	// Even if all reply, wiped disks may have held the only copies of another value.
	return d.isContested(r, chosen) || !r.states(chosen) && !d.Roster.IsQuorum(r.search.intact)
}

func (r *recording) states(bid *auction.Bid) bool {
	return r.worth != auction.Span{} && r.worth.Has(bid.Rank.Value)
}

// isContested reports whether such another value is known.
func (d *Deliverer) isContested(r *recording, chosen *auction.Bid) bool {
	s := r.candidates()
	// If nobody seems to have served the chosen one either, some relay's account is missing.
	rival := func(bid *auction.Bid) bool {
		return bid.Rank.Value != chosen.Rank.Value && (d.mayHaveServed(s, bid) || !d.mayHaveServed(s, chosen))
	}
	return slices.ContainsFunc(s.bids, rival) ||
		!r.states(chosen) && !d.everyRelay(s.replied) && slices.ContainsFunc(s.copies, func(held replica) bool { return rival(held.bid) })
}

func (s *search) wasServed(bid *auction.Bid) bool {
	return s.anyReply(func(reply *message.Located) bool { return slices.Contains(reply.Served, bid.ID) })
}

func (s *search) wasWithdrawn(bid *auction.Bid) bool {
	return s.anyReply(func(reply *message.Located) bool { return slices.Contains(reply.Withdrawn, bid.ID) })
}

// doubts reports whether the proposer may have signed a better bid. One relay's withdrawal
// does not rule that out, since the same bid may have entered at another.
func (d *Deliverer) doubts(s *search, bid *auction.Bid) bool {
	better := func(r replica) bool { return r.bid.Rank.Beats(&bid.Rank) && !s.isValid(r.bid) }
	return !d.everyRelay(s.remembers) && (!d.Roster.IsQuorum(s.replied) || slices.ContainsFunc(s.copies, better))
}

// hasBetterStaged reports whether a copy that nobody has withdrawn beats every bid that is known
// to be valid. A relay that has not replied may know it to be, and have served it.
func (s *search) hasBetterStaged() bool {
	return len(s.bids) > 0 && slices.ContainsFunc(s.copies, func(r replica) bool {
		return r.bid.Rank.Beats(&s.bids[0].Rank) && !s.wasWithdrawn(r.bid)
	})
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
