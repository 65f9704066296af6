package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

func (x *index) options(files *kv.Fuse) *pebble.Options {
	options := &pebble.Options{
		FS:                 files,
		Logger:             kv.Logger{Log: x.log, ErrorsAt: slog.LevelWarn},
		FormatMajorVersion: pebble.FormatValueSeparation, // pinned: part of the store's format
		CacheSize:          12 << 20,                     // memtables are charged to it too
		MemTableSize:       2 << 20,
		MaxOpenFiles:       128,
		// Start-up replays the manifest, so it is kept short.
		MaxManifestFileSize: 1 << 20,
		DisableTableStats:   true,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { x.noteCorruption(files, info) },
			BackgroundError: func(err error) { x.log.Debug("index maintenance failed", "error", err) },
		},
	}
	options.Experimental.FileCacheShards = 1
	// Entries are mostly hashes and signatures.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[0].BlockSize = 16 << 10
	options.TargetFileSizes[0] = 16 << 20
	return options
}

// reopen closes the database if it is open, and recovers it from the disk.
// It gives up the write-ahead logs if they are corrupt, and then the whole index.
func (x *index) reopen() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.closeLocked(); err != nil {
		x.log.Debug("closing the failed index", "error", err)
	}
	err := x.openLocked()
	for _, giveUp := range []func(suffix string) error{x.setLogsAside, x.setIndexAside} {
		if !kv.IsCorruption(err) {
			break
		}
		x.log.Error("the index is corrupt; setting files aside, to be restored from other relays", "error", err)
		x.damaged()
		if err = giveUp(fmt.Sprintf(".corrupt-%d", time.Now().UnixNano())); err == nil {
			err = x.openLocked()
		}
	}
	return err
}

func (x *index) openLocked() error {
	lock, err := x.takeLock()
	if err != nil {
		return err
	}
	files := &kv.Fuse{FS: x.fs}
	options := x.options(files)
	options.Lock = lock
	db, err := pebble.Open(x.dir, options)
	if cause := files.Blown(); cause != nil {
		if err == nil {
			_ = db.Close() // nothing that it does reaches the disk
		}
		return errors.Join(cause, lock.Close())
	}
	if err != nil {
		return errors.Join(blameContents(err), lock.Close())
	}
	x.db, x.fuse, x.lock = db, files, lock
	return nil
}

// takeLock takes the lock apart from Open, so that a store in use is never mistaken for a corrupt one.
func (x *index) takeLock() (*pebble.Lock, error) {
	if err := makeDirSynced(x.fs, x.dir); err != nil {
		return nil, err
	}
	lock, err := pebble.LockDirectory(x.dir, x.fs)
	if err != nil {
		return nil, fmt.Errorf("is another relay using it? %w", err)
	}
	return lock, nil
}

// blameContents marks a failure to open as corruption, unless the operating
// system caused it. Pebble does not mark all the ways its files can fail to parse.
func blameContents(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

func (x *index) setLogsAside(suffix string) error {
	names, err := x.fs.List(x.dir)
	for _, name := range names {
		if path := x.fs.PathJoin(x.dir, name); strings.HasSuffix(name, ".log") {
			err = errors.Join(err, x.fs.Rename(path, path+suffix))
		}
	}
	return err
}

func (x *index) setIndexAside(suffix string) error { return x.fs.Rename(x.dir, x.dir+suffix) }

func (x *index) noteCorruption(files *kv.Fuse, info pebble.DataCorruptionInfo) {
	if files.Blown() != nil {
		return // the table's writes were discarded, and reopening forgets it
	}
	select {
	case x.corrupt <- pebble.KeyRange{Start: slices.Clone(info.Bounds.Start), End: slices.Concat(info.Bounds.End.Key, []byte{0})}:
	default: // the next read of the table reports it again
	}
}

// dropCorrupt drops a range of keys if it is still corrupt. A late report must not
// cost the bids that have been restored since.
func (x *index) dropCorrupt(keys pebble.KeyRange) error {
	if !kv.IsCorruption(x.iterate(keys.Start, keys.End, readAll)) {
		return nil
	}
	x.log.Error("a table of the index is corrupt; dropping its bids, to be restored from other relays")
	defer x.damaged()
	return x.excise(keys)
}

func readAll(it *pebble.Iterator) error {
	for ok := it.First(); ok; ok = it.Next() {
		if _, err := it.ValueAndErr(); err != nil {
			return err
		}
	}
	return nil
}

// failure returns the reason why the index cannot be written until it is reopened.
func (x *index) failure() error {
	return x.use(func(*pebble.DB) error { return x.fuse.Blown() })
}

func (x *index) close() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.closeLocked()
}

func (x *index) closeLocked() error {
	if x.db == nil {
		return nil
	}
	db := x.db
	x.db = nil
	return errors.Join(db.Close(), x.lock.Close())
}
