package store

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Inventory is the valid bids of some slots, from slot Floor up.
type Inventory struct {
	// Held are those that count as copies, and Unreadable those in packs whose reads have failed.
	Held, Unreadable []auction.Ref
	Floor            auction.Slot
}

// Inventory is Refs, but does not take the index's word that a pack is there and whole.
func (s *Store) Inventory(first, last auction.Slot, enough int) (Inventory, error) {
	var entries []*entry
	floor, err := s.scanBids(first, last, enough, func(_ auction.Ref, value []byte) error {
		e, err := parseEntry(bidPrefix, value)
		entries = append(entries, e)
		return err
	})
	if err != nil {
		return Inventory{}, err
	}
	ends := map[uint64]uint32{}
	for _, e := range entries {
		ends[e.Place.Pack] = max(ends[e.Place.Pack], e.Place.End)
	}
	inventory, probed := Inventory{Floor: floor}, map[uint64]error{}
	for _, e := range entries {
		err, known := probed[e.Place.Pack]
		if !known && !s.damage.isUnreadable(e) {
			err = s.reading(e, func(pack reader) error { return pack.reaches(ends[e.Place.Pack]) })
			probed[e.Place.Pack] = err
		}
		if errors.Is(err, ErrCorrupt) {
			_, err = s.payloadOf(e) // a pack that is cut short may still have this one
		}
		switch {
		case errors.Is(err, ErrCorrupt):
		case s.damage.isUnreadable(e):
			inventory.Unreadable = append(inventory.Unreadable, e.Bid.Ref())
		case err != nil:
			return Inventory{}, err
		default:
			inventory.Held = append(inventory.Held, e.Bid.Ref())
		}
	}
	return inventory, nil
}
