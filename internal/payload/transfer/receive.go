package transfer

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	messageOverhead = 256
	maxSenders      = 64 // shipments that may wait for one payload
	maxIncomplete   = 256
)

// assembly is the state of a payload that is being received.
type assembly struct {
	hints    []hint
	base     auction.Ref // the one that the hints refer to
	senders  []sender
	verified bool
	// advanced is set when a piece turns up in the cache, and cleared when a wait begins.
	advanced bool
	asks     int
	timer    *time.Timer
}

// sender is a shipment that has yet to be announced.
type sender struct {
	id      roster.RelayID
	near    bool
	note    []byte
	urgency transport.Urgency
}

// arrival is a call of Arrived, to be made once the lock is released.
type arrival struct {
	sender
	bid      *auction.Bid
	newBytes int
}

func (c *Courier) handle(from roster.RelayID, msg []byte) {
	m, data, err := decode(msg)
	switch weight := len(msg) + messageOverhead; {
	case err != nil:
		c.dropped.Add(1)
	case m.Want != nil:
		c.answer(from, m.Want)
	case m.Shipment != nil:
		c.enqueue(c.receiving, weight, func() { c.receiveShipment(from, m.Shipment, data) })
	case m.Supply != nil:
		c.enqueue(c.receiving, weight, func() { c.receiveSupply(m.Supply, data) })
	case m.Bundle != nil:
		c.enqueue(c.receiving, weight, func() { c.receiveBundle(from, m.Bundle, data) })
	}
}

func (c *Courier) receiveShipment(from roster.RelayID, s *shipment, data []byte) {
	items, err := parseManifest(s.Manifest, data)
	if err != nil || !c.accept(sender{from, c.isNear(from), s.Note, s.Urgency}, s, items) {
		c.dropped.Add(1)
		return
	}
	c.settle(s.Bid.Key.Slot)
}

// accept merges a shipment into its bid's entry, which other shipments may have begun.
func (c *Courier) accept(from sender, s *shipment, items []item) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, isNew := c.cache.open(s.Bid, len(items))
	if e == nil {
		return false
	}
	if e.assembly == nil {
		c.cache.beginAssembly(e)
		e.assembly.verified = !isNew
	}
	a := e.assembly
	if len(a.senders) == maxSenders {
		return false
	}
	a.senders = append(a.senders, from)
	if !a.verified {
		c.merge(e, s.Base, items)
	}
	if len(e.slot.incomplete) > maxIncomplete && e.slot.incomplete[0] != e {
		c.giveUp(e.slot.incomplete[0])
	}
	c.cache.trim(e)
	return true
}

func (c *Courier) merge(e *entry, base *auction.Ref, items []item) {
	a := e.assembly
	// A repeat, which is its own base, says nothing that an earlier shipment did not.
	usable := base != nil && (len(a.senders) == 1 || *base != e.bid.Ref())
	if usable {
		a.base = *base
	}
	for i, item := range items {
		switch {
		case e.pieces[i] != nil:
		case item.source == carried:
			c.cache.set(e, i, item.piece())
		case item.source == named, usable && a.hints[i].source != named:
			a.hints[i] = item.hint
		}
	}
}

func (c *Courier) receiveSupply(s *supply, data []byte) {
	items, err := parseManifest(s.Manifest, data)
	if err != nil {
		c.dropped.Add(1)
		return
	}
	c.mu.Lock()
	if e := c.cache.find(s.Ref); e != nil && !e.isWhole() {
		wanted := slices.Collect(s.Positions.below(len(e.pieces)))
		for i, item := range items[:min(len(items), len(wanted))] {
			c.cache.set(e, wanted[i], item.piece())
		}
		c.cache.trim(e)
	}
	c.mu.Unlock()
	c.settle(s.Ref.Slot)
}

// settle announces every payload of a slot that can now be completed.
func (c *Courier) settle(slot auction.Slot) {
	for _, a := range c.collect(slot) {
		c.arrivals.Add(1)
		c.arrived(a.id, a.bid, a.note, a.newBytes)
	}
}

func (c *Courier) collect(slot auction.Slot) (arrivals []arrival) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.cache.slots[slot]
	if s == nil {
		return nil
	}
	// One payload can be the base of another that came before it.
	for progress := true; progress; {
		progress = false
		for _, e := range slices.Clone(s.incomplete) {
			if c.fill(e) {
				arrivals, progress = append(arrivals, c.finish(e)...), true
			}
		}
	}
	for _, e := range s.incomplete {
		if e.assembly.timer == nil {
			c.chaseAfter(e, e.assembly.grace())
		}
	}
	return arrivals
}

// fill takes what it can from the cache, and reports whether no piece is missing.
func (c *Courier) fill(e *entry) bool {
	base, full := e.slot.entries[e.assembly.base], true
	for i, hint := range e.assembly.hints {
		if e.pieces[i] != nil {
			continue
		}
		var found *piece
		if hint.source == named {
			found = e.slot.pieces[hint.name]
		} else if hint.source == fromBase && base != nil && int(hint.inBase) < len(base.pieces) {
			found = base.pieces[hint.inBase]
		}
		if found == nil {
			full = false
			continue
		}
		c.cache.set(e, i, found.Piece)
		e.assembly.advanced = true
	}
	return full
}

func (c *Courier) finish(e *entry) (arrivals []arrival) {
	a := e.assembly
	if !a.verified && e.payload().Root() != e.bid.Root {
		c.giveUp(e)
		return nil
	}
	c.cache.endAssembly(e)
	c.cache.touch(e)
	for _, from := range a.senders {
		e.heldBy(e.slot.peer(from.id))
		arrivals = append(arrivals, arrival{from, e.bid, e.countNew()})
	}
	return arrivals
}

func (c *Courier) giveUp(e *entry) {
	c.cache.remove(e)
	c.dropped.Add(1)
}
