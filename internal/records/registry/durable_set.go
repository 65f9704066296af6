package registry

import (
	"hash/maphash"
	"sync/atomic"
)

// durableSet remembers the records that a majority of regions are known to
// hold, so that resending one costs a hash and one cache line. Finding a record
// on this relay's disk would not do: its replication may have failed.
//
// It is a fixed 16 MiB, which holds 99% of a million records. One that it has
// forgotten is merely replicated again.
type durableSet struct {
	// seed is secret, so nobody can search for a record that passes for another.
	seed maphash.Seed
	rows [][8]atomic.Uint64
}

func newDurableSet() *durableSet {
	return &durableSet{seed: maphash.MakeSeed(), rows: make([][8]atomic.Uint64, 1<<18)}
}

// locate picks the row by validator, so that the fingerprint's bits all count.
func (s *durableSet) locate(r *record) (row *[8]atomic.Uint64, fingerprint uint64) {
	place := maphash.Comparable(s.seed, r.validator()) % uint64(len(s.rows))
	return &s.rows[place], maphash.Bytes(s.seed, r[:]) | 1
}

func (s *durableSet) has(r *record) bool {
	row, fingerprint := s.locate(r)
	for i := range row {
		if row[i].Load() == fingerprint {
			return true
		}
	}
	return false
}

// add puts a record first in its row, pushing the oldest out.
func (s *durableSet) add(r *record) {
	row, fingerprint := s.locate(r)
	for i := range row {
		fingerprint = row[i].Swap(fingerprint)
	}
}
