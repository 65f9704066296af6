package kv

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage in its newest log for a write that a crash cut short, and drops all that follows without a word.
// So commits are counted twice under this name: in a key, and then in a file. A file that is ahead proves a loss.
// It is synced too, or a loss of power would hide damage to the last commits.
const tallyName = "tally"

// CommitTallied is a synced Commit whose loss would count as damage. Only the work of a Write may call it, and one at a time.
func (d *DB) CommitTallied(fill func(*pebble.Batch) error) error {
	next := d.tally
	err := Commit(d.db, pebble.Sync, func(batch *pebble.Batch) error {
		if err := fill(batch); err != nil || batch.Empty() {
			return err
		}
		next++
		return batch.Set([]byte(tallyName), encodeTally(next), nil)
	})
	if err == nil && next != d.tally && d.fuse.blown() == nil {
		d.tally = next
		d.writeTally()
	}
	return err
}

// lostCommits reports whether a database that has just been opened has fewer commits than were synced.
func (d *DB) lostCommits(db *pebble.DB) (bool, error) {
	counted, err := Get(db, []byte(tallyName))
	d.tally = decodeTally(counted)
	return d.readTally() > d.tally, err
}

func (d *DB) readTally() uint64 { return decodeTally(d.readNote(tallyName)) }

func (d *DB) writeTally() { d.writeNote(tallyName, encodeTally(d.tally)) }

func (d *DB) readNote(name string) []byte {
	file, err := d.files.Open(d.files.PathJoin(d.config.Dir, name))
	if err != nil {
		return nil
	}
	defer file.Close()
	note, _ := io.ReadAll(file) // a part decodes as 0
	return note
}

// writeNote overwrites a small file beside the database.
func (d *DB) writeNote(name string, note []byte) {
	file, err := d.files.OpenReadWrite(d.files.PathJoin(d.config.Dir, name), vfs.WriteCategoryUnspecified)
	if err == nil {
		before, unknown := file.Stat()
		isNew := unknown != nil || before.Size() == 0
		_, err = file.WriteAt(note, 0)
		if err = errors.Join(err, file.SyncData(), file.Close()); isNew {
			err = errors.Join(err, SyncDir(d.files, d.config.Dir))
		}
	}
	if err != nil {
		d.log.Debug("cannot count a write", "file", name, "error", err)
	}
}

// encodeTally follows a count with its complement, so that a torn file counts nothing.
func encodeTally(count uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, count), ^count)
}

func decodeTally(encoded []byte) uint64 {
	if len(encoded) != 16 || binary.BigEndian.Uint64(encoded) != ^binary.BigEndian.Uint64(encoded[8:]) {
		return 0
	}
	return binary.BigEndian.Uint64(encoded)
}
