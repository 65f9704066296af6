// Package store keeps bids and their payloads on disk.
//
// A bid is appended to its slot's pack file, as one checksummed record with one sync. Packs are
// written once and never compacted. A Pebble index says where each bid lies. It is synced only
// now and then, since the packs that are still open can be replayed into it.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// DefaultReserve is the free space below which Put refuses, unless Options sets another.
const DefaultReserve = 512 << 20

// Errors that callers can act on.
var (
	ErrNotFound = errors.New("the bid is not on this disk")
	ErrCorrupt  = errors.New("the bid was corrupt on this disk and has been dropped")
	ErrConflict = errors.New("the bid is already stored with another payload")
	ErrFull     = errors.New("the disk is nearly full: free some space or set a retention period")
	ErrBusy     = errors.New("too many writes are waiting for the disk")
	ErrClosed   = kv.ErrClosed
)

// Options tune a Store. The zero value is ready to use.
type Options struct {
	// Network identifies the chain. Open refuses a store that was written for another.
	Network [32]byte
	Logger  *slog.Logger
	// Fault is called before each sync. It can sleep or fail to imitate a bad disk.
	Fault func() error
	// Reserve is the free space, in bytes, that Put leaves for other writes.
	Reserve uint64
	// KeepFrom has Open begin with Abandon, in a way that works on a disk with no byte free.
	KeepFrom auction.Slot
	// FS replaces the operating system's files.
	FS vfs.FS
}

// checkpointDelay is how long a change to the index may stay unsynced.
const checkpointDelay = time.Second

// Store is one relay's bids. It is safe for concurrent use, and no read waits for a write.
type Store struct {
	files   files
	marker  string
	logger  *slog.Logger
	reserve uint64

	log    *log
	ends   ends
	index  *kv.DB
	growth growth

	deltaRoots   *lru.Cache[auction.Hash, auction.Hash]
	waiting      chan *put
	waitingBytes *semaphore.Weighted
	writer       chan struct{} // full while somebody is the log's writer

	// excising is shared by those who make seals.
	excising sync.RWMutex

	sealing sync.Mutex
	// unsealed is the packs that were replayed when the index was last opened.
	unsealed []*pack

	// vouchesFrom moves before a deletion begins, and keepsFrom once it is complete.
	vouchesFrom, keepsFrom atomic.Uint64
	expiredBelow           atomic.Uint64

	damage    damage
	unchecked atomic.Bool
	whole     wholeness
	kept      keeping
	raising   sync.Mutex
	bookmarks bookmarks
	cursors   cursors

	written, damaged wait.Signal
	stop             context.CancelFunc
	checkpoints      sync.WaitGroup
}

