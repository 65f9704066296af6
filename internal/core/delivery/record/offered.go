package record

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/offers"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// offerOf returns all that the replies say of a bid.
func offerOf(s *locate.Search, bid *auction.Bid) (all message.Offer) {
	for _, reply := range s.Replies {
		for _, o := range reply.Offers {
			if o.Ref.ID == bid.ID {
				all = offers.JoinOffers(all, o)
			}
		}
	}
	return all
}

// wasGiven reports whether a relay has served a bid, or has announced that it will and cannot say.
func wasGiven(s *locate.Search, bid *auction.Bid) bool {
	absent := func(run message.Server) bool {
		reply := s.Replies[run.Relay]
		return reply == nil || !reply.Remembers && (reply.Boot != run.Boot || !reply.InWindow)
	}
	served := s.AnyReply(func(reply *message.Located) bool { return slices.Contains(reply.Served, bid.ID) })
	return served || slices.ContainsFunc(offerOf(s, bid).Servers, absent)
}

// mayHaveOffered is false only if every relay says that it did not serve a bid, or if the bid needed a note and a quorum has none.
func (d *Recorder) mayHaveOffered(s *locate.Search, bid *auction.Bid) bool {
	o := offerOf(s, bid)
	accounted := d.everyRelay(s.Remembers) || o.Marked && !o.Unmarked && d.Roster.IsQuorum(s.KeepsNotes)
	return wasGiven(s, bid) || !accounted
}

// wasReplaced reports whether a later bid of the same builder was given out.
func wasReplaced(s *locate.Search, bid *auction.Bid) bool {
	sequence := offerOf(s, bid).Sequence
	return sequence != 0 && slices.ContainsFunc(s.Bids, func(later *auction.Bid) bool {
		next := offerOf(s, later).Sequence
		return later.Rank.Builder == bid.Rank.Builder && next != offers.Firm && next > sequence && wasGiven(s, later)
	})
}
