package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var hasEndsKey = []byte{bookmarkPrefix, byte(hasEnds)}

// recover runs whenever the index has been opened. It adds what only the open packs hold, and seals them.
func (s *Store) recover(db *pebble.DB) error {
	s.log.abandon()
	if err := s.bookmarks.load(db); err != nil {
		return err
	}
	names, err := s.files.List(s.files.openDir())
	if err != nil {
		return err
	}
	synced, known, err := s.ends.load(s.files)
	if err != nil {
		return err
	}
	var replayed []*pack
	for _, name := range names {
		p := new(pack)
		if _, notOurs := fmt.Sscanf(name, openName, &p.id); notOurs != nil {
			continue
		}
		if err := s.replay(db, p); err != nil {
			return fmt.Errorf("replay %s: %w", name, err)
		}
		replayed = append(replayed, p)
	}
	if err := s.checkEnds(db, replayed, synced, known); err != nil {
		return err
	}
	s.unsealed = replayed
	s.written.Raise()
	return s.log.prepareSpare()
}

// checkEnds notes a loss unless each open pack has been indexed as far as it was synced.
func (s *Store) checkEnds(db *pebble.DB, replayed []*pack, synced map[uint64]uint32, known bool) (err error) {
	expected := s.Bookmark(hasEnds) != 0
	if !known && expected {
		err = s.noteLoss(endsName, 0, math.MaxUint64)
	}
	found := map[uint64]uint32{}
	for _, p := range replayed {
		found[p.id] = p.size
	}
	for id, end := range synced {
		if size, open := found[id]; size < end && (open || !s.files.hasSealed(id, end)) {
			err = errors.Join(err, s.noteShortPack(id))
		}
	}
	if err == nil {
		err = s.ends.reset(found)
	}
	if err != nil || expected {
		return err
	}
	return kv.Commit(db, pebble.Sync, noteEnds)
}

func noteEnds(batch *pebble.Batch) error {
	return batch.Set(hasEndsKey, binary.BigEndian.AppendUint64(nil, 1), nil)
}

// replay indexes a pack's records, from the last that the index knows up to the first that is torn.
func (s *Store) replay(db *pebble.DB, p *pack) error {
	readProgress(db, p)
	file, err := s.files.Open(s.files.openPath(p.id))
	if err != nil {
		return err
	}
	defer file.Close()
	evict(file)
	return kv.Commit(db, pebble.NoSync, func(batch *pebble.Batch) error {
		for {
			e, next, err := readRecord(reader{file}, p.id, p.size)
			if errors.Is(err, ErrCorrupt) {
				break
			} else if err != nil {
				return err
			}
			p.slot, p.size = e.Bid.Key.Slot, next
			if _, absent := getEntry(db, e.key()); absent != nil {
				enter(batch, e, e.value())
			}
		}
		if torn, err := hasEntryFrom(file, p); err != nil {
			return err
		} else if torn {
			if err := s.noteShortPack(p.id); err != nil {
				return err
			}
		}
		if batch.Empty() {
			return nil
		}
		// The process may have died between a write and its sync.
		return errors.Join(file.SyncData(), writeProgress(batch, p))
	})
}

// hasEntryFrom reports whether a record was written to its end, beyond what could be replayed. It may then have been synced, by a release that kept no ends.
func hasEntryFrom(file vfs.File, p *pack) (bool, error) {
	info, err := file.Stat()
	for offset := p.size; err == nil && int64(offset) < min(info.Size(), 2*maxPackSize); offset += blockSize {
		e, _, unread := readRecord(reader{file}, p.id, offset)
		if e != nil {
			return true, nil
		} else if !errors.Is(unread, ErrCorrupt) {
			err = unread
		}
	}
	return false, err
}

func (s *Store) noteShortPack(id uint64) error {
	first, last := s.ends.slotsOf(id)
	return s.noteLoss(fmt.Sprintf(openName, id), first, last)
}

func (s *Store) noteLoss(file string, first, last auction.Slot) error {
	s.logger.Warn("this folder may lack its newest bids; any are to be restored from other relays", "file", file)
	s.noteDamage(first, last)
	return s.SetWholeFrom(refilling)
}

// checkpoint syncs the index, and then seals the packs that it no longer needs as its log. From then on only its tally shows a loss.
func (s *Store) checkpoint() error {
	s.sealing.Lock()
	defer s.sealing.Unlock()
	var packs []*pack
	err := s.index.Write(func(*pebble.DB) error {
		packs, s.unsealed = slices.Concat(s.unsealed, s.log.takeClosed()), nil
		return s.failOn(errors.Join(s.log.prepareSpare(), s.index.CommitTallied(noteEnds)))
	})
	if err != nil || len(packs) == 0 {
		return err
	}
	return s.index.Write(func(db *pebble.DB) error {
		if len(s.unsealed) > 0 {
			return nil // the index was reopened meanwhile, and has replayed them
		}
		if err := s.failOn(s.ends.forget(packs)); err != nil {
			return err
		} else if err := s.failOn(s.files.seal(packs)); err != nil {
			return err
		}
		return kv.Commit(db, pebble.NoSync, func(batch *pebble.Batch) (err error) {
			for _, p := range packs {
				err = errors.Join(err, batch.Delete(progressKey(p.id), nil))
			}
			return err
		})
	})
}
