package replicated

import (
	"hash/maphash"
	"sync/atomic"
)

// durableSet remembers the records that a quorum is known to hold, so that resending one costs
// a hash and one cache line. Finding a record on this relay's disk would not do: its replication
// may have failed. A record that the set has forgotten is merely replicated again.
type durableSet struct {
	// seed is secret, so nobody can search for a record that passes for another.
	seed maphash.Seed
	rows [][8]atomic.Uint64
}

// newDurableSet takes 16 bytes a record, and so keeps 99% of that many.
func newDurableSet(records int) durableSet {
	return durableSet{seed: maphash.MakeSeed(), rows: make([][8]atomic.Uint64, 1+records/4)}
}

// locate picks the row by key, so that the fingerprint's bits all count.
func (t *Table) locate(record []byte) (row *[8]atomic.Uint64, fingerprint uint64) {
	key, _ := t.config.Key(record)
	s := &t.durable
	return &s.rows[maphash.Bytes(s.seed, key)%uint64(len(s.rows))], maphash.Bytes(s.seed, record) | 1
}

// IsDurable reports that a quorum holds the record, and that nothing has replaced it here. It reads no disk.
func (t *Table) IsDurable(record []byte) bool {
	row, fingerprint := t.locate(record)
	for i := range row {
		if row[i].Load() == fingerprint {
			return true
		}
	}
	return false
}

// remember puts a record first in its row, and pushes the oldest out if no place is free.
func (t *Table) remember(record []byte) {
	row, fingerprint := t.locate(record)
	for i := 0; i < len(row) && fingerprint != 0; i++ {
		fingerprint = row[i].Swap(fingerprint)
	}
}

func (t *Table) forget(record []byte) {
	row, fingerprint := t.locate(record)
	for i := range row {
		row[i].CompareAndSwap(fingerprint, 0)
	}
}
