// Package kv runs Pebble so that a failing or corrupt disk gives errors and then heals, where
// Pebble alone would end the process. It is for data that can be had again from peers.
package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const formatKey = "format"

// Errors of a database that is sound.
var (
	ErrClosed     = errors.New("the database is closed")
	ErrUnwritable = errors.New("the disk takes no more writes")
)

// Config describes a database.
type Config struct {
	// Name is what the log calls it.
	Name string
	Dir  string
	// Format, if set, is stored under the key "format". Open refuses a database that has another.
	Format string
	// Earlier are the formats that are opened as they are, and marked as Format.
	Earlier []string
	// Blank, if set with Format, is a key that a new database is given, even if the process dies as it is made.
	Blank string
	// Options tunes Pebble. Its FS, if set, replaces the operating system's files.
	Options *pebble.Options
	// DropTable, if set, gives up the keys of a corrupt table. Otherwise the whole database starts afresh.
	DropTable func(*pebble.DB, pebble.KeyRange) error
	// Opened, if set, runs each time that the database has been opened, before any other use.
	Opened func(*pebble.DB) error
	// Damaged, if set, is called after corrupt data has been given up. It must not use the database.
	Damaged func()
	Logger  *slog.Logger
}

// DB is a Pebble database that outlives its disk's faults. After a failed write it
// serves only reads, until the disk works again. It is safe for concurrent use.
type DB struct {
	config Config
	files  vfs.FS
	log    *slog.Logger

	mu   sync.RWMutex // held for writing only to replace db
	db   *pebble.DB   // nil once closed, and after a failure to reopen
	lock *pebble.Lock
	fuse *fuse
	// tally counts the commits of CommitTallied.
	tally uint64

	failed  wait.Signal
	corrupt chan pebble.KeyRange // the keys of a table that Pebble could not read
	stop    context.CancelFunc
	healer  sync.WaitGroup
}

// Open opens a database, and creates it if there is none. It sets aside what is corrupt.
func Open(config Config) (*DB, error) {
	d := &DB{
		config: config, files: cmp.Or(config.Options.FS, vfs.Default), log: config.Logger.With("database", config.Name),
		failed: wait.NewSignal(), corrupt: make(chan pebble.KeyRange, 1),
	}
	if err := d.reopen(nil); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	d.healer.Go(func() { d.healLoop(ctx) })
	return d, nil
}

// Close waits for the work in progress. Later work, such as a peer's call, gets ErrClosed.
func (d *DB) Close() error {
	d.stop()
	d.healer.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.closeLocked()
}

// Read runs work, which may see the changes of a Write that failed.
func (d *DB) Read(work func(*pebble.DB) error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.db == nil {
		return ErrClosed
	}
	return work(d.db)
}

// Write runs work, and returns nil only if all that has been committed with pebble.Sync is on the disk.
// The database is not reopened meanwhile.
func (d *DB) Write(work func(*pebble.DB) error) error {
	return d.Read(func(db *pebble.DB) error {
		if err := d.fuse.blown(); err != nil {
			return err
		}
		return cmp.Or(work(db), d.fuse.blown())
	})
}

// Snapshot makes a copy of the database that lies in dir as the database does in root. It links the tables where it can.
func (d *DB) Snapshot(root, dir string) error {
	place, err := filepath.Rel(root, d.config.Dir)
	if err != nil || !filepath.IsLocal(place) {
		return fmt.Errorf("the database in %s is outside %s", d.config.Dir, root)
	}
	return d.Write(func(db *pebble.DB) error {
		copied := DB{config: Config{Dir: d.files.PathJoin(dir, place)}, files: d.files, log: d.log}
		tally, err := Get(db, []byte(tallyName))
		if err == nil {
			err = db.Checkpoint(copied.config.Dir, pebble.WithFlushedWAL())
		}
		if err == nil && tally != nil {
			copied.writeNote(tallyName, tally) // or damage in the copy's log would pass for its end
		}
		return err
	})
}

// Failure returns the reason why writes are refused, if they are.
func (d *DB) Failure() error { return d.Write(func(*pebble.DB) error { return nil }) }

// Fail refuses writes until the disk works again, as after a failed write of the database's own.
// It is for files that are kept beside the database, and may be called only by the work of a Write.
func (d *DB) Fail(cause error) { d.fuse.blow(cause) }

// Commit applies the changes that fill makes to a batch, all or none.
func Commit(db *pebble.DB, durability *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	batch := db.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil || batch.Empty() {
		return err
	}
	return batch.Commit(durability)
}

// Get returns a copy of a key's value, or nil if there is none.
func Get(db *pebble.DB, key []byte) ([]byte, error) {
	value, held, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer held.Close()
	return append([]byte{}, value...), nil
}

// Order is the direction of a Scan.
type Order bool

// The orders of keys.
const (
	Ascending  Order = false
	Descending Order = true
)

// ErrStop ends a Scan early, and is no error of the Scan's.
var ErrStop = errors.New("stop")

// Scan visits the keys from lower up to but not including upper. The bytes last only for the visit.
func Scan(db *pebble.DB, lower, upper []byte, order Order, visit func(key, value []byte) error) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	first, next := it.First, it.Next
	if order == Descending {
		first, next = it.Last, it.Prev
	}
	for ok := first(); ok && err == nil; ok = next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key(), value)
		}
	}
	if errors.Is(err, ErrStop) {
		err = nil
	}
	return errors.Join(err, it.Close())
}

func (d *DB) checkFormat(db *pebble.DB) error {
	format, err := Get(db, []byte(formatKey))
	switch {
	case err != nil || string(format) == d.config.Format:
		return err
	case format == nil:
		if d.config.Blank != "" {
			if err := db.Set([]byte(d.config.Blank), nil, pebble.NoSync); err != nil {
				return err
			}
		}
		return db.Set([]byte(formatKey), []byte(d.config.Format), pebble.Sync)
	case slices.Contains(d.config.Earlier, string(format)):
		return db.Set([]byte(formatKey), []byte(d.config.Format), pebble.Sync)
	}
	return fmt.Errorf("the folder is in format %s, but this version of Tollgate reads format %s: upgrade, or remove the folder to refill it from peers", format, d.config.Format)
}

// Quiet is the log for a Pebble database that a command only reads.
var Quiet pebble.Logger = pebbleLog{slog.New(slog.DiscardHandler)}

// pebbleLog takes in Pebble's lines. Behind a fuse, only its broken invariants are fatal.
type pebbleLog struct{ *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.Warn(fmt.Sprintf(format, args...)) }
func (pebbleLog) Fatalf(format string, args ...any)   { panic(fmt.Sprintf(format, args...)) }
