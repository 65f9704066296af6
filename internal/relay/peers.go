package relay

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

func (r *Relay) receive(from roster.RelayID, data []byte) {
	if m := r.decode(from, data); m != nil {
		r.driver.step(node.Received{From: from, Message: m})
	}
}

// arrived takes a message that travelled with a payload, once the courier has all of that.
func (r *Relay) arrived(from roster.RelayID, bid *auction.Bid, note []byte, newBytes int) {
	if m := r.decode(from, note); m != nil {
		r.logStep("arrived", bid.Rank.BlockHash, "from", from, "new_bytes", newBytes)
		cargo := node.Cargo{Bid: bid, NewBytes: newBytes}
		r.driver.step(node.Received{From: from, Message: m, Cargo: &cargo})
	}
}

func (r *Relay) decode(from roster.RelayID, data []byte) message.Message {
	m, err := message.Decode(data)
	if err != nil {
		r.log.Warn("unreadable message", "from", from, "error", err)
	}
	return m
}

// ship has the courier send a payload. One that is for this relay comes from its own memory or disk.
func (r *Relay) ship(e host.SendPayload) {
	note := message.Encode(e.Message)
	if e.To == r.setup.Self.ID {
		go func() {
			if bid, p, err := r.courier.Payload(e.Ref); err == nil {
				r.courier.Add(bid, p)
				r.arrived(e.To, bid, note, 0)
			}
		}()
		return
	}
	urgency := transport.Normal
	if e.Urgency == host.Urgent {
		urgency = transport.Urgent
	}
	r.courier.Ship(e.To, e.Ref, note, urgency)
}
