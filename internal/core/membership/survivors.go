package membership

import "encoding/binary"

// Seat is a voter, named by the start of its peer key, since a new network may give it another id.
type Seat uint64

// IsOf reports whether it has a peer key.
func (s Seat) IsOf(key [32]byte) bool { return s == seatOf(key) }

func seatOf(key [32]byte) Seat { return Seat(binary.BigEndian.Uint64(key[:])) }

// Seats returns its voters.
func (f *File) Seats() (seats []Seat) {
	for _, id := range f.Members.AllVoters() {
		seats = append(seats, seatOf(f.Keys[id]))
	}
	return seats
}
