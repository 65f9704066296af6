package membership

import (
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Seat is a voter, named by the start of its peer key, since a new network may give it another id.
type Seat struct {
	Key    uint64
	Region roster.Region
}

// IsOf reports whether it has a peer key.
func (s Seat) IsOf(key [32]byte) bool { return s.Key == shortKey(key) }

func shortKey(key [32]byte) uint64 { return binary.BigEndian.Uint64(key[:]) }

// Seats returns its voters.
func (f *File) Seats() (seats []Seat) {
	for _, id := range f.Members.AllVoters() {
		seats = append(seats, Seat{shortKey(f.Keys[id]), f.Members.RegionOf(id)})
	}
	return seats
}
