package kv

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ScrubStep is about how many bytes Scrub reads between two rests.
const ScrubStep = 64 << 10

// Scrub reads every key, so that corruption is given up while peers can still restore it. It ends early if rest returns false.
func (d *DB) Scrub(rest func() bool) error {
	var from []byte
	for {
		var next []byte
		read := 0
		err := d.Read(func(db *pebble.DB) error {
			return Scan(db, from, nil, Ascending, func(key, value []byte) error {
				if read >= ScrubStep {
					next = slices.Clone(key)
					return ErrStop
				}
				read += len(key) + len(value)
				return nil
			})
		})
		if from = next; err != nil || next == nil || !rest() {
			return err
		}
	}
}

var errLostCommits = fmt.Errorf("%w: its log has lost writes", pebble.ErrCorruption)

// CheckCopy reads all of what Snapshot has made, and fails unless it is whole. A folder with no database passes.
func CheckCopy(dir string) error {
	if found, err := pebble.Peek(dir, vfs.Default); err != nil || !found.Exists {
		return err
	}
	db, err := pebble.Open(dir, &pebble.Options{
		ReadOnly: true, Logger: Quiet,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // by default it is fatal
	})
	if err != nil {
		return blameContents(err)
	}
	copied := DB{config: Config{Dir: dir}, files: vfs.Default}
	lost, err := copied.lostCommits(db)
	if err == nil && lost {
		err = errLostCommits
	} else if err == nil {
		err = Scan(db, nil, nil, Ascending, func(_, _ []byte) error { return nil })
	}
	return errors.Join(err, db.Close())
}
