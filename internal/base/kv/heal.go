package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

// probeInterval is how often a failed disk is tried again.
const probeInterval = 100 * time.Millisecond

func (d *DB) healLoop(ctx context.Context) {
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case keys := <-d.corrupt:
			err = d.dropCorrupt(keys)
		case <-d.failed:
			err = d.Failure() // nil if the signal came from an earlier attempt to reopen
		}
		if err != nil {
			d.awaitDisk(ctx, err)
		}
	}
}

// awaitDisk keeps a failed database for its readers until a probe succeeds, and then opens it again.
func (d *DB) awaitDisk(ctx context.Context, cause error) {
	d.log.Error("a write failed; refusing more until the disk works again", "error", cause)
	for wait.For(ctx, probeInterval) {
		if d.probe() == nil && d.reopen(nil) == nil {
			d.log.Info("the disk works again")
			return
		}
	}
}

func (d *DB) probe() error {
	if err := d.files.MkdirAll(d.config.Dir, dirMode); err != nil {
		return err
	}
	path := d.files.PathJoin(d.config.Dir, "probe")
	file, err := d.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, 4096))
	return errors.Join(err, file.Sync(), file.Close(), d.files.Remove(path))
}

// dropCorrupt gives up a range of keys if it is still corrupt. A late report must not
// cost what has been restored since.
func (d *DB) dropCorrupt(keys pebble.KeyRange) error {
	err := d.Read(func(db *pebble.DB) error {
		return Scan(db, keys.Start, keys.End, Ascending, func(_, _ []byte) error { return nil })
	})
	if err == nil {
		err = d.checkFilters(func() bool { return true })
	}
	if !IsCorruption(err) {
		return nil
	}
	d.log.Error("a table is corrupt; dropping it, to be restored from other relays", "error", err)
	defer d.damaged()
	if d.config.DropTable == nil {
		return d.reopen(d.setAllAside)
	}
	return d.Write(func(db *pebble.DB) error { return d.config.DropTable(db, keys) })
}

func (d *DB) damaged() {
	if d.config.Damaged != nil {
		d.config.Damaged()
	}
}

// reopen closes the database if it is open, runs prepare if it is set, and recovers the database
// from the disk. It gives up the write-ahead logs if they are corrupt, and then everything.
func (d *DB) reopen(prepare func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.closeLocked(); err != nil {
		d.log.Debug("closing the failed database", "error", err)
	}
	err := d.openLocked(prepare)
	for _, giveUp := range []func() error{d.setLogsAside, d.setAllAside} {
		if !IsCorruption(err) {
			break
		}
		d.log.Error("the database is corrupt; setting files aside, to be restored from other relays", "error", err)
		d.damaged()
		err = d.openLocked(giveUp)
	}
	return err
}

func (d *DB) openLocked(prepare func() error) error {
	if prepare != nil {
		if err := prepare(); err != nil {
			return err
		}
	}
	if err := MakeDir(d.files, d.config.Dir); err != nil {
		return err
	}
	// The lock is taken apart from Open, so that a database in use is never mistaken for a corrupt one.
	lock, err := Lock(d.files, d.config.Dir)
	if err != nil {
		return err
	}
	if d.hasLostItsManifest() {
		return errors.Join(errNoManifest, lock.Close())
	}
	files := &fuse{FS: measuring{d.files, d}, onBlown: d.failed.Raise}
	options := d.config.Options.Clone()
	options.FS, options.Lock, options.Logger = files, lock, pebbleLog{d.log}
	// A flush that excises reads tables, which a blown fuse may have discarded. Pebble would retry it for ever.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// The default also wakes every 100 ms, in case more compactions may run at once. Here that is always one.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.EventListener = &pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { d.noteCorruption(files, info) },
		BackgroundError: func(err error) { d.log.Debug("maintenance failed", "error", err) },
	}
	d.checkManifest()
	db, err := pebble.Open(d.config.Dir, options)
	if err != nil {
		err = blameContents(err)
	} else if d.config.Format != "" {
		err = d.checkFormat(db)
	}
	var lost bool
	if err == nil && files.blown() == nil {
		lost, err = d.lostCommits(db)
	}
	if err == nil && lost {
		d.log.Error("the database's log or manifest is corrupt; its lost writes are to be restored from other relays")
		d.damaged()
	}
	if err == nil && files.blown() == nil && d.config.Opened != nil {
		err = d.config.Opened(db)
	}
	// Once the fuse has blown, what looks like corruption is only a discarded write.
	if err = cmp.Or(files.blown(), err); err != nil {
		if db != nil {
			_ = db.Close() // the first error says more
		}
		return errors.Join(err, lock.Close())
	}
	if d.db, d.lock, d.fuse = db, lock, files; lost {
		d.writeTally() // Opened has recorded the damage
	}
	return nil
}

var errNoManifest = fmt.Errorf("%w: it has logs or tables, but no marker that names its manifest", pebble.ErrCorruption)

// hasLostItsManifest reports whether Pebble would start a new database, and replay an old log into it without the old tables.
func (d *DB) hasLostItsManifest() bool {
	found, err := pebble.Peek(d.config.Dir, d.files)
	if err != nil || found.Exists {
		return false
	}
	names, _ := d.files.List(d.config.Dir) // nor will Pebble open it
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") || strings.HasSuffix(name, ".sst") })
}

func (d *DB) closeLocked() error {
	db := d.db
	if d.db = nil; db == nil {
		return nil
	}
	return errors.Join(db.Close(), d.lock.Close())
}

func (d *DB) noteCorruption(files *fuse, info pebble.DataCorruptionInfo) {
	if files.blown() != nil {
		return // the table's writes were discarded, and reopening forgets it
	}
	select {
	case d.corrupt <- pebble.KeyRange{Start: slices.Clone(info.Bounds.Start), End: slices.Concat(info.Bounds.End.Key, []byte{0})}:
	default: // the next read of the table reports it again
	}
}

func (d *DB) setLogsAside() error {
	names, err := d.files.List(d.config.Dir)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			err = errors.Join(err, d.setAside(d.files.PathJoin(d.config.Dir, name)))
		}
	}
	return err
}

func (d *DB) setAllAside() error { return d.setAside(d.config.Dir) }

func (d *DB) setAside(path string) error {
	return d.files.Rename(path, fmt.Sprintf("%s.corrupt-%d", path, time.Now().UnixNano()))
}

// blameContents marks a failure to open as corruption, unless the operating
// system caused it. Pebble does not mark all the ways its files can fail to parse.
func blameContents(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

// IsCorruption reports whether Pebble blames an error on the contents of its files.
func IsCorruption(err error) bool {
	return errors.Is(err, pebble.ErrCorruption) || pebble.IsCorruptionError(err)
}
