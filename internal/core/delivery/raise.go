package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Before Gloas a signed block does not say at which of its values it was taken, and a relay that has died cannot say which it served.
// So a bid that raises a known block's value is marked where it enters, and no relay gives out its header until a quorum has noted
// that it will. Any quorum that remembers the slot then knows of every relay that may have served it. Other bids wait for nothing.

const announceRetry = 100 * time.Millisecond

// raise is what a relay knows of a marked bid.
type raise struct {
	id auction.Hash
	// vouched is set once an entry relay has called it valid with the mark.
	vouched bool
	// servers have said that they will serve it, before the slot was claimed here.
	servers []roster.RelayID
	// notedBy are the voters that know that this relay will.
	notedBy   []roster.RelayID
	rounds    int
	nextRound time.Duration
}

func (d *Deliverer) raiseOf(ref auction.Ref) *raise {
	name := blockName{ref.Slot, ref.BlockHash}
	r := d.recalled[name]
	at := slices.IndexFunc(r.raises, func(x *raise) bool { return x.id == ref.ID })
	if at < 0 {
		at, r.raises = len(r.raises), append(r.raises, &raise{id: ref.ID, nextRound: d.Now})
		d.recalled[name] = r
	}
	return r.raises[at]
}

// Mark returns a bid that enters here, with Raises set if it does.
func (d *Deliverer) Mark(bid *auction.Bid) *auction.Bid {
	if bid == nil || d.hasEnvelope(bid.Key.Slot) {
		return bid
	}
	if !slices.ContainsFunc(d.window.RecordsOf(bid.Key.Slot, bid.Rank.BlockHash), func(r *window.Record) bool { return bid.Rank.Beats(&r.Bid.Rank) && bid.Rank.Value != r.Bid.Rank.Value }) {
		return bid
	}
	return bid.Marked(true)
}

// Vouched keeps which way each entry relay has marked a bid. One that entered at two may have the mark from only one.
func (d *Deliverer) Vouched(bid *auction.Bid) {
	name := blockName{bid.Key.Slot, bid.Rank.BlockHash}
	if r := d.recalled[name]; bid.Raises {
		d.raiseOf(bid.Ref()).vouched = true
	} else if !d.hasEnvelope(name.slot) && !slices.Contains(r.unmarked, bid.ID) {
		r.unmarked = append(r.unmarked, bid.ID)
		d.recalled[name] = r
	}
}

// MayServe reports whether a proposer may be given a bid's header. If not, it sees to that, and must be asked again.
func (d *Deliverer) MayServe(bid *auction.Bid) bool {
	if bid == nil || !bid.Raises {
		return true
	}
	x := d.raiseOf(bid.Ref())
	noted := func(id roster.RelayID) bool { return slices.Contains(x.notedBy, id) }
	if d.Roster.IsQuorum(noted) {
		return true
	}
	if d.Due(x.nextRound) {
		d.Canvass(&message.Serving{Key: bid.Key, Ref: bid.Ref()}, noted, x.rounds > 0)
		x.rounds, x.nextRound = x.rounds+1, d.After(announceRetry)
	}
	return false
}

func (d *Deliverer) onServing(from host.Route, m *message.Serving) {
	if x := d.raiseOf(m.Ref); !d.Claimed(m.Key) && !slices.Contains(x.servers, from.Peer) {
		x.servers = append(x.servers, from.Peer)
	}
	d.Send(from, &message.Noted{Ref: m.Ref})
}

func (d *Deliverer) onNoted(from roster.RelayID, m *message.Noted) {
	if x := d.raiseOf(m.Ref); !slices.Contains(x.notedBy, from) {
		x.notedBy = append(x.notedBy, from)
		d.WakeAt(d.Now) // a proposer may be waiting
	}
}

// raisesOf returns what this relay can testify of a block's marked bids.
func (d *Deliverer) raisesOf(block blockName) (raises []message.Raise) {
	for _, x := range d.recalled[block].raises {
		raises = append(raises, message.Raise{ID: x.id, Vouched: x.vouched, Servers: slices.Clip(x.servers)})
	}
	return raises
}

// rulesOut reports whether the replies show that none of the silent or restarted relays served a bid.
func (d *Deliverer) rulesOut(s *search, bid *auction.Bid) bool {
	anyRaise := func(passes func(message.Raise) bool) bool {
		return s.anyReply(func(reply *message.Located) bool {
			return slices.ContainsFunc(reply.Raises, func(x message.Raise) bool { return x.ID == bid.ID && passes(x) })
		})
	}
	absent := func(id roster.RelayID) bool { return !s.remembers(id) }
	marked := anyRaise(func(x message.Raise) bool { return x.Vouched }) &&
		!s.anyReply(func(reply *message.Located) bool { return slices.Contains(reply.Unmarked, bid.ID) })
	announced := anyRaise(func(x message.Raise) bool { return slices.ContainsFunc(x.Servers, absent) })
	return marked && !announced && d.Roster.IsQuorum(s.remembers)
}