// Open opens the store in dir, and creates it if there is none. Corrupt data
// does not stop it: what cannot be read is set aside and reported by Damaged.
func Open(dir string, options Options) (*Store, error) {
	s := &Store{
		files:        files{withFault(cmp.Or(options.FS, vfs.Default), options.Fault), dir},
		logger:       cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		reserve:      cmp.Or(options.Reserve, DefaultReserve),
		growth:       growth{since: time.Now()},
		deltaRoots:   lru.NewCache[auction.Hash, auction.Hash](maxWaitingPuts),
		waiting:      make(chan *put, maxWaitingPuts),
		waitingBytes: semaphore.NewWeighted(maxWaitingBytes),
		writer:       make(chan struct{}, 1),
		damage:       damage{unreadable: map[uint64]auction.Slot{}},
		written:      wait.NewSignal(),
		damaged:      wait.NewSignal(),
	}
	s.marker = s.files.PathJoin(dir, chainMarker(options.Network))
	s.log = &log{files: s.files, ends: &s.ends, out: newAppender()}
	if err := s.open(options); err != nil {
		s.log.abandon()
		s.ends.close()
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.checkpoints.Go(func() { s.checkpointLoop(ctx) })
	return s, nil
}

// prepare lays the folder out. It holds the index's lock, so that it changes nothing under a running relay.
func (s *Store) prepare(options Options) error {
	names, err := s.files.checkMarkers(options.Network)
	if err != nil {
		return err
	}
	if _, err := s.files.Stat(s.files.indexDir()); err == nil {
		lock, err := kv.Lock(s.files.FS, s.files.indexDir())
		if errors.Is(err, syscall.ENOSPC) && options.KeepFrom > 0 {
			_ = s.files.makeRoom(options.KeepFrom) // even the lock's file needs room
			lock, err = kv.Lock(s.files.FS, s.files.indexDir())
		}
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	s.whole.read(names)
	s.kept.read(names)
	s.unchecked.Store(slices.Contains(names, uncheckedMarker))
	// Only the index knows what the sealed packs hold.
	if index, err := pebble.Peek(s.files.indexDir(), s.files.FS); hadIndex(names) && (errors.Is(err, fs.ErrNotExist) || err == nil && !index.Exists) {
		if err := errors.Join(s.ForgetKept(), s.SetWholeFrom(refilling)); err != nil {
			return err
		}
	}
	if options.KeepFrom > 0 {
		_ = errors.Join(s.ForgetKept(), s.SetWholeFrom(refilling)) // Abandon tries both again, and reports what is left
		_ = s.files.makeRoom(options.KeepFrom)
	}
	if s.WholeFrom() == refilling {
		s.Doubt()
	}
	return s.files.layOut(options.Network, names)
}

func (s *Store) open(options Options) (err error) {
	if err := s.prepare(options); err != nil {
		return err
	}
	s.index, err = kv.Open(kv.Config{
		Name: "bids", Dir: s.files.indexDir(), Options: indexOptions(s.files.FS),
		DropTable: s.dropTable, Opened: s.recover, Damaged: s.noteIndexDamage, Logger: s.logger,
	})
	if err != nil {
		return err
	}
	s.expiredBelow.Store(s.Bookmark(expired))
	if err := s.Abandon(options.KeepFrom); err != nil {
		s.logger.Warn("could not delete old bids", "error", err)
	}
	return nil
}

// checkpointLoop ignores failures, since the index logs them and heals.
func (s *Store) checkpointLoop(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			_ = s.checkpoint()
			return
		case <-s.written:
			if wait.For(ctx, checkpointDelay) {
				_ = s.checkpoint()
			}
		}
	}
}

// Close waits for the write in progress and releases the files.
func (s *Store) Close() error {
	s.stop()
	s.checkpoints.Wait()
	defer s.ends.close()
	defer s.log.abandon()
	return s.index.Close()
}

// Disown raises VouchesFrom ahead of a deletion. Like DeleteBefore, it is for one caller at a time.
func (s *Store) Disown(before auction.Slot) {
	s.vouchesFrom.Store(max(uint64(before), s.vouchesFrom.Load()))
}

// Reown undoes Disown, as a restart does, so that the slots that were deleted may be given bids again.
func (s *Store) Reown() {
	s.keepsFrom.Store(0)
	s.vouchesFrom.Store(0)
}

// DeleteBefore deletes every bid of an earlier slot.
func (s *Store) DeleteBefore(slot auction.Slot) error {
	if slot <= s.KeepsFrom() {
		return nil
	}
	s.Disown(slot)
	if slot > s.ExpiredBelow() {
		s.expiredBelow.Store(uint64(slot))
		s.SetBookmark(expired, uint64(slot))
	}
	s.writer <- struct{}{}
	s.log.trim(slot)
	<-s.writer
	// The packs go even if the index takes no writes, since a full disk may be why.
	err := s.checkpoint() // an excision could outlast the bookmarks that explain it
	err = errors.Join(err, s.index.Write(func(db *pebble.DB) error { return s.deleteEntriesBefore(db, slot) }))
	if err := errors.Join(err, s.checkpoint(), s.files.deleteBefore(slot)); err != nil {
		return err
	}
	s.keepsFrom.Store(uint64(slot))
	return nil
}

// KeepsFrom returns the slot last given to DeleteBefore since Open, or zero.
func (s *Store) KeepsFrom() auction.Slot { return auction.Slot(s.keepsFrom.Load()) }

// VouchesFrom is KeepsFrom, but counts a deletion that is due, under way or has failed part way.
func (s *Store) VouchesFrom() auction.Slot { return auction.Slot(s.vouchesFrom.Load()) }

// ExpiredBelow returns the highest slot before which a deletion has begun, in this run or an earlier one.
func (s *Store) ExpiredBelow() auction.Slot { return auction.Slot(s.expiredBelow.Load()) }
