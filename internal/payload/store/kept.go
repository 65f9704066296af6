package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// keptMarker names an empty file. A folder without one claims nothing.
const keptMarker = "kept-from-%d"

// keeping is the slot from which the folder has lost nothing that it took, or zero.
// Unlike wholeness it waits for no refill, and says nothing of what the folder never had.
type keeping struct {
	mu   sync.Mutex
	from auction.Slot
	// marked has the slots whose files may be on disk.
	marked []auction.Slot
}

func (k *keeping) read(names []string) {
	for _, name := range names {
		var slot auction.Slot
		if _, notOurs := fmt.Sscanf(name, keptMarker, &slot); notOurs == nil {
			k.from, k.marked = max(k.from, slot), append(k.marked, slot)
		}
	}
}

// KeptFrom returns the first slot of which, in any run, the disk has lost no bid that it took. It is zero if none is known.
func (s *Store) KeptFrom() auction.Slot {
	s.kept.mu.Lock()
	defer s.kept.mu.Unlock()
	if s.kept.from == 0 {
		return 0
	}
	return max(s.kept.from, s.VouchesFrom())
}

// SetKeptFrom records such a slot, until the next loss. It does nothing if one is known, or if the caller has not seen all of Losses().Times.
func (s *Store) SetKeptFrom(slot auction.Slot, lossesSeen uint64) error {
	k := &s.kept
	k.mu.Lock()
	defer k.mu.Unlock()
	if slot == 0 || k.from != 0 || lossesSeen != s.Losses().Times {
		return nil
	}
	if err := s.unmarkKept(); err != nil {
		return err
	}
	k.marked = append(k.marked, slot)
	if err := s.files.mark(fmt.Sprintf(keptMarker, slot)); err != nil {
		return err
	}
	k.from = slot
	return nil
}

// ForgetKept takes back KeptFrom, for later runs too.
func (s *Store) ForgetKept() error {
	s.kept.mu.Lock()
	defer s.kept.mu.Unlock()
	s.kept.from = 0
	return s.unmarkKept()
}

func (s *Store) unmarkKept() (err error) {
	if len(s.kept.marked) == 0 {
		return nil
	}
	for _, slot := range s.kept.marked {
		if e := s.files.Remove(s.files.PathJoin(s.files.dir, fmt.Sprintf(keptMarker, slot))); !errors.Is(e, fs.ErrNotExist) {
			err = errors.Join(err, e)
		}
	}
	if err = errors.Join(err, kv.SyncDir(s.files, s.files.dir)); err == nil {
		s.kept.marked = nil
	}
	return err
}

// retryForgetting finishes a ForgetKept that failed.
func (s *Store) retryForgetting() error {
	s.kept.mu.Lock()
	defer s.kept.mu.Unlock()
	if s.kept.from != 0 {
		return nil
	}
	return s.unmarkKept()
}
