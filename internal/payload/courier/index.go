package courier

import (
	"hash/maphash"

	"github.com/tollgate-relay/tollgate/internal/base/flat"
)

// index finds records by a hash of their keys. The seed is secret, so no builder can aim a piece at another's place.
type index = flat.Table[*record]

var seed = maphash.MakeSeed()

func (k slotKey) place() uint64 { return maphash.Comparable(seed, k) }

// ifFor returns a record, unless it only has the same place as a key.
func (r *record) ifFor(key slotKey) *record {
	if r == nil || r.key.key != key.key || r.key.slot != key.slot {
		return nil
	}
	return r
}
