package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

var nextPackKey = []byte{bookmarkPrefix, byte(nextPack)}

// recover runs whenever the index has been opened. It adds what only the open packs hold, and seals them.
func (s *Store) recover(db *pebble.DB) error {
	s.log.abandon()
	names, err := s.files.List(s.files.openDir())
	if err != nil {
		return err
	}
	if id, _ := kv.Get(db, nextPackKey); len(id) == 8 { // the index reports its own damage
		if next := binary.BigEndian.Uint64(id); next != 0 && !slices.Contains(names, fmt.Sprintf(openName, next)) {
			if err := s.noteLoss(next); err != nil {
				return err
			}
		}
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
	s.unsealed = replayed
	s.written.Raise()
	return s.log.prepareSpare()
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
		if hasEntryFrom(file, p) {
			if err := s.noteLoss(p.id); err != nil {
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

// hasEntryFrom reports whether a record was written to its end, beyond what could be replayed. It may then have been synced.
func hasEntryFrom(file vfs.File, p *pack) bool {
	info, err := file.Stat()
	for offset := p.size; err == nil && int64(offset) < min(info.Size(), 2*maxPackSize); offset += blockSize {
		if e, _, _ := readRecord(reader{file}, p.id, offset); e != nil {
			return true
		}
	}
	return false
}

func (s *Store) noteLoss(pack uint64) error {
	s.logger.Warn("this folder may lack its newest bids; any are to be restored from other relays", "pack", fmt.Sprintf(openName, pack))
	return s.SetWholeFrom(refilling)
}

// checkpoint syncs the index, and then seals the packs that it no longer needs as its log.
func (s *Store) checkpoint() error {
	s.sealing.Lock()
	defer s.sealing.Unlock()
	var packs []*pack
	err := s.index.Write(func(db *pebble.DB) error {
		packs, s.unsealed = slices.Concat(s.unsealed, s.log.takeClosed()), nil
		return s.failOn(errors.Join(s.log.prepareSpare(), db.Set(nextPackKey, binary.BigEndian.AppendUint64(nil, s.log.spareID()), pebble.Sync)))
	})
	if err != nil || len(packs) == 0 {
		return err
	}
	return s.index.Write(func(db *pebble.DB) error {
		if len(s.unsealed) > 0 {
			return nil // the index was reopened meanwhile, and has replayed them
		}
		if err := s.failOn(s.files.seal(packs)); err != nil {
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
