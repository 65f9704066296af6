// Package kv runs Pebble so that a failing or corrupt disk gives errors, where
// Pebble alone would end the process.
//
// A DB is for data that can be had again from peers: the registrations and the
// ledger. The index of bids is too costly to start afresh, so it uses only the Fuse.
package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	formatKey = "format"
	// damagedMark is a file that asks for the database to be emptied when it is next opened.
	damagedMark = "DAMAGED"
)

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
	// Format is stored under the key "format". Open refuses a database that has another.
	Format string
	// Options tunes Pebble. Its FS, if set, replaces the operating system's files.
	Options *pebble.Options
	// Opened, if set, runs each time that the database has been opened, before any other use.
	Opened func(*pebble.DB) error
	Logger *slog.Logger
}

// DB is a Pebble database that outlives its disk's faults. After a failed write it
// serves only reads, until the disk works again. It is safe for concurrent use.
type DB struct {
	config Config
	files  vfs.FS

	mu   sync.RWMutex // held for writing only to replace db
	db   *pebble.DB   // nil once closed, and after a failure to reopen
	fuse *Fuse

	failed wait.Signal
	stop   context.CancelFunc
	healer sync.WaitGroup
}

// Open opens a database, and creates it if there is none. It empties one that is corrupt.
func Open(config Config) (*DB, error) {
	d := &DB{config: config, files: cmp.Or(config.Options.FS, vfs.Default), failed: wait.NewSignal()}
	if err := d.reopen(); err != nil {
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
func (d *DB) Write(work func(*pebble.DB) error) error {
	return d.Read(func(db *pebble.DB) error { return d.fuse.Checked(func() error { return work(db) }) })
}

func (d *DB) healLoop(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.failed:
			d.heal(ctx)
		}
	}
}

// heal keeps a failed database for its readers until a probe succeeds, and then opens it again.
func (d *DB) heal(ctx context.Context) {
	cause := d.Write(func(*pebble.DB) error { return nil })
	if cause == nil {
		return // the signal came from an attempt to reopen it
	}
	d.config.Logger.Error("a write to the "+d.config.Name+" failed; refusing more until the disk works again", "error", cause)
	for wait.For(ctx, ProbeInterval) {
		if d.files.MkdirAll(d.config.Dir, 0o755) == nil && Probe(d.files, d.config.Dir) == nil && d.reopen() == nil {
			d.config.Logger.Info("the " + d.config.Name + " takes writes again")
			return
		}
	}
}

// reopen closes the database if it is open, and recovers it from the disk.
func (d *DB) reopen() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = d.closeLocked() // it has failed already
	if _, err := d.files.Stat(d.markPath()); err != nil {
		if err := d.openLocked(); !IsCorruption(err) {
			return err
		}
	}
	d.config.Logger.Warn("rebuilding a corrupt "+d.config.Name, "dir", d.config.Dir)
	if err := d.files.RemoveAll(d.config.Dir); err != nil {
		return err
	}
	return d.openLocked()
}

func (d *DB) openLocked() error {
	fuse := &Fuse{FS: d.files, OnBlown: d.failed.Raise}
	options := d.config.Options.Clone()
	options.FS, options.Logger = fuse, Logger{Log: d.config.Logger, ErrorsAt: slog.LevelError}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { d.noteCorruption(fuse) }}
	db, err := pebble.Open(d.config.Dir, options)
	if err == nil {
		err = d.checkFormat(db)
	}
	if err == nil && d.config.Opened != nil {
		err = d.config.Opened(db)
	}
	// Once the fuse has blown, what looks like corruption is only a discarded write.
	if err = cmp.Or(fuse.Blown(), err); err != nil {
		if db != nil {
			_ = db.Close() // the first error says more
		}
		return err
	}
	d.db, d.fuse = db, fuse
	return nil
}

func (d *DB) closeLocked() error {
	db := d.db
	if d.db = nil; db == nil {
		return nil
	}
	return db.Close()
}

func (d *DB) checkFormat(db *pebble.DB) error {
	format, held, err := db.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return db.Set([]byte(formatKey), []byte(d.config.Format), pebble.Sync)
	} else if err != nil {
		return err
	}
	defer held.Close()
	if string(format) != d.config.Format {
		return fmt.Errorf("the folder is in format %s, but this version of Tollgate reads format %s: upgrade, or remove the folder to refill it from peers", format, d.config.Format)
	}
	return nil
}

func (d *DB) markPath() string { return d.files.PathJoin(d.config.Dir, damagedMark) }

func (d *DB) noteCorruption(fuse *Fuse) {
	if fuse.Blown() != nil {
		return // the table's writes were discarded, and reopening forgets it
	}
	mark, err := d.files.Create(d.markPath(), vfs.WriteCategoryUnspecified)
	d.config.Logger.Error("the "+d.config.Name+" is corrupt: restart this relay to rebuild it", "marked", err == nil && mark.Close() == nil)
}

// IsCorruption reports whether Pebble blames an error on the contents of its files.
func IsCorruption(err error) bool {
	return errors.Is(err, pebble.ErrCorruption) || pebble.IsCorruptionError(err)
}
