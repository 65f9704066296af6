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
	name := blockName{news.Ref.Slot, news.Ref.BlockHash}
	r := d.recalled[name]
	if at := slices.IndexFunc(r.offers, func(o message.Offer) bool { return o.Ref == news.Ref }); at >= 0 {
		r.offers[at] = joinOffers(r.offers[at], news)
	} else {
		r.offers = append(r.offers, news)
		d.recalled[name] = r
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
	for name, r := range d.recalled {
		if name.slot >= d.window.Oldest() && (len(r.offers) > 1 || len(r.offers) == 1 && (r.offers[0].Marked || !r.offers[0].Unmarked)) {
			offers = append(offers, r.offers...)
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
	if !d.Claimed(m.Key) {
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
		return reply == nil || !reply.Remembers && (reply.History == nil || reply.History.Boot != run.Boot)
	}
	o := s.offer(bid)
	return s.wasServed(bid) || slices.ContainsFunc(o.Servers, absent)
}

func (d *Deliverer) mayHaveServed(s *search, bid *auction.Bid) bool {
	o := s.offer(bid)
	allPresent, allNoted := d.everyRelay(s.remembers), d.Roster.IsQuorum(s.keepsNotes)
	ruledOut := allPresent || allNoted && o.Marked && !o.Unmarked
	return s.wasGiven(bid) || !ruledOut && d.absentMayHaveServed(s, bid)
}

// lastOffered returns the best bid that some relay may have served, and whose replacement none has. It may be nil.
func (d *Deliverer) lastOffered(s *search) *auction.Bid {
	latest := map[auction.PublicKey]uint64{}
	for _, bid := range s.bids {
		if o := s.offer(bid); s.wasGiven(bid) && o.Sequence != firm {
			latest[bid.Rank.Builder] = max(latest[bid.Rank.Builder], o.Sequence)
		}
	}
	return s.best(func(bid *auction.Bid) bool {
		o := s.offer(bid)
		replaced := o.Sequence != 0 && o.Sequence < latest[bid.Rank.Builder]
		return !replaced && d.mayHaveServed(s, bid)
	})
}
