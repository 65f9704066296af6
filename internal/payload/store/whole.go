package store

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// wholeMarker names an empty file. A folder without one has been whole from slot 0.
const wholeMarker = "whole-from-%d"

// refilling is the WholeFrom of a disk that may lack bids which it once had.
const refilling = auction.Slot(math.MaxUint64)

// wholeness is what the folder says of its last refill.
type wholeness struct {
	mu    sync.Mutex
	from  auction.Slot
	names []string
}

// read takes the latest marker, since a crash can leave two.
func (w *wholeness) read(names []string) {
	for _, name := range names {
		var slot auction.Slot
		if _, notOurs := fmt.Sscanf(name, wholeMarker, &slot); notOurs == nil {
			w.from, w.names = max(w.from, slot), append(w.names, name)
		}
	}
}

// WholeFrom returns the slot last given to SetWholeFrom, in this run or an earlier one.
func (s *Store) WholeFrom() auction.Slot {
	s.whole.mu.Lock()
	defer s.whole.mu.Unlock()
	return s.whole.from
}

// SetWholeFrom records the slot since which the disk has had all the bids that it should.
func (s *Store) SetWholeFrom(slot auction.Slot) error {
	return errors.Join(s.retryForgetting(), s.markWhole(slot))
}

func (s *Store) markWhole(slot auction.Slot) error {
	w := &s.whole
	w.mu.Lock()
	defer w.mu.Unlock()
	if slot == w.from {
		return nil
	}
	name := fmt.Sprintf(wholeMarker, slot)
	if err := s.files.mark(name); err != nil {
		return err
	}
	var err error
	for _, old := range w.names {
		if old != name {
			err = errors.Join(err, s.files.Remove(s.files.PathJoin(s.files.dir, old)))
		}
	}
	w.from, w.names = slot, []string{name}
	return err
}

// Abandon is DeleteBefore for bids that may have too few other copies, and so counts as a loss of them.
func (s *Store) Abandon(before auction.Slot) error {
	if before <= s.KeepsFrom() {
		return nil
	}
	s.Doubt()
	_ = errors.Join(s.ForgetKept(), s.SetWholeFrom(refilling)) // even that may need the room
	return errors.Join(s.DeleteBefore(before), s.SetWholeFrom(refilling))
}

// mark makes an empty file whose name will survive a loss of power.
func (f files) mark(name string) error {
	file, err := f.Create(f.PathJoin(f.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), kv.SyncDir(f, f.dir))
}
