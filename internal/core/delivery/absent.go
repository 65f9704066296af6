package delivery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay that has died or restarted cannot say what it served, but the others can show that it was gone too soon.
// It serves a bid only after a quorum has copies, and only while it is fresh. If the runs that have replied are a quorum,
// the rest can be fresh only for a short while after one of these has answered a pull of theirs.

// recalledSlots is for how many slots beyond the window a relay can give a block's history.
const recalledSlots = 2

type blockName struct {
	slot auction.Slot
	hash auction.Hash
}

// recall has those of a block's bids whose headers this relay gave out, those that it was asked to hold, and how each was offered.
type recall struct {
	served []auction.Hash
	copied []copied
	offers []message.Offer
	// withdrawn were staged from here in vain.
	withdrawn []auction.Hash
	// accepted is the one that its beacon nodes broadcast.
	accepted auction.Hash
}

// run is one start of a relay. The zero value stands for any.
type run struct {
	relay roster.RelayID
	boot  uint64
}

// copied is when a bid's payload came to be stored here.
type copied struct {
	id auction.Hash
	at time.Duration
}

// Answered notes that a peer's pull has been answered.
func (d *Deliverer) Answered(peer roster.RelayID, asked message.Stamp) {
	if peer != d.Self.ID {
		d.answered[run{peer, asked.Boot}] = d.Now
	}
}

// Copied notes that this relay has been asked to hold a bid.
func (d *Deliverer) Copied(bid *auction.Bid) {
	name := blockName{bid.Key.Slot, bid.Rank.BlockHash}
	if r := d.recalled[name]; !slices.ContainsFunc(r.copied, func(c copied) bool { return c.id == bid.ID }) {
		r.copied = append(r.copied, copied{bid.ID, d.Now})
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

// RanSinceOpening reports whether this run began before a slot's bidding, which starts during the slot before.
func (d *Deliverer) RanSinceOpening(slot auction.Slot) bool {
	return d.Now-d.startedAt >= d.SlotDuration-d.untilStart(slot)
}

// history is nil once the relay has forgotten what it served, since those who give one are taken at their word on that.
func (d *Deliverer) history(block blockName) *message.History {
	if !d.recalls(block.slot) {
		return nil
	}
	h := &message.History{Boot: d.Boot, Uptime: d.Now - d.startedAt, SinceOpening: d.RanSinceOpening(block.slot)}
	byRun := func(a, b run) int { return cmp.Or(cmp.Compare(a.relay, b.relay), cmp.Compare(a.boot, b.boot)) }
	for _, r := range slices.SortedFunc(maps.Keys(d.answered), byRun) {
		h.Answered = append(h.Answered, message.Answered{Relay: r.relay, Boot: r.boot, Age: d.Now - d.answered[r]})
	}
	for _, c := range d.recalled[block].copied {
		h.Copied = append(h.Copied, message.Copied{ID: c.id, Age: d.Now - c.at})
	}
	return h
}

// drift is the most by which two relays' monotonic clocks may differ over a span.
func drift(span time.Duration) time.Duration { return span / 49 }

// latest returns the latest that something can have happened whose age a relay has given.
func (s *search) latest(from roster.RelayID, age time.Duration) time.Duration {
	return s.repliedAt[from] - age + drift(age)
}

// absentMayHaveServed reports whether a run that has not given its history could have served a bid.
func (d *Deliverer) absentMayHaveServed(s *search, bid *auction.Bid) bool {
	firstCopy, lastAnswer := host.Forever, freshness.Never
	for id, reply := range s.replies {
		if reply.History == nil {
			continue
		}
		for _, c := range reply.History.Copied {
			if c.ID == bid.ID {
				firstCopy = min(firstCopy, s.question.Asked.At-c.Age-drift(c.Age))
			}
		}
		for _, a := range reply.History.Answered {
			if own := s.replies[a.Relay]; own == nil || own.History == nil || own.History.Boot != a.Boot {
				lastAnswer = max(lastAnswer, s.latest(id, a.Age))
			}
		}
	}
	staleBy := firstCopy - freshness.Limit - drift(freshness.Limit)
	witnessed := func(id roster.RelayID) bool {
		reply := s.replies[id]
		return reply != nil && reply.History != nil && reply.History.SinceOpening && s.latest(id, reply.History.Uptime) < staleBy
	}
	return firstCopy == host.Forever || lastAnswer >= staleBy || !d.Roster.IsQuorum(witnessed)
}
