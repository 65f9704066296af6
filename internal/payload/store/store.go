// Package store keeps bids and their payloads on disk.
//
// Bids live in a Pebble index. Payload bytes, which are written once and never
// updated, are appended to pack files beside it, so no compaction ever copies
// them. A bid enters the index only after its pieces are synced.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	ErrClosed   = errors.New("the store is closed")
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
	// FS replaces the operating system's files.
	FS vfs.FS
}

// Store is one relay's bids. It is safe for concurrent use.
type Store struct {
	dir     string
	fs      vfs.FS
	log     *slog.Logger
	reserve uint64

	index  *index
	packs  *packs
	growth growth

	puts         chan *put
	waitingBytes *semaphore.Weighted

	keepsFrom atomic.Uint64
	highest   atomic.Uint64
	raising   sync.Mutex // orders writes of the highest slot

	failure atomic.Pointer[error] // set from a failed write until the disk works again
	failed  wait.Signal
	damaged wait.Signal

	closing   chan struct{}
	closeOnce sync.Once
	workers   sync.WaitGroup
}

// Open opens the store in dir, and creates it if there is none. Corrupt data
// does not stop it: what cannot be read is set aside and reported by Damaged.
func Open(dir string, options Options) (*Store, error) {
	s := &Store{
		dir:          dir,
		fs:           withFault(cmp.Or(options.FS, vfs.Default), options.Fault),
		log:          cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		reserve:      cmp.Or(options.Reserve, DefaultReserve),
		growth:       growth{since: time.Now()},
		puts:         make(chan *put, maxWaitingPuts),
		waitingBytes: semaphore.NewWeighted(maxWaitingBytes),
		failed:       wait.NewSignal(),
		damaged:      wait.NewSignal(),
		closing:      make(chan struct{}),
	}
	if err := s.open(options.Network); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	s.workers.Go(s.writeLoop)
	s.workers.Go(s.healLoop)
	return s, nil
}

func (s *Store) open(network [32]byte) error {
	if err := checkIdentity(s.fs, s.dir, network); err != nil {
		return err
	}
	s.packs = &packs{fs: s.fs, dir: s.fs.PathJoin(s.dir, "packs")}
	if err := makeDirSynced(s.fs, s.packs.dir); err != nil {
		return err
	}
	s.index = newIndex(s.fs, s.fs.PathJoin(s.dir, "index"), s.log, s.damaged.Raise)
	if err := s.index.reopen(); err != nil {
		return err
	}
	highest, err := s.index.highestSlot()
	if err != nil && !kv.IsCorruption(err) {
		return errors.Join(err, s.index.close())
	}
	s.highest.Store(uint64(highest))
	return nil
}

// Close waits for the write in progress and releases the files.
func (s *Store) Close() error {
	s.closeOnce.Do(func() { close(s.closing) })
	s.workers.Wait()
	s.packs.closeAll()
	return s.index.close()
}

// HighestSlot returns the highest slot ever given to SetHighestSlot.
func (s *Store) HighestSlot() auction.Slot { return auction.Slot(s.highest.Load()) }

// SetHighestSlot raises the highest slot, and returns once that is synced. It
// does not queue behind payloads, and may use the space that Put leaves.
func (s *Store) SetHighestSlot(slot auction.Slot) error {
	s.raising.Lock()
	defer s.raising.Unlock()
	if slot <= s.HighestSlot() {
		return nil
	}
	if err := s.watch(s.index.setHighestSlot(slot)); err != nil {
		return err
	}
	s.highest.Store(uint64(slot))
	return nil
}

// DeleteBefore deletes every bid of an earlier slot.
func (s *Store) DeleteBefore(slot auction.Slot) error {
	if slot <= s.KeepsFrom() {
		return nil
	}
	if err := s.watch(s.index.deleteBefore(slot)); err != nil {
		return err
	}
	if err := s.packs.deleteBefore(slot); err != nil {
		return err
	}
	s.keepsFrom.Store(uint64(slot))
	return nil
}

// KeepsFrom returns the slot last given to DeleteBefore since Open, or zero.
func (s *Store) KeepsFrom() auction.Slot { return auction.Slot(s.keepsFrom.Load()) }

// Damaged receives a value after bids have been dropped as corrupt. It is
// meant for one reader, which should have them copied back from other relays.
func (s *Store) Damaged() <-chan struct{} { return s.damaged }
