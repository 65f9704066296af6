package gossip

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// relay is gossip with no other parts. It vouches for every slot.
type relay struct{ *Gossip }

func newRelay(r *roster.Roster, id roster.RelayID) *relay {
	n, h := &relay{}, host.New(r, id, 12*time.Second, 1, 0)
	n.Gossip = New(h, window.New(h, func() { n.Forget() }), netclock.New(h.Self.Voter), n)
	return n
}

func (*relay) Sold(auction.Key) bool { return false }

func (*relay) VouchesFrom() auction.Slot { return 0 }
func (n *relay) Abilities() message.Abilities {
	return message.Answers | n.host.Peers.Prompt(n.host.Now)&message.Full
}

func (*relay) Describe(roster.RelayID, *message.Pull, *message.State) {}
func (*relay) Absorb(roster.RelayID, *message.State)                  {}
func (*relay) Stored(*window.Auction, *window.Record, bool)           {}

// step runs one event, and returns the messages that it sent.
func (n *relay) step(now time.Duration, event func()) (sent []host.Send) {
	n.host.Begin(now, now, now)
	event()
	for _, effect := range n.host.Finish(n.receive) {
		if send, ok := effect.(host.Send); ok {
			sent = append(sent, send)
		}
	}
	return sent
}

func (n *relay) tick(now time.Duration) []host.Send {
	return n.step(now, func() { n.host.Woke(); n.Tick() })
}
