package store

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Bookmark names a number that says how far some work has got. It is zero if it has never been set, or has been lost.
type Bookmark byte

// The bookmarks.
const (
	// CaughtUp names the rosters under which repair last caught up.
	CaughtUp Bookmark = 'c'
	// Scrubbed is the slot down to which the scrub's pass has got.
	Scrubbed Bookmark = 's'
	// Archived is the slot up to which the archive has been filled.
	Archived Bookmark = 'a'
	// WitnessSlot and WitnessName are the slot of the newest volume in that archive, and a hash of its name.
	WitnessSlot Bookmark = 'v'
	WitnessName Bookmark = 'w'
	// Missed is the slot before which bids had expired when this disk was last filled, so that repair brought it none.
	Missed Bookmark = 'm'
	// MissedAt is one more than the slot of the refill or change of roster that Missed is known for.
	MissedAt Bookmark = 'n'
	// Lapsed is the slot before which too few voters have kept bids for repair to restore them.
	Lapsed Bookmark = 'l'

	expired Bookmark = 'e'
	// hasEnds is 1 once the folder has its file of ends.
	hasEnds Bookmark = 'h'
)

// bookmarks mirrors the index's, so that no read that fails can pass for a bookmark of zero.
type bookmarks [256]atomic.Uint64

// load leaves corruption to the index, which reports it as a loss of everything.
func (b *bookmarks) load(db *pebble.DB) error {
	var found [len(b)]uint64
	err := kv.Scan(db, []byte{bookmarkPrefix}, []byte{bookmarkPrefix + 1}, kv.Ascending, func(key, value []byte) error {
		if len(key) == 2 && len(value) == 8 {
			found[key[1]] = binary.BigEndian.Uint64(value)
		}
		return nil
	})
	if err != nil && !kv.IsCorruption(err) {
		return err
	}
	for name, at := range found {
		b[name].Store(at)
	}
	return nil
}

// Bookmark returns one.
func (s *Store) Bookmark(name Bookmark) uint64 { return s.bookmarks[name].Load() }

// SetBookmark moves one. It is synced within a second, unless the disk is failing.
func (s *Store) SetBookmark(name Bookmark, at uint64) {
	if s.set([]byte{bookmarkPrefix, byte(name)}, binary.BigEndian.AppendUint64(nil, at)) == nil { // the index logs its failures
		s.bookmarks[name].Store(at)
	}
}

// RaiseBookmark moves one up to a slot, unless it is past that.
func (s *Store) RaiseBookmark(name Bookmark, to auction.Slot) {
	s.raising.Lock()
	defer s.raising.Unlock()
	if uint64(to) > s.Bookmark(name) {
		s.SetBookmark(name, uint64(to))
	}
}

func (s *Store) set(key, value []byte) error {
	defer s.written.Raise()
	return s.index.Write(func(db *pebble.DB) error { return db.Set(key, value, pebble.NoSync) })
}
