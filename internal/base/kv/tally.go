package kv

import (
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage in its newest log for a write that a crash cut short, and drops all that follows without a word.
// So commits are counted twice under this name: in a key, and then in a file. A file that is ahead proves a loss.
// It is never synced, as one that is behind does no harm.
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

// checkManifest puts the file ahead if the manifest does not read to its end. Pebble would take that for a torn
// write too, and forget a whole flush, while the newest log still had the right count.
func (d *DB) checkManifest() {
	found, err := pebble.Peek(d.config.Dir, d.files)
	if err != nil || !found.Exists || d.readTally() == 0 {
		return
	}
	file, err := d.files.Open(found.ManifestFilename)
	if err != nil {
		return // nor will Pebble open it
	}
	defer file.Close()
	for edits := record.NewReader(file, 0); err == nil; {
		var edit io.Reader
		if edit, err = edits.Next(); err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
	}
	if !errors.Is(err, io.EOF) && !IsDiskFault(err) {
		d.tally = math.MaxUint64
		d.writeTally()
	}
}

// lostCommits reports whether a database that has just been opened has fewer commits than were synced.
func (d *DB) lostCommits(db *pebble.DB) (bool, error) {
	counted, err := Get(db, []byte(tallyName))
	d.tally = decodeTally(counted)
	return d.readTally() > d.tally, err
}

func (d *DB) readTally() uint64 {
	file, err := d.files.Open(d.files.PathJoin(d.config.Dir, tallyName))
	if err != nil {
		return 0
	}
	defer file.Close()
	encoded, _ := io.ReadAll(file) // a part decodes as 0
	return decodeTally(encoded)
}

func (d *DB) writeTally() {
	file, err := d.files.OpenReadWrite(d.files.PathJoin(d.config.Dir, tallyName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(encodeTally(d.tally), 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		d.log.Debug("cannot count a commit", "error", err)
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
