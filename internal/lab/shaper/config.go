package shaper

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Relay is one end of the shaped links.
type Relay struct {
	ID     roster.RelayID
	Region roster.Region
	// Address is the loopback host:port that the relay really listens on and sends from.
	Address string
	// Public is the loopback host:port on which the shaper takes packets for the relay.
	// Empty picks a free port, which Shaper.Address then returns.
	Public string
}

// Link is the conditions in one direction.
type Link struct {
	Delay  time.Duration // one way
	Jitter time.Duration // a random extra of up to this much; packets between two relays stay in order
	Loss   float64       // the share of packets dropped, 0 to 1
	// BitsPerSecond caps the link, behind a drop-tail queue. Zero means no cap.
	BitsPerSecond int64
}

// Config describes a network.
type Config struct {
	Relays []Relay
	// Link gives the conditions from one region to another, or inside one. It is asked once for
	// each pair, and all relays of a pair share its bandwidth cap. Nil means perfect links.
	Link func(from, to roster.Region) Link
	// InterfaceBitsPerSecond caps all that a relay sends, and all that it receives: its packets,
	// and the TCP connections made to its ClientAddress. Zero means no cap.
	InterfaceBitsPerSecond int64
	Seed                   uint64
}
