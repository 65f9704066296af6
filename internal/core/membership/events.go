package membership

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var (
	notYet = auction.Refuse(auction.Unavailable, "this relay does not know yet which roster serves this slot")
	// NotAMember is the answer for a slot of a roster without this relay.
	NotAMember = auction.Refuse(auction.Unavailable, "this relay is not in the roster that serves this slot")
)

// Installed is an event: the operator's roster file, which may have changed.
type Installed struct{ File *File }

// Saved is an event: it reports how a Save went.
type Saved struct{ Synced bool }

// Step takes in one of this package's events or one of a node's, and returns what the caller must do about it.
func (l *Epochs) Step(now node.Time, event node.Event) []host.Effect {
	l.now = now
	switch e := event.(type) {
	case Installed:
		l.install(e.File)
	case Approved:
		l.approve(e)
	case Saved:
		l.saved(e.Synced)
	case untraceable:
		l.chain.partial, l.unsaved = false, true
	case Reviewed:
		l.reviewed(e)
	case node.Received:
		l.receive(e)
	case node.Request:
		l.request(e)
	case node.Result:
		l.stepNode(l.find(e.AskedBy()), event)
	default:
		for _, t := range l.list {
			l.stepNode(t, event)
		}
		l.note(event)
	}
	return l.finish()
}

// note keeps what a node that starts later needs to be told.
func (l *Epochs) note(event node.Event) {
	switch e := event.(type) {
	case node.Tick:
		if l.now.Mono >= l.nextInquiry {
			l.tend()
		}
	case node.Observed:
		l.observed = e
	case node.Writable:
		l.writable = e
	}
}

// stepNode gives an event to one roster's node, if that is running.
func (l *Epochs) stepNode(t *epoch, event node.Event) {
	if t != nil && t.node != nil {
		l.take(t, t.node.Step(l.now, event))
	}
}

// request gives a client's request to a roster's node, or refuses it. A candidate gets
// none, as it may be dropped at any moment.
func (l *Epochs) request(request node.Request) {
	id, slot := request.Asks()
	switch t := l.serving(max(slot, l.oldest)); {
	case !t.decided():
		l.effects = append(l.effects, host.Answer{Request: id, Refusal: notYet})
	case t.node == nil:
		l.effects = append(l.effects, host.Answer{Request: id, Refusal: NotAMember})
	default:
		l.stepNode(t, request)
	}
}

func (l *Epochs) receive(received node.Received) {
	switch m := received.Message.(type) {
	case *message.Under:
		t := l.find(m.Roster)
		if t == nil || m.Level != t.Level {
			l.informants = append(l.informants[:0], received.From)
			return
		}
		if received.Message = m.Inner; l.hears(t, received.From, m.Inner) {
			l.stepNode(t, received)
		} else {
			l.informants = append(l.informants[:0], received.From)
		}
	case *message.WhichRoster:
		l.onWhichRoster(received.From, m)
	case *message.InForce:
		l.onInForce(received.From, m)
	case *message.RollCall:
		if l.find(m.Roster) == nil {
			l.informants = append(l.informants[:0], received.From)
		}
		l.send([]roster.RelayID{received.From}, l.roll.OnRollCall(l.now.Mono, received.From, m))
	case *message.Present:
		l.roll.OnPresent(l.now.Mono, received.From, m)
	}
}

// serving returns the roster to ask about a slot. The oldest in hand is asked about
// the slots before it: it holds their bids, and refuses to auction them.
func (l *Epochs) serving(slot auction.Slot) *epoch { return cmp.Or(l.ownerOf(slot), l.list[0]) }

// Serving returns the roster under which this relay serves a slot, or nil if it does not.
func (l *Epochs) Serving(slot auction.Slot) *roster.Roster {
	if t := l.ownerOf(slot); t != nil && t.node != nil {
		return t.Members
	}
	return nil
}

// NextWake returns the monotonic time at which a Tick is next due. Any event may move it.
func (l *Epochs) NextWake() time.Duration {
	wake := l.nextInquiry
	for _, t := range l.list {
		if t.node != nil {
			wake = min(wake, t.node.NextWake())
		}
	}
	return wake
}

// Ahead asks the node that serves a slot where its pieces go.
func (l *Epochs) Ahead(now node.Time, slot auction.Slot) (holders placement.Placement, neighbours []roster.RelayID) {
	if t := l.serving(slot); t.node != nil {
		return t.node.Ahead(now, slot)
	}
	return nil, nil
}

// HasLane asks every roster's node.
func (l *Epochs) HasLane(builder auction.PublicKey) bool {
	for _, t := range l.list {
		if t.node != nil && t.node.HasLane(builder) {
			return true
		}
	}
	return false
}

// WhyUnheard asks the node that would be given a replacement.
func (l *Epochs) WhyUnheard(now node.Time, offer node.Offer) *auction.Refusal {
	if t := l.serving(max(offer.Key.Slot, l.oldest)); t.decided() && t.node != nil {
		return t.node.WhyUnheard(now, offer)
	}
	return nil
}

// Snapshot returns the winners of the node that serves the newest auction, as of the latest event.
func (l *Epochs) Snapshot() *headers.Snapshot {
	if t := l.serving(l.newest()); t.decided() && t.node != nil {
		return t.node.Snapshot()
	}
	return nil
}

// Ready says why the relay cannot serve the newest auction, if it cannot.
func (l *Epochs) Ready(now node.Time) *auction.Refusal {
	slot := l.newest()
	switch t := l.serving(slot); {
	case t.node == nil:
		return NotAMember
	case slot < t.From || slot >= t.Paxos.Fence():
		return notYet
	case slot > 0 && l.missesBlock(now, slot-1):
		return NotAMember
	default:
		return t.node.Ready(now)
	}
}

// missesBlock reports whether a slot's block may still come, and belongs to a roster that this relay is not in.
func (l *Epochs) missesBlock(now node.Time, slot auction.Slot) bool {
	owner, cadence := l.ownerOf(slot), l.config.Node.Cadence()
	return (owner == nil || owner.node == nil) && now.Wall < cadence.Start(slot)+cadence.LengthOf(slot)/3
}

// Status describes the node that serves the newest auction, with the counts and tasks of them all.
func (l *Epochs) Status(now node.Time) (status node.Status) {
	serving := l.serving(l.newest())
	counts, tasks := l.retired, 0
	for _, t := range l.list {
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
	status.Counts, status.Tasks = counts, tasks
	return status
}

// newest returns the slot of the newest auction that any node has heard of.
func (l *Epochs) newest() (slot auction.Slot) {
	for _, t := range l.list {
		if t.node != nil {
			slot = max(slot, t.node.Newest())
		}
	}
	return slot
}
