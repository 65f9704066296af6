package delivery

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// What a relay offers is written down in two ways: it remembers each header that it gives out, and for some bids it tells a quorum first.
//
// Before Gloas a signed block does not say at which of its values it was taken, and a relay that has died cannot say which it served.
// So a bid whose block shows or is known to have another value is marked where it enters, and no relay gives out its header until
// a quorum has noted that it will. A note is a vote, and outlasts restarts as other votes do. So any quorum that may vote in the slot
// knows of every relay that may have served the bid. Other bids wait for nothing.
//
// A better bid may land during the round trip, and its deadline assumes that it was acknowledged as early as this relay cannot rule out.
// So each voter also says since when it has had one. No bid is acknowledged before some member of every quorum has it.

const (
	announceRetry = 100 * time.Millisecond
	// firm is the sequence of an offer that nothing replaces.
	firm = math.MaxUint64
)

// account is what a relay has written down of one block's bids.
type account struct {
	// served are those whose headers it gave out, and accepted is the one that its beacon nodes broadcast.
	served   []auction.Hash
	accepted auction.Hash
	offers   []message.Offer
}

// accountOf returns the account of a bid's block, for changing.
func (d *Deliverer) accountOf(bid auction.Ref) *account {
	all := d.slot(bid.Slot).accounts
	if all[bid.BlockHash] == nil {
		all[bid.BlockHash] = &account{}
	}
	return all[bid.BlockHash]
}

// Served notes that a bid's header has been given out.
func (d *Deliverer) Served(bid *auction.Bid) {
	if a := d.accountOf(bid.Ref()); !d.isSigned(bid.Ref()) {
		if !slices.Contains(a.served, bid.ID) {
			a.served = append(a.served, bid.ID)
		}
		d.Emit(Offered{Bid: bid, At: d.NetworkTime})
	}
}

// isSigned reports whether a bid's block has been claimed, so that a header of it comes too late to be the one signed.
func (d *Deliverer) isSigned(bid auction.Ref) bool {
	for _, c := range d.slot(bid.Slot).claims {
		if slices.ContainsFunc(c.sales, func(s *sale) bool { return s.BlockHash == bid.BlockHash }) {
			return true
		}
	}
	return false
}

// RanSinceOpening reports whether this run began before a slot's bidding, which starts during the slot before.
func (d *Deliverer) RanSinceOpening(slot auction.Slot) bool {
	return d.Now-d.startedAt >= d.Cadence().LengthOf(max(slot, 1)-1)-d.untilStart(slot)
}

// remembers reports whether this run has all that the relay did in a slot. It goes by the beacon nodes too, since network time may have been put back.
func (d *Deliverer) remembers(slot auction.Slot) bool {
	return slot >= d.window.Oldest() && d.firstOnSale != nil && slot > *d.firstOnSale && d.RanSinceOpening(slot)
}

// announcement gathers the votes that let this relay serve a marked bid.
type announcement struct {
	votes host.Votes
	// unbeaten has the instant before which each voter had voted for no better bid.
	unbeaten  map[roster.RelayID]time.Duration
	won       bool
	rounds    int
	nextRound time.Duration
}

// Mark returns a bid that enters here, with Raises set if this relay knows its block at another value.
func (d *Deliverer) Mark(bid *auction.Bid) *auction.Bid {
	if bid == nil || d.hasEnvelope(bid.Key.Slot) {
		return bid
	}
	differs := func(r *window.Record) bool { return bid.Rank.Value != r.Bid.Rank.Value }
	return bid.Marked(bid.Raises || slices.ContainsFunc(d.window.RecordsOf(bid.Key.Slot, bid.Rank.BlockHash), differs))
}

// Vouched keeps how each entry relay has sent a bid. One that entered at two may have the mark from only one.
func (d *Deliverer) Vouched(bid *auction.Bid) {
	if !d.hasEnvelope(bid.Key.Slot) {
		d.mergeOffer(message.Offer{Ref: bid.Ref(), Marked: bid.Raises, Unmarked: !bid.Raises, Sequence: cmp.Or(bid.Sequence, firm)})
	}
}

func (d *Deliverer) mergeOffer(news message.Offer) {
	a := d.accountOf(news.Ref)
	if at := slices.IndexFunc(a.offers, func(o message.Offer) bool { return o.Ref == news.Ref }); at >= 0 {
		a.offers[at] = joinOffers(a.offers[at], news)
	} else {
		a.offers = append(a.offers, news)
	}
}

func joinOffers(a, b message.Offer) message.Offer {
	a.Marked, a.Unmarked, a.Sequence = a.Marked || b.Marked, a.Unmarked || b.Unmarked, max(a.Sequence, b.Sequence)
	for _, server := range b.Servers {
		if !slices.Contains(a.Servers, server) {
			a.Servers = append(slices.Clip(a.Servers), server)
		}
	}
	return a
}

