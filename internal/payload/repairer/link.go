package repairer

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// partSize takes 2 ms of a link of 500 Mbit/s.
	partSize = 128 << 10
	// maxControl is the largest message that need not wait behind the auction's payloads.
	maxControl = 256
)

// Network is the part of a transport that repair uses.
type Network interface {
	Handle(transport.Channel, func(from roster.RelayID, msg []byte))
	Send(to roster.RelayID, ch transport.Channel, msg []byte)
	SendBulk(to roster.RelayID, ch transport.Channel, parts [][]byte, urgency transport.Urgency)
}

// message is what the Repair channel carries. One field is set.
type message struct {
	Audit *repair.Message
	Ask   *ask
	Part  *part
}

// ask is for a part of a parcel. The voter that gets a parcel asks for each
// part, since only it can keep all its sources together within its link's speed.
type ask struct {
	Parcel uint64
	Part   uint32
	// Refs says what the parcel is to have, with the ask for part 0.
	Refs []auction.Ref
	Risk repair.Risk
}

// part answers an ask. A Size of zero says that the holder can read none of the bids.
type part struct {
	Parcel     uint64
	Part, Size uint32
	Data       []byte
	// Soon says only that the parcel still has its place in a queue that moves.
	Soon bool
}

func partsIn(size int) int { return (size + partSize - 1) / partSize }

func partOf(parcel []byte, n uint32) []byte {
	rest := parcel[min(int(n)*partSize, len(parcel)):]
	return rest[:min(partSize, len(rest))]
}

// parcelKey names a parcel by the other relay, and the number that its receiver drew.
type parcelKey struct {
	peer roster.RelayID
	id   uint64
}

func (r *Repairer) receive(from roster.RelayID, data []byte) {
	var msg message
	switch err := codec.Unmarshal(data, &msg); {
	case err != nil:
	case msg.Audit != nil:
		r.step(func(m *repair.Machine, now time.Duration) { m.Receive(now, from, *msg.Audit) })
	case msg.Ask != nil:
		r.giver.take(from, msg.Ask)
	case msg.Part != nil:
		r.fetcher.take(from, msg.Part)
	}
}

// send has the transport see to it that asks and parts arrive, since one that is lost would cost a parcel.
func (r *Repairer) send(to roster.RelayID, msg message) {
	if encoded := codec.Marshal(&msg); msg.Audit != nil && len(encoded) <= maxControl && msg.Audit.Order == nil && (msg.Audit.Stored == nil || msg.Audit.Stored.Soon) {
		r.config.Network.Send(to, transport.Repair, encoded)
	} else {
		r.config.Network.SendBulk(to, transport.Repair, [][]byte{encoded}, transport.Background)
	}
}

func newPace(bytesPerSecond int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), 2*partSize)
}
