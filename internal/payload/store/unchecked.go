package store

import (
	"errors"
	"io/fs"
)

// uncheckedMarker is an empty file that stays, over any restarts, until every pack has been read.
const uncheckedMarker = "unchecked"

// Unchecked reports whether the packs may be a copy that nobody has read through.
func (s *Store) Unchecked() bool { return s.unchecked.Load() }

// MarkUnchecked notes that the packs may be a copy, and so may not have what the index says.
func (s *Store) MarkUnchecked() error {
	s.unchecked.Store(true)
	s.SetBookmark(Scrubbed, 0) // that was the original's
	return errors.Join(s.files.mark(uncheckedMarker), s.checkpoint())
}

// MarkChecked notes that every slot has been scrubbed.
func (s *Store) MarkChecked() {
	if !s.unchecked.Swap(false) {
		return
	}
	if err := s.files.Remove(s.files.PathJoin(s.files.dir, uncheckedMarker)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("the stored bids will be checked again at the next start", "error", err)
	}
}