// Offers returns what a voter must learn before it votes again. Most blocks have one bid and no mark, and are left out.
func (d *Deliverer) Offers() (offers []message.Offer) {
	for _, s := range d.slots {
		for _, a := range s.accounts {
			if len(a.offers) > 1 || len(a.offers) == 1 && (a.offers[0].Marked || !a.offers[0].Unmarked) {
				offers = append(offers, a.offers...)
			}
		}
	}
	slices.SortFunc(offers, func(a, b message.Offer) int { return a.Ref.ID.Compare(b.Ref.ID) })
	return offers
}

// MergeOffers takes in a peer's or an earlier run's Offers.
func (d *Deliverer) MergeOffers(offers []message.Offer) {
	for _, o := range offers {
		d.mergeOffer(o)
	}
}

// MayServe reports whether a proposer may be given a marked bid's header. If not, it sees to that, and must be asked again.
func (d *Deliverer) MayServe(bid *auction.Bid) bool {
	all := d.slot(bid.Key.Slot).announcements
	if all[bid.ID] == nil {
		all[bid.ID] = &announcement{votes: host.Votes{}, unbeaten: map[roster.RelayID]time.Duration{}, nextRound: d.Now}
	}
	a := all[bid.ID]
	if !a.won && d.Due(a.nextRound) {
		d.Canvass(&message.Serving{Asked: d.Stamp(), Key: bid.Key, Ref: bid.Ref(), Rank: bid.Rank}, a.votes.Unexpired(d.Now), a.rounds > 0)
		a.rounds, a.nextRound = a.rounds+1, d.After(announceRetry)
	}
	return a.won
}

// NotedFresh reports whether the answers to a bid's note show that serving it now keeps P2.
func (d *Deliverer) NotedFresh(bid *auction.Bid) bool {
	a := d.slot(bid.Key.Slot).announcements[bid.ID]
	return a != nil && d.Roster.IsQuorum(func(voter roster.RelayID) bool {
		at, answered := a.unbeaten[voter]
		return answered && d.Now-at < freshness.Limit
	})
}

func (d *Deliverer) beatenFor(key auction.Key, rank *auction.Rank) time.Duration {
	if a := d.window.Find(key); a != nil {
		if step, found := a.Register.FirstToBeat(rank); found {
			return min(d.Now-step.NewAt, freshness.Limit)
		}
	}
	return 0
}

func (d *Deliverer) onServing(from host.Route, m *message.Serving) {
	if !d.node.Vote(m.Ref.Slot) {
		return
	}
	if !d.isSigned(m.Ref) {
		d.mergeOffer(message.Offer{Ref: m.Ref, Servers: []message.Server{{Relay: from.Peer, Boot: m.Asked.Boot}}})
	}
	d.Send(from, &message.Noted{Asked: m.Asked, Ref: m.Ref, BeatenFor: d.beatenFor(m.Key, &m.Rank)})
}

func (d *Deliverer) onNoted(from roster.RelayID, m *message.Noted) {
	if a := d.slot(m.Ref.Slot).announcements[m.Ref.ID]; a != nil && m.Asked.Boot == d.Boot {
		a.votes.Add(from, m.Asked)
		if at, answered := a.unbeaten[from]; !answered || m.Asked.At-m.BeatenFor > at {
			a.unbeaten[from] = m.Asked.At - m.BeatenFor
		}
		if a.won = a.won || d.Roster.IsQuorum(a.votes.Unexpired(d.Now)); a.won {
			d.WakeAt(d.Now) // a proposer may be waiting
		}
	}
}

// offer returns all that the replies say of a bid.
func (s *search) offer(bid *auction.Bid) (all message.Offer) {
	for _, reply := range s.replies {
		for _, o := range reply.Offers {
			if o.Ref.ID == bid.ID {
				all = joinOffers(all, o)
			}
		}
	}
	return all
}

// wasGiven reports whether a relay has served a bid, or has announced that it will and cannot say.
func (s *search) wasGiven(bid *auction.Bid) bool {
	absent := func(run message.Server) bool {
		reply := s.replies[run.Relay]
		return reply == nil || !reply.Remembers && (reply.Boot != run.Boot || !reply.InWindow)
	}
	served := s.anyReply(func(reply *message.Located) bool { return slices.Contains(reply.Served, bid.ID) })
	return served || slices.ContainsFunc(s.offer(bid).Servers, absent)
}

// mayHaveOffered is false only if every relay says that it did not serve a bid, or if the bid needed a note and a quorum has none.
func (d *Deliverer) mayHaveOffered(s *search, bid *auction.Bid) bool {
	o := s.offer(bid)
	accounted := d.everyRelay(s.remembers) || o.Marked && !o.Unmarked && d.Roster.IsQuorum(s.keepsNotes)
	return s.wasGiven(bid) || !accounted
}

// wasReplaced reports whether a later bid of the same builder was given out.
func (s *search) wasReplaced(bid *auction.Bid) bool {
	sequence := s.offer(bid).Sequence
	return sequence != 0 && slices.ContainsFunc(s.bids, func(later *auction.Bid) bool {
		next := s.offer(later).Sequence
		return later.Rank.Builder == bid.Rank.Builder && next != firm && next > sequence && s.wasGiven(later)
	})
}
