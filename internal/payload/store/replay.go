package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

// recover runs whenever the index has been opened. It adds what only the open packs hold, and seals them.
func (s *Store) recover(db *pebble.DB) error {
	s.log.abandon()
	names, err := s.files.List(s.files.openDir())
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
		if batch.Empty() {
			return nil
		}
		// The process may have died between a write and its sync.
		return errors.Join(file.SyncData(), writeProgress(batch, p))
	})
}

// checkpoint syncs the index, and then seals the packs that it no longer needs as its log.
func (s *Store) checkpoint() error {
	s.sealing.Lock()
	defer s.sealing.Unlock()
	var packs []*pack
	err := s.index.Write(func(db *pebble.DB) error {
		packs, s.unsealed = slices.Concat(s.unsealed, s.log.takeClosed()), nil
		return s.failOn(errors.Join(s.log.prepareSpare(), db.LogData(nil, pebble.Sync)))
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
