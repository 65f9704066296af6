package courier

import "hash/maphash"

// index finds records by a hash of their keys. A look-up is mostly cache misses, and such a map has
// half the size. The seed is secret, so no builder can aim a piece at another's place.
type index map[uint64]*record

var seed = maphash.MakeSeed()

func (k slotKey) place() uint64 { return maphash.Comparable(seed, k) }

// ifFor returns a record, unless it only has the same place as a key.
func (r *record) ifFor(key slotKey) *record {
	if r == nil || r.key.key != key.key || r.key.slot != key.slot {
		return nil
	}
	return r
}
