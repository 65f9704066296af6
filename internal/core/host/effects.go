package host

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Effect is something that the node's caller must do. Those that every part uses
// are here, and each part declares its own. A list of effects is valid until the node's next event.
type Effect any

// RequestID names a client's request. Each gets exactly one Answer.
type RequestID uint64

// Answer ends a client's request. With no refusal, a bid has been saved; a
// header request gets Bid, or nil for none; and a signed block or a read-back
// gets the Bid whose payload is now in memory.
type Answer struct {
	Request RequestID
	Bid     *auction.Bid
	Refusal *auction.Refusal
}

// Send is a message for other relays, on a best-effort basis.
type Send struct {
	To      []roster.RelayID
	Message message.Message
	// Redundant asks for parity on a link that loses packets.
	Redundant bool
}

// SendPayload is a message that travels with a payload from memory or disk, on a
// best-effort basis. Each receiver, of which this relay may be one, gets it once it has the whole payload.
type SendPayload struct {
	To      placement.Placement
	Ref     auction.Ref
	Message message.Message
	Urgency Urgency
	// Metered, if set, is the bid whose bytes count against its region's window. Shipped follows.
	Metered *auction.Bid
	// Neighbours, if set, may forward the stripes of this payload and of its slot's later ones.
	Neighbours []roster.RelayID
	// Missed, if set, is a relay that a lost one was sending this payload. It gets the new pieces again, without having to ask.
	Missed *roster.RelayID
	// AwaitedBy, if set, is a relay that needs it for a signed block. Leaving follows.
	AwaitedBy *Route
}

// Urgency orders the payloads that wait to be sent.
type Urgency uint8

// A signed block comes before a bid, and a bid before a read-back.
const (
	Urgent Urgency = iota
	Normal
	Background
)

// UrgencyOf returns the urgency of the payload that a message travels with.
func UrgencyOf(m message.Message) Urgency {
	switch m := m.(type) {
	case *message.Fetched:
		if m.ReadBack {
			return Background
		}
		return Urgent
	case *message.PublishFor:
		return Urgent
	}
	return Normal
}

// Emit adds to the effects of the event in hand.
func (h *Host) Emit(effect Effect) { h.effects = append(h.effects, effect) }

// Refuse ends a client's request with a refusal.
func (h *Host) Refuse(request RequestID, refusal *auction.Refusal) {
	h.Emit(Answer{Request: request, Refusal: refusal})
}
