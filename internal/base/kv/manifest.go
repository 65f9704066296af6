package kv

import (
	"errors"
	"io"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a manifest that ends early for a torn write, and forgets whole flushes, while the newest log still has the right tally.
// One that ends between two records even looks sound. So this file has how much of which manifest has been synced. Like the tally's, it may be behind.
const syncedName = "tally.manifest"

// checkManifest puts the tally's file ahead if the manifest may have lost a record.
func (d *DB) checkManifest() {
	found, err := pebble.Peek(d.config.Dir, d.files)
	if err != nil || !found.Exists {
		return
	}
	readable, err := d.readManifest(found.ManifestFilename)
	if IsDiskFault(err) {
		return // nor will Pebble open it
	}
	synced, isOfIt := strings.CutPrefix(string(d.readNote(syncedName)), d.files.PathBase(found.ManifestFilename))
	if isOfIt && readable < decodeTally([]byte(synced)) || err != nil && d.readTally() > 0 {
		d.tally = math.MaxUint64
		d.writeTally()
	}
}

// readManifest returns the length of the records that can be read, and why the rest cannot.
func (d *DB) readManifest(path string) (readable uint64, err error) {
	file, err := d.files.Open(path)
	if err != nil {
		return math.MaxUint64, nil //nolint:nilerr // nor will Pebble open it
	}
	defer file.Close()
	for edits := record.NewReader(file, 0); ; readable = uint64(edits.Offset()) { //nolint:gosec // not negative
		edit, err := edits.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if errors.Is(err, io.EOF) {
			return readable, nil
		} else if err != nil {
			return readable, err
		}
	}
}

// measuring is the file system under the fuse. It notes each sync of a manifest.
type measuring struct {
	vfs.FS
	db *DB
}

func (m measuring) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	if name := m.PathBase(path); err == nil && strings.HasPrefix(name, "MANIFEST-") {
		file = &manifestFile{File: file, name: name, db: m.db}
	}
	return file, err
}

func (m measuring) Unwrap() vfs.FS { return m.FS }

type manifestFile struct {
	vfs.File
	name   string
	length uint64
	db     *DB
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.length += uint64(len(data)) // after a failure the fuse lets no sync through
	return f.File.Write(data)
}

func (f *manifestFile) Sync() error {
	err := f.File.Sync()
	if err == nil {
		f.db.writeNote(syncedName, append([]byte(f.name), encodeTally(f.length)...))
	}
	return err
}
