// Package offers writes down which headers a relay gives out, so that package record can tell which bid was signed.
//
// Invariant: no relay gives out a marked bid's header until a quorum has noted that it will.
//
// What a relay offers is written down in two ways: it remembers each header that it gives out, and for some bids it tells a quorum first.
//
// Before Gloas a signed block does not say at which of its values it was taken, and a relay that has died cannot say which it served.
// So a bid whose block shows or is known to have another value is marked where it enters, and no relay gives out its header until
// a quorum has noted that it will. A note is a vote, and outlasts restarts as other votes do. So any quorum that may vote in the slot
// knows of every relay that may have served the bid. Other bids wait for nothing.
//
// A better bid may land during the round trip, and its deadline assumes that it was acknowledged as early as this relay cannot rule out.
// So each voter also says since when it has had one. No bid is acknowledged before some member of every quorum has it.
package offers

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Notes are what one relay knows of its own offers and, as a voter, of others'.
type Notes struct {
	*env.Env
	claims    *claims.Book
	slots     env.Slots[*slotOffers]
	startedAt time.Duration
	// firstOnSale is the slot that was on sale when this run first heard from a beacon node.
	firstOnSale *auction.Slot
}

// New returns empty Notes.
func New(e *env.Env, book *claims.Book) *Notes {
	return &Notes{Env: e, claims: book, startedAt: e.Now, slots: env.NewSlots(e.Window, func() *slotOffers {
		return &slotOffers{announcements: map[auction.Hash]*announcement{}, accounts: map[auction.Hash]*account{}}
	})}
}

// Forget drops the slots that have left the window.
func (d *Notes) Forget() { d.slots.Forget() }

// HeardChain takes a beacon node's word on which slot is on sale. Only the first counts.
func (d *Notes) HeardChain(onSale auction.Slot) { d.firstOnSale = cmp.Or(d.firstOnSale, &onSale) }

// Offered is news that this relay has given out a bid's header, at a network time before its block was signed.
type Offered struct {
	Bid      *auction.Bid
	At       time.Duration
	Gossiped bool
}

const (
	announceRetry = 100 * time.Millisecond
	// Firm is the sequence of an offer that nothing replaces.
	Firm = math.MaxUint64
)

type slotOffers struct {
	// announcements are for the marked bids that this relay is to serve, by ID.
	announcements map[auction.Hash]*announcement
	// accounts are by block hash.
	accounts map[auction.Hash]*account
}

// account is what a relay has written down of one block's bids.
type account struct {
	// served are those whose headers it gave out, and accepted is the one that its beacon nodes broadcast.
	served   []auction.Hash
	accepted auction.Hash
	offers   []message.Offer
}

// accountOf returns the account of a bid's block, for changing.
func (d *Notes) accountOf(bid auction.Ref) *account {
	all := d.slots.Edit(bid.Slot).accounts
	if all[bid.BlockHash] == nil {
		all[bid.BlockHash] = &account{}
	}
	return all[bid.BlockHash]
}

// Served notes that a bid's header has been given out.
func (d *Notes) Served(bid *auction.Bid, gossiped bool) {
	if a := d.accountOf(bid.Ref()); !d.isSigned(bid.Ref()) {
		if !slices.Contains(a.served, bid.ID) {
			a.served = append(a.served, bid.ID)
		}
		d.Emit(Offered{Bid: bid, At: d.NetworkTime, Gossiped: gossiped})
	}
}

// isSigned reports whether a bid's block has been claimed, so that a header of it comes too late to be the one signed.
func (d *Notes) isSigned(bid auction.Ref) bool {
	for _, c := range d.claims.ClaimsIn(bid.Slot) {
		if slices.ContainsFunc(c.Sales, func(s *claims.Sale) bool { return s.BlockHash == bid.BlockHash }) {
			return true
		}
	}
	return false
}

// RanSinceOpening reports whether this run began before a slot's bidding, which starts during the slot before.
func (d *Notes) RanSinceOpening(slot auction.Slot) bool {
	return d.Now-d.startedAt >= d.Cadence().LengthOf(max(slot, 1)-1)-d.UntilStart(slot)
}

