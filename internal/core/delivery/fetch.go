package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// fetchSlack is how much longer than its round trip a holder may take before the next is asked as well.
const fetchSlack = 70 * time.Millisecond

// fetch brings a payload into this relay's memory.
type fetch struct {
	holders hedge.Policy[replica]
	// bid is set once its payload has come.
	bid *auction.Bid
}

// fetchPayload asks the next holder of a wanted bid, if that is due. Only the first try rests
// on gossip, which may name holders that were cut off too lately for anyone to have noticed.
func (d *Deliverer) fetchPayload(f *fetch, s *search, wants func(*auction.Bid) bool) (holder host.Route, asked bool) {
	hints := s.hints
	if f.holders.Tries() > 0 {
		hints = nil
	}
	for _, r := range slices.Concat(s.copies, hints) {
		if wants(r.bid) {
			f.holders.Add(r)
		}
	}
	next, due := f.holders.Next(d.Now, d.patience)
	if due {
		d.Send(next.holder, &message.Fetch{Ref: next.bid.Ref()})
	}
	for _, r := range hints {
		if r != next {
			f.holders.Drop(r)
		}
	}
	if at, waiting := f.holders.LateAt(); waiting {
		d.WakeAt(at)
	}
	return next.holder, due
}

func (d *Deliverer) patience(r replica) time.Duration {
	if r.holder.Peer == d.Self.ID {
		return fetchSlack - 1 // before its neighbours
	}
	return d.RoundTripTo(r.holder.Peer) + fetchSlack
}

func (d *Deliverer) onFetched(bid *auction.Bid) {
	for _, b := range d.blocks {
		if b.fetch.bid == nil && b.unlocks(bid) {
			b.fetch.bid = b.search.add(bid)
		}
	}
	for _, r := range d.readBacks {
		if r.isChosen(bid) {
			r.fetch.bid = bid
		}
	}
}
