package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func unlistedKey(ref auction.Ref) []byte {
	return keyOf(unlistedPrefix, ref.Slot, ref.BlockHash, ref.ID)
}

// enter adds an entry to the index. A valid bid is marked as unlisted in the same batch, so that no crash parts the two.
func enter(batch *pebble.Batch, e *entry, value []byte) {
	_ = batch.Set(e.key(), value, nil) // only an indexed batch can fail
	if !e.staged {
		_ = batch.Set(unlistedKey(e.Bid.Ref()), nil, nil)
		restamp(batch, e.Bid.Key.Slot)
	}
}

// Unlisted returns up to limit of the valid bids of some slots that have been stored, and not yet passed to Listed.
func (s *Store) Unlisted(first, last auction.Slot, limit int) (refs []auction.Ref, err error) {
	if first > last {
		return nil, nil
	}
	err = s.index.Read(func(db *pebble.DB) error {
		return kv.Scan(db, keyOf(unlistedPrefix, first), afterPrefix(keyOf(unlistedPrefix, last)), kv.Descending, func(key, _ []byte) error {
			if ref, ok := parseBidKey(key); ok {
				refs = append(refs, ref)
			}
			if len(refs) == limit {
				return kv.ErrStop
			}
			return nil
		})
	})
	return refs, err
}

// Listed notes that the ledger has synced some bids' rows. After a crash they may be unlisted again.
func (s *Store) Listed(refs []auction.Ref) error {
	return s.index.Write(func(db *pebble.DB) error {
		return kv.Commit(db, pebble.NoSync, func(batch *pebble.Batch) (err error) {
			for _, ref := range refs {
				err = errors.Join(err, batch.Delete(unlistedKey(ref), nil))
			}
			return err
		})
	})
}
