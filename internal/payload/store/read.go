package store

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Record is a stored bid without its payload.
type Record struct {
	Bid        *auction.Bid
	ReceivedAt time.Time
}

// Get reads a bid, valid or staged, and verifies and expands its payload. It drops one that is corrupt.
func (s *Store) Get(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	var e *entry
	err := s.index.Read(func(db *pebble.DB) (err error) {
		e, err = findEntry(db, ref)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	p, err := s.payloadOf(e)
	if err != nil {
		return nil, nil, err
	}
	return &e.Bid, p, nil
}

func (s *Store) payloadOf(e *entry) (payload.Payload, error) { return s.payloadAmong(e, nil) }

// payloadAmong takes from seen the pieces of the pack that have been read before, and adds the others unless it is nil.
func (s *Store) payloadAmong(e *entry, seen map[extent]payload.Piece) (p payload.Payload, err error) {
	err = s.reading(e, func(pack reader) (err error) {
		p, err = pack.payload(e, seen)
		return err
	})
	if errors.Is(err, ErrCorrupt) {
		s.drop(e, err)
	}
	return p, err
}

// drop forgets a corrupt bid, so that repair sees it as missing.
func (s *Store) drop(e *entry, cause error) {
	s.log.spoil(e.Place.Pack)
	if now, err := s.entry(e.key()); err != nil || now.Place != e.Place {
		return // deleted or replaced while it was being read
	}
	s.logger.Error("dropping a corrupt bid", "slot", e.Bid.Key.Slot, "block_hash", e.Bid.Rank.BlockHash, "error", cause)
	remove := func(batch *pebble.Batch) error {
		restamp(batch, e.Bid.Key.Slot)
		return batch.Delete(e.key(), nil)
	}
	if s.index.Write(func(db *pebble.DB) error { return kv.Commit(db, pebble.NoSync, remove) }) == nil {
		s.written.Raise()
	} else {
		s.damage.markUnreadable(e) // it is still listed, and must not count
	}
	s.noteFind(e.Bid.Key.Slot, e.Bid.Key.Slot, !e.staged)
}

// Record looks a bid up without reading its payload.
func (s *Store) Record(ref auction.Ref) (Record, error) {
	e, err := s.entry(bidKey(ref))
	if err != nil {
		return Record{}, err
	}
	return Record{&e.Bid, time.Unix(0, e.ReceivedAt)}, nil
}

// Find returns the valid bids for a block, without reading their payloads.
func (s *Store) Find(slot auction.Slot, blockHash auction.Hash) ([]*auction.Bid, error) {
	valid, _, err := s.FindWithStaged(slot, blockHash)
	return valid, err
}

// FindWithStaged also returns the copies that were never marked valid. Their bids may have failed any check.
func (s *Store) FindWithStaged(slot auction.Slot, blockHash auction.Hash) (valid, staged []*auction.Bid, err error) {
	entries, err := s.entries(keyOf(bidPrefix, slot, blockHash), keyOf(stagedPrefix, slot, blockHash))
	for _, e := range entries {
		if !e.staged {
			valid = append(valid, &e.Bid)
		} else if !slices.ContainsFunc(valid, func(marked *auction.Bid) bool { return marked.ID == e.Bid.ID }) {
			staged = append(staged, &e.Bid)
		}
	}
	return valid, staged, err
}

// Refs lists the bids of slots first to last, newest slot first. Once it has
// enough, it stops at the end of a slot. The list is complete from slot floor up.
func (s *Store) Refs(first, last auction.Slot, enough int) (refs []auction.Ref, floor auction.Slot, err error) {
	floor, err = s.scanBids(first, last, enough, func(ref auction.Ref, _ []byte) error {
		refs = append(refs, ref)
		return nil
	})
	return refs, floor, err
}

// scanBids visits what Refs lists, each with its value in the index.
func (s *Store) scanBids(first, last auction.Slot, enough int, visit func(ref auction.Ref, value []byte) error) (floor auction.Slot, err error) {
	floor = first
	if first > last {
		return floor, nil
	}
	visited, slot := 0, last
	err = s.index.Read(func(db *pebble.DB) error {
		return kv.Scan(db, keyOf(bidPrefix, first), afterPrefix(keyOf(bidPrefix, last)), kv.Descending, func(key, value []byte) error {
			ref, isBid := parseBidKey(key)
			if !isBid {
				return nil
			} else if visited >= max(enough, 1) && ref.Slot != slot {
				floor = ref.Slot + 1
				return kv.ErrStop
			}
			visited, slot = visited+1, ref.Slot
			return visit(ref, value)
		})
	})
	return floor, err
}

// NextSlot returns the first slot with a valid bid, from a given one on.
func (s *Store) NextSlot(from auction.Slot) (slot auction.Slot, found bool, err error) {
	err = s.index.Read(func(db *pebble.DB) (err error) {
		slot, found, err = firstSlot(db, keyOf(bidPrefix, from), []byte{bidPrefix + 1}, kv.Ascending)
		return err
	})
	return slot, found, err
}

// SlotBefore returns the last slot that has a bid, of those before one.
func (s *Store) SlotBefore(before auction.Slot) (slot auction.Slot, found bool, err error) {
	err = s.index.Read(func(db *pebble.DB) (err error) {
		slot, found, err = firstSlot(db, []byte{bidPrefix}, keyOf(bidPrefix, before), kv.Descending)
		return err
	})
	return slot, found, err
}

func firstSlot(db *pebble.DB, lower, upper []byte, order kv.Order) (slot auction.Slot, found bool, err error) {
	err = kv.Scan(db, lower, upper, order, func(key, _ []byte) error {
		if ref, isBid := parseBidKey(key); isBid {
			slot, found = ref.Slot, true
			return kv.ErrStop
		}
		return nil
	})
	return slot, found, err
}
