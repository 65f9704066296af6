package delivery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay that has died or restarted cannot say what it served, but the others can show that it was gone too soon.
// It serves a bid only on a quorum's echoes, which travel only in replies to pulls, from relays that have merged the bid.
// So if the runs that have replied are a quorum, one of them must have merged it and then answered one of the rest.

// recalledSlots is for how many slots beyond the window a relay can give a block's history.
const recalledSlots = 2

type blockName struct {
	slot auction.Slot
	hash auction.Hash
}

// recall has those of a block's bids whose headers this relay gave out, and those that raised its register.
type recall struct {
	served []auction.Hash
	merged []merged
}

// run is one start of a relay. The zero value stands for any.
type run struct {
	relay roster.RelayID
	boot  uint64
}

// merged is when a bid first raised a register here.
type merged struct {
	id auction.Hash
	at time.Duration
}

// Answered notes that a peer's pull has been answered.
func (d *Deliverer) Answered(peer roster.RelayID, asked message.Stamp) {
	if peer != d.Self.ID {
		d.answered[run{peer, asked.Boot}] = d.Now
	}
}

// Merged notes that a bid has raised a register.
func (d *Deliverer) Merged(bid *auction.Bid) {
	name := blockName{bid.Key.Slot, bid.Rank.BlockHash}
	if r := d.recalled[name]; !slices.ContainsFunc(r.merged, func(m merged) bool { return m.id == bid.ID }) {
		r.merged = append(r.merged, merged{bid.ID, d.Now})
		d.recalled[name] = r
	}
}

func (d *Deliverer) recalls(slot auction.Slot) bool { return slot+recalledSlots >= d.window.Oldest() }

// forgetHistory also stops telling apart the runs that were last answered long ago.
func (d *Deliverer) forgetHistory() {
	maps.DeleteFunc(d.recalled, func(name blockName, _ recall) bool { return !d.recalls(name.slot) })
	for r, at := range d.answered {
		if r != (run{}) && d.Now-at > 3*recalledSlots*d.SlotDuration {
			delete(d.answered, r)
			if latest, found := d.answered[run{}]; !found || at > latest {
				d.answered[run{}] = at
			}
		}
	}
}

// ranSinceOpening reports whether this run began before a slot's bidding, which starts during the slot before.
func (d *Deliverer) ranSinceOpening(slot auction.Slot) bool {
	return d.Now-d.startedAt >= d.SlotDuration-d.untilStart(slot)
}

// history is nil once the relay has forgotten what it served, since those who give one are taken at their word on that.
func (d *Deliverer) history(block blockName) *message.History {
	if !d.recalls(block.slot) {
		return nil
	}
	h := &message.History{Boot: d.Boot, SinceOpening: d.ranSinceOpening(block.slot)}
	byRun := func(a, b run) int { return cmp.Or(cmp.Compare(a.relay, b.relay), cmp.Compare(a.boot, b.boot)) }
	for _, r := range slices.SortedFunc(maps.Keys(d.answered), byRun) {
		h.Answered = append(h.Answered, message.Answered{Relay: r.relay, Boot: r.boot, Age: d.Now - d.answered[r]})
	}
	for _, m := range d.recalled[block].merged {
		h.Merged = append(h.Merged, message.Aged{ID: m.id, Age: d.Now - m.at})
	}
	return h
}

// absentMayHaveServed reports whether a run that has not given its history could have served a bid.
func (d *Deliverer) absentMayHaveServed(s *search, bid *auction.Bid) bool {
	absent := func(a message.Answered) bool {
		own := s.replies[a.Relay]
		return own == nil || own.History == nil || own.History.Boot != a.Boot
	}
	toldAbsent := func(reply *message.Located) bool {
		h := reply.History
		return h != nil && slices.ContainsFunc(h.Merged, func(m message.Aged) bool {
			return m.ID == bid.ID && slices.ContainsFunc(h.Answered, func(a message.Answered) bool { return a.Age <= m.Age && absent(a) })
		})
	}
	witnessed := func(id roster.RelayID) bool {
		reply := s.replies[id]
		return reply != nil && reply.History != nil && reply.History.SinceOpening
	}
	return s.anyReply(toldAbsent) || !d.Roster.IsQuorum(witnessed)
}
