package membership

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// The methods in this file are those of node.Node, and mean the same.

var (
	notYet     = auction.Refuse(auction.Unavailable, "this relay does not know yet which roster serves this slot")
	notAMember = auction.Refuse(auction.Unavailable, "this relay is not in the roster that serves this slot")
)

// toAll gives an event to every node.
func (l *Line) toAll(now node.Time, event func(*node.Node) []host.Effect) []host.Effect {
	l.begin(now)
	l.each(event)
	return l.finish()
}

func (l *Line) each(event func(*node.Node) []host.Effect) {
	for _, t := range l.terms {
		if t.node != nil {
			l.take(t, event(t.node))
		}
	}
}

// to gives an event to one roster's node, if that is running.
func (l *Line) to(now node.Time, t *term, event func(*node.Node) []host.Effect) []host.Effect {
	l.begin(now)
	if t != nil && t.node != nil {
		l.take(t, event(t.node))
	}
	return l.finish()
}

// ask gives a client's request to a roster's node, or refuses it. A candidate gets
// none, as it may be dropped at any moment.
func (l *Line) ask(now node.Time, t *term, request host.RequestID, event func(*node.Node) []host.Effect) []host.Effect {
	refusal := notAMember
	if !t.decided() {
		refusal = notYet
	} else if t.node != nil {
		return l.to(now, t, event)
	}
	return []host.Effect{host.Answer{Request: request, Refusal: refusal}}
}

// serving returns the roster to ask about a slot. The oldest in hand is asked about
// the slots before it: it holds their bids, and refuses to auction them.
func (l *Line) serving(slot auction.Slot) *term { return cmp.Or(l.ownerOf(slot), l.terms[0]) }

func (l *Line) NextWake() time.Duration {
	wake := l.nextInquiry
	for _, t := range l.terms {
		if t.node != nil {
			wake = min(wake, t.node.NextWake())
		}
	}
	return wake
}

func (l *Line) Tick(now node.Time) []host.Effect {
	l.begin(now)
	l.each(func(n *node.Node) []host.Effect { return n.Tick(now) })
	if now.Mono >= l.nextInquiry {
		l.tend()
	}
	return l.finish()
}

func (l *Line) Receive(now node.Time, from roster.RelayID, m message.Message) []host.Effect {
	if under, ok := m.(*message.Under); ok {
		t := l.find(under.Roster)
		if t == nil {
			l.informants = append(l.informants[:0], from)
		}
		return l.to(now, t, func(n *node.Node) []host.Effect { return n.Receive(now, from, under.Inner) })
	}
	l.begin(now)
	switch m := m.(type) {
	case *message.WhichRoster:
		l.onWhichRoster(from, m)
	case *message.InForce:
		l.onInForce(m)
	}
	return l.finish()
}

func (l *Line) Arrived(now node.Time, from roster.RelayID, m message.Message, cargo node.Cargo) []host.Effect {
	under, ok := m.(*message.Under)
	if !ok {
		return nil
	}
	return l.to(now, l.find(under.Roster), func(n *node.Node) []host.Effect { return n.Arrived(now, from, under.Inner, cargo) })
}

func (l *Line) Observe(now node.Time, view auction.FeedView) []host.Effect {
	l.view = &view
	return l.toAll(now, func(n *node.Node) []host.Effect { return n.Observe(now, view) })
}

func (l *Line) SetWritable(writable bool) {
	l.writable = writable
	l.each(func(n *node.Node) []host.Effect { n.SetWritable(writable); return nil })
}

func (l *Line) Damaged() {
	l.each(func(n *node.Node) []host.Effect { n.Damaged(); return nil })
}

func (l *Line) Kept(now node.Time, id auction.Hash, synced bool) []host.Effect {
	return l.toAll(now, func(n *node.Node) []host.Effect { return n.Kept(now, id, synced) })
}

func (l *Line) SlotSaved(now node.Time, slot auction.Slot, synced bool) []host.Effect {
	if synced {
		l.config.Node.DiskSlot = max(l.config.Node.DiskSlot, slot)
	}
	return l.toAll(now, func(n *node.Node) []host.Effect { return n.SlotSaved(now, slot, synced) })
}

func (l *Line) LookedUp(now node.Time, lookup node.Lookup, onDisk []*auction.Bid) []host.Effect {
	return l.to(now, l.find(lookup.Roster), func(n *node.Node) []host.Effect { return n.LookedUp(now, lookup, onDisk) })
}

func (l *Line) Published(now node.Time, publish node.Publish, verdict auction.Verdict, detail string) []host.Effect {
	return l.to(now, l.find(publish.Roster), func(n *node.Node) []host.Effect { return n.Published(now, publish, verdict, detail) })
}

func (l *Line) Offer(now node.Time, offer admission.Offer) []host.Effect {
	return l.ask(now, l.serving(offer.Key.Slot), offer.Request, func(n *node.Node) []host.Effect { return n.Offer(now, offer) })
}

func (l *Line) Validated(now node.Time, request host.RequestID, upload admission.Upload, refusal *auction.Refusal) []host.Effect {
	t := l.uploads[request]
	delete(l.uploads, request)
	return l.to(now, t, func(n *node.Node) []host.Effect { return n.Validated(now, request, upload, refusal) })
}

func (l *Line) Header(now node.Time, request host.RequestID, key auction.Key, moment *time.Duration) []host.Effect {
	return l.ask(now, l.serving(key.Slot), request, func(n *node.Node) []host.Effect { return n.Header(now, request, key, moment) })
}

func (l *Line) Deliver(now node.Time, request host.RequestID, block node.SignedBlock, reveal bool, transit time.Duration) []host.Effect {
	return l.ask(now, l.serving(block.Slot), request, func(n *node.Node) []host.Effect { return n.Deliver(now, request, block, reveal, transit) })
}

func (l *Line) ReadBack(now node.Time, request host.RequestID, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey) []host.Effect {
	return l.ask(now, l.serving(max(slot, l.oldest)), request, func(n *node.Node) []host.Effect {
		return n.ReadBack(now, request, slot, blockHash, builder)
	})
}

func (l *Line) Holders(now node.Time, slot auction.Slot) [][]roster.RelayID {
	if t := l.serving(slot); t.node != nil {
		return t.node.Holders(now)
	}
	return nil
}

func (l *Line) Ready(now node.Time) *auction.Refusal {
	slot := l.newest()
	switch t := l.serving(slot); {
	case t.node == nil:
		return notAMember
	case slot < t.From || slot >= t.pact.Fence():
		return notYet
	default:
		return t.node.Ready(now)
	}
}

// Status describes the node that serves the newest auction, with the counts and tasks of them all.
func (l *Line) Status(now node.Time) (status node.Status) {
	serving := l.serving(l.newest())
	counts, tasks := l.retired, 0
	for _, t := range l.terms {
		if t.node == nil {
			continue
		}
		own := t.node.Status(now)
		counts, tasks = counts.Plus(own.Counts), tasks+own.Tasks
		if t == serving {
			status = own
			status.Roster = t.Fingerprint
		}
	}
	status.Refusal, status.Counts, status.Tasks = l.Ready(now), counts, tasks
	return status
}

// newest returns the slot of the newest auction that any node has heard of.
func (l *Line) newest() (slot auction.Slot) {
	for _, t := range l.terms {
		if t.node != nil {
			slot = max(slot, t.node.Newest())
		}
	}
	return slot
}
