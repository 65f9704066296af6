package store

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Scrub checks the bytes of a slot against their checksums, drops the bids that are corrupt, and
// finds out which packs can be read. It calls pace after each read, and stops if that returns false.
func (s *Store) Scrub(slot auction.Slot, pace func(bytes int) bool) error {
	entries, err := s.entries(keyOf(bidPrefix, slot), keyOf(stagedPrefix, slot))
	if err != nil {
		return err
	}
	// Bids share pieces within a pack, so one bad checksum puts all of them in doubt.
	suspect, unreadable := packsWithGaps(entries), map[uint64]bool{}
	for _, e := range entries {
		at := e.Place
		if s.reading(e, func(pack reader) error { return pack.check(at) }) != nil {
			suspect[at.Pack] = true
		}
		if !pace(int(at.End - at.Start)) {
			return nil
		}
	}
	for _, e := range entries {
		if !suspect[e.Place.Pack] || unreadable[e.Place.Pack] {
			continue
		}
		p, err := s.payloadOf(e)
		if errors.Is(err, ErrCorrupt) {
			_, err = s.entry(e.key())
			unreadable[e.Place.Pack] = !errors.Is(err, ErrNotFound) // if it could not be dropped
		} else if unreadable[e.Place.Pack] = blamesFile(err); err != nil && !blamesFile(err) {
			return err
		}
		if !pace(p.Size()) {
			return nil
		}
	}
	s.damage.markReadable(slot, unreadable)
	return nil
}

// packsWithGaps returns the packs that have bytes whose bid is no longer in the
// index. No checksum covers those bytes, and yet later bids may rely on them.
func packsWithGaps(entries []*entry) map[uint64]bool {
	covered, size := map[uint64]uint32{}, map[uint64]uint32{}
	for _, e := range entries {
		at := e.Place
		covered[at.Pack] += at.End - at.Start
		size[at.Pack] = max(size[at.Pack], at.End)
	}
	gaps := map[uint64]bool{}
	for pack := range size {
		if covered[pack] < size[pack] {
			gaps[pack] = true
		}
	}
	return gaps
}
