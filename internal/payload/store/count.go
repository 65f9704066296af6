package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Count returns how many valid bids some slots have. It reads only the newest enough, and takes older slots to be as full.
func (s *Store) Count(first, last auction.Slot, enough int) (bids int, err error) {
	var newest auction.Slot
	floor, err := s.scanBids(first, last, enough, func(ref auction.Ref, _ []byte) error {
		bids, newest = bids+1, max(newest, ref.Slot)
		return nil
	})
	if err != nil || floor == first {
		return bids, err
	}
	err = s.index.Read(func(db *pebble.DB) error {
		return kv.Scan(db, keyOf(bidPrefix, first), keyOf(bidPrefix, floor), kv.Ascending, func(key, _ []byte) error {
			oldest, isBid := parseBidKey(key)
			if !isBid {
				return nil
			}
			bids = int(float64(bids) * float64(newest-oldest.Slot+1) / float64(newest-floor+1))
			return kv.ErrStop
		})
	})
	return bids, err
}
