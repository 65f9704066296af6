package kv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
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
		if from = next; err == nil && next == nil {
			return d.checkFilters(rest)
		} else if err != nil || !rest() {
			return err
		}
	}
}

// checkFilters reads each whole table of a database that has filters, since no Scan reads those. It reports a corrupt one to the healer.
func (d *DB) checkFilters(rest func() bool) error {
	if policy := d.config.Options.Levels[0].FilterPolicy; policy == nil || policy == pebble.NoFilterPolicy || d.config.DropTable != nil {
		return nil
	}
	var levels [][]pebble.SSTableInfo
	var listed *pebble.DB
	err := d.Read(func(db *pebble.DB) (err error) {
		listed = db
		levels, err = db.SSTables()
		return err
	})
	for _, table := range slices.Concat(levels...) {
		if err != nil || !rest() {
			break
		}
		err = d.Read(func(db *pebble.DB) error {
			err := checkTable(d.files, d.config.Dir, table)
			if db != listed || d.fuse.blown() != nil || errors.Is(err, fs.ErrNotExist) {
				return nil //nolint:nilerr // its writes were discarded, or it is no longer in use
			} else if IsCorruption(err) {
				d.noteCorruption(d.fuse, pebble.DataCorruptionInfo{})
			}
			return err
		})
	}
	return err
}

func checkTable(files vfs.FS, dir string, table pebble.SSTableInfo) error {
	file, err := files.Open(files.PathJoin(dir, table.BackingSSTNum.String()+".sst"))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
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
	levels, unlisted := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if err == nil {
			err = checkTable(vfs.Default, dir, table)
		}
	}
	return errors.Join(err, unlisted, db.Close())
}