// remembers reports whether this run has all that the relay did in a slot. It goes by the beacon nodes too, since network time may have been put back.
func (d *Notes) remembers(slot auction.Slot) bool {
	return slot >= d.Window.Oldest() && d.firstOnSale != nil && slot > *d.firstOnSale && d.RanSinceOpening(slot)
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
func (d *Notes) Mark(bid *auction.Bid) *auction.Bid {
	if bid == nil || d.HasEnvelope(bid.Key.Slot) {
		return bid
	}
	differs := func(r *window.Record) bool { return bid.Rank.Value != r.Bid.Rank.Value }
	return bid.Marked(bid.Raises || slices.ContainsFunc(d.Window.RecordsOf(bid.Key.Slot, bid.Rank.BlockHash), differs))
}

// Vouched keeps how each entry relay has sent a bid. One that entered at two may have the mark from only one.
func (d *Notes) Vouched(bid *auction.Bid) {
	if !d.HasEnvelope(bid.Key.Slot) {
		d.mergeOffer(message.Offer{Ref: bid.Ref(), Marked: bid.Raises, Unmarked: !bid.Raises, Sequence: cmp.Or(bid.Sequence, Firm)})
	}
}

func (d *Notes) mergeOffer(news message.Offer) {
	a := d.accountOf(news.Ref)
	if at := slices.IndexFunc(a.offers, func(o message.Offer) bool { return o.Ref == news.Ref }); at >= 0 {
		a.offers[at] = JoinOffers(a.offers[at], news)
	} else {
		a.offers = append(a.offers, news)
	}
}

// JoinOffers merges two accounts of one bid.
func JoinOffers(a, b message.Offer) message.Offer {
	a.Marked, a.Unmarked, a.Sequence = a.Marked || b.Marked, a.Unmarked || b.Unmarked, max(a.Sequence, b.Sequence)
	for _, server := range b.Servers {
		if !slices.Contains(a.Servers, server) {
			a.Servers = append(slices.Clip(a.Servers), server)
		}
	}
	return a
}

// Offers returns what a voter must learn before it votes again. Most blocks have one bid and no mark, and are left out.
func (d *Notes) Offers() (offers []message.Offer) {
	for _, s := range d.slots.Known {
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
func (d *Notes) MergeOffers(offers []message.Offer) {
	for _, o := range offers {
		d.mergeOffer(o)
	}
}

// MayServe reports whether a proposer may be given a marked bid's header. If not, it sees to that, and must be asked again.
func (d *Notes) MayServe(bid *auction.Bid) bool {
	all := d.slots.Edit(bid.Key.Slot).announcements
	if all[bid.ID] == nil {
		all[bid.ID] = &announcement{votes: host.Votes{}, unbeaten: map[roster.RelayID]time.Duration{}, nextRound: d.Now}
	}
	a := all[bid.ID]
	if !a.won && d.Due(a.nextRound) {
		d.Canvass(&message.Serving{Asked: d.Stamp(), Key: bid.Key, Ref: bid.Ref(), Rank: bid.Rank}, a.votes.Unexpired(d.Now), a.rounds > 0)
		a.rounds, a.nextRound = a.rounds+1, d.Retry(announceRetry, a.rounds)
	}
	return a.won
}

// NotedFresh reports whether the answers to a bid's note show that serving it now keeps P2.
func (d *Notes) NotedFresh(bid *auction.Bid) bool {
	a := d.slots.Edit(bid.Key.Slot).announcements[bid.ID]
	return a != nil && d.Roster.IsQuorum(func(voter roster.RelayID) bool {
		at, answered := a.unbeaten[voter]
		return answered && d.Now-at < freshness.Limit
	})
}

func (d *Notes) beatenFor(key auction.Key, rank *auction.Rank) time.Duration {
	if a := d.Window.Find(key); a != nil {
		if step, found := a.Register.FirstToBeat(rank); found {
			return min(d.Now-step.NewAt, freshness.Limit)
		}
	}
	return 0
}

func (d *Notes) OnServing(from host.Route, m *message.Serving) {
	if !d.Node.Vote(m.Ref.Slot) {
		return
	}
	if !d.isSigned(m.Ref) {
		d.mergeOffer(message.Offer{Ref: m.Ref, Servers: []message.Server{{Relay: from.Peer, Boot: m.Asked.Boot}}})
	}
	d.Send(from, &message.Noted{Asked: m.Asked, Ref: m.Ref, BeatenFor: d.beatenFor(m.Key, &m.Rank)})
}

func (d *Notes) OnNoted(from roster.RelayID, m *message.Noted) {
	if a := d.slots.Edit(m.Ref.Slot).announcements[m.Ref.ID]; a != nil && m.Asked.Boot == d.Boot {
		a.votes.Add(from, m.Asked)
		if at, answered := a.unbeaten[from]; !answered || m.Asked.At-m.BeatenFor > at {
			a.unbeaten[from] = m.Asked.At - m.BeatenFor
		}
		if a.won = a.won || d.Roster.IsQuorum(a.votes.Unexpired(d.Now)); a.won {
			d.WakeAt(d.Now) // a proposer may be waiting
		}
	}
}

// Tell adds what this relay has written down of a block to its answer to a search.
func (d *Notes) Tell(reply *message.Located) {
	reply.Remembers = d.remembers(reply.Locate.Slot)
	if state := d.slots.Known[reply.Locate.Slot]; state != nil && state.accounts[reply.Locate.BlockHash] != nil {
		a := state.accounts[reply.Locate.BlockHash]
		reply.Served, reply.Accepted, reply.Offers = a.served, a.accepted, slices.Clone(a.offers)
	}
}

// NoteAccepted notes that this relay's beacon nodes have broadcast a bid's payload.
func (d *Notes) NoteAccepted(bid *auction.Bid) { d.accountOf(bid.Ref()).accepted = bid.ID }
