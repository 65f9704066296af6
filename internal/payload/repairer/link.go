package repairer

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// The first byte of a message on the Repair channel says whom it is for.
const (
	forMachine byte = iota
	forTransfer
)

// Network is the part of a transport that repair uses.
type Network interface {
	transfer.Network
	Send(to roster.RelayID, ch transport.Channel, msg []byte)
}

// link shares the Repair channel between the machine and repair's transfer.Endpoint, whose network it is.
type link struct {
	network    Network
	toMachine  func(from roster.RelayID, msg repair.Message)
	toTransfer func(from roster.RelayID, msg []byte)
}

func newLink(network Network, toMachine func(roster.RelayID, repair.Message)) *link {
	l := &link{network: network, toMachine: toMachine}
	network.Handle(transport.Repair, l.receive)
	return l
}

func (l *link) receive(from roster.RelayID, msg []byte) {
	var decoded repair.Message
	switch {
	case len(msg) == 0:
	case msg[0] == forTransfer:
		l.toTransfer(from, msg[1:])
	case msg[0] == forMachine && codec.Unmarshal(msg[1:], &decoded) == nil:
		l.toMachine(from, decoded)
	}
}

func (l *link) send(to roster.RelayID, msg repair.Message) {
	encoded := codec.Append([]byte{forMachine}, &msg)
	if msg.Inventory != nil && len(msg.Inventory.Refs)+len(msg.Inventory.Unreadable) > 0 {
		l.network.SendBulk(to, transport.Repair, [][]byte{encoded}, transport.Background)
	} else {
		l.network.Send(to, transport.Repair, encoded)
	}
}

func (l *link) Handle(_ transport.Channel, handler func(roster.RelayID, []byte)) {
	l.toTransfer = handler
}

func (l *link) SendBulk(to roster.RelayID, _ transport.Channel, parts [][]byte, urgency transport.Urgency) {
	l.network.SendBulk(to, transport.Repair, slices.Concat([][]byte{{forTransfer}}, parts), urgency)
}
