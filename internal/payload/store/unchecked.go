package store

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

// uncheckedMarker is an empty file that stays, over any restarts, until every pack has been read.
const uncheckedMarker = "unchecked"

// Unchecked reports whether the packs may be a copy that nobody has read through.
func (s *Store) Unchecked() bool { return s.unchecked.Load() }

// MarkUnchecked notes that the packs may be a copy, and so may not have what the index says.
func (s *Store) MarkUnchecked() error {
	s.unchecked.Store(true)
	file, err := s.files.Create(s.files.PathJoin(s.files.dir, uncheckedMarker), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), kv.SyncDir(s.files, s.files.dir))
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
