package transport

import (
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

// Stats counts what a transport has done since it started. Bytes are UDP payload bytes.
type Stats struct {
	ControlPacketsSent   uint64 // datagrams that carried control messages, reports or their parity
	BulkPacketsSent      uint64 // data, parity, repairs and probes
	BytesSent            uint64
	CrossRegionBytesSent uint64
	BulkBytesQueued      uint64 // of whole messages, before parity and repairs
	PacketsReceived      uint64
	PacketsRejected      uint64 // malformed, forged, replayed or of an unknown session
	SendErrors           uint64 // writes that the kernel refused
	Handshakes           uint64 // sessions established
	ControlDropped       uint64 // messages lost to a full queue, or to a peer that never answered
	BulkDelivered        uint64 // messages that the peer confirmed
	BulkRepairs          uint64 // repair rounds, each of which costs a round trip
	BulkDropped          uint64 // messages given up, or refused by a full queue
}

type counters struct {
	controlPacketsSent, bulkPacketsSent, bytesSent, crossRegionBytesSent atomic.Uint64
	packetsReceived, packetsRejected, sendErrors, handshakes             atomic.Uint64
	controlDropped, bulkDelivered, bulkRepairs, bulkDropped              atomic.Uint64
	bulkBytesQueued                                                      atomic.Uint64
}

func (c *counters) sent(to *peer, bytes int) {
	c.bytesSent.Add(uint64(bytes))
	if to.far {
		c.crossRegionBytesSent.Add(uint64(bytes))
	}
}

// Stats returns the counters.
func (t *Transport) Stats() Stats {
	c := &t.counters
	return Stats{
		ControlPacketsSent:   c.controlPacketsSent.Load(),
		BulkPacketsSent:      c.bulkPacketsSent.Load(),
		BytesSent:            c.bytesSent.Load(),
		CrossRegionBytesSent: c.crossRegionBytesSent.Load(),
		BulkBytesQueued:      c.bulkBytesQueued.Load(),
		PacketsReceived:      c.packetsReceived.Load(),
		PacketsRejected:      c.packetsRejected.Load(),
		SendErrors:           c.sendErrors.Load(),
		Handshakes:           c.handshakes.Load(),
		ControlDropped:       c.controlDropped.Load(),
		BulkDelivered:        c.bulkDelivered.Load(),
		BulkRepairs:          c.bulkRepairs.Load(),
		BulkDropped:          c.bulkDropped.Load(),
	}
}

// Connected counts the peers with which there is a session. One outlasts its peer.
func (t *Transport) Connected() (peers int) {
	for _, count := range t.Versions() {
		peers += count
	}
	return peers
}

// Versions counts those peers by the wire version that was agreed with each.
func (t *Transport) Versions() map[level.Level]int {
	peers := map[level.Level]int{}
	for _, p := range *t.peers.Load() {
		if s := p.current(); s != nil {
			peers[s.version]++
		}
	}
	return peers
}
