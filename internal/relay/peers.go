package relay

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/peer/abridge"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

func (r *Relay) handleMessages() {
	r.messages = &abridge.Link{Transmit: r.transmit, Deliver: r.receive, Shared: eth.RequestBytes}
	r.transport.Handle(transport.Protocol, func(from roster.RelayID, data []byte) {
		if m := r.decode(from, data); m != nil {
			r.messages.Receive(from, m)
		}
	})
	r.transport.AfterBatch(func() (more bool) { return r.driver.readInbox(r.beacon.CatchUp) })
}

func (r *Relay) transmit(to roster.RelayID, data []byte, redundant bool) {
	if r.refounding.unheard.Load() != nil {
		return
	}
	if redundant {
		r.transport.SendUrgent(to, transport.Protocol, data)
	} else {
		r.transport.Send(to, transport.Protocol, data)
	}
}

func (r *Relay) receive(from roster.RelayID, m message.Message) {
	if r.refounding.unheard.Load() == nil {
		r.driver.post(node.Received{From: from, Message: m}, r.transport.Behind())
	}
}

// arrived takes a message that travelled with a payload, once all of that is here.
func (r *Relay) arrived(from roster.RelayID, bid *auction.Bid, note []byte, _ int) {
	if m := r.decode(from, note); m != nil {
		r.logStep("arrived", bid.Rank.BlockHash, "from", from)
		r.driver.step(node.Received{From: from, Message: m, Payload: bid})
	}
}

func (r *Relay) decode(from roster.RelayID, data []byte) message.Message {
	m, err := message.Decode(data)
	if err != nil {
		r.log.Warn("unreadable message", "from", from, "error", err)
	}
	return m
}

var urgencies = [...]transport.Urgency{host.Urgent: transport.Urgent, host.Normal: transport.Normal, host.Background: transport.Background}

func (r *Relay) sendPayload(e host.SendPayload) {
	var sent func(int)
	if e.Metered != nil {
		sent = func(bytes int) { r.driver.step(node.Shipped{Bid: e.Metered, Bytes: bytes}) }
	} else if e.AwaitedBy != nil {
		sent = func(bytes int) {
			r.driver.step(node.Leaving{To: *e.AwaitedBy, Ref: e.Ref, Takes: time.Duration(bytes) * 8 * time.Second / time.Duration(r.linkBits())})
		}
	}
	if e.Neighbours != nil {
		r.payloads.Soon(func(c *courier.Courier) { c.SetNeighbours(e.Ref.Slot, e.Neighbours) })
	}
	if e.Missed != nil {
		r.payloads.Soon(func(c *courier.Courier) { c.Missed(*e.Missed, e.Ref) })
	}
	r.payloads.Send(e.To, e.Ref, message.Encode(e.Message), urgencies[e.Urgency], sent)
}
