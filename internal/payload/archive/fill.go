package archive

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

const (
	// settleSlots lets a slot's audit add its copies first.
	settleSlots = 3
	idlePause   = 250 * time.Millisecond
	retryPause  = 2 * time.Second
	// callLimit is for a request, besides the time that its bytes take.
	callLimit = 10 * time.Second
	// slowest is the rate below which an upload counts as failed, in bytes a second.
	slowest = 256 << 10
)

// Config is what a Filler works with.
type Config struct {
	Shelf   Shelf
	Store   *store.Store
	Network [32]byte
	// Closed returns the last slot whose auction is over.
	Closed func() auction.Slot
	// Pace is for uploads.
	Pace   pace.Pace
	Logger *slog.Logger
}

// Filler copies a store's slots to an archive. It does so as each one settles, and makes sure of it again
// before the slot is deleted, since repair may have added bids, or the archive may have been changed or emptied.
type Filler struct {
	config Config
	// Retention would delete the slots below wanted, and may delete those below secured.
	wanted, secured atomic.Uint64
	problem         atomic.Pointer[string]
}

// NewFiller returns one that is yet to be run.
func NewFiller(config Config) *Filler { return &Filler{config: config} }

// Secure asks for the slots before one to be archived, and returns how far that is known to be done. It never waits.
func (f *Filler) Secure(before auction.Slot) auction.Slot {
	f.wanted.Store(uint64(before))
	return min(before, auction.Slot(f.secured.Load()))
}

// Status returns the first slot that has yet to be archived, and why the last try failed, if it did.
func (f *Filler) Status() (next auction.Slot, problem string) {
	if failed := f.problem.Load(); failed != nil {
		problem = *failed
	}
	return f.next(), problem
}

func (f *Filler) next() auction.Slot {
	return auction.Slot(max(f.config.Store.Bookmark(store.Archived), f.secured.Load()))
}

// Run works until ctx ends.
func (f *Filler) Run(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); {
		switch worked, err := f.step(ctx); {
		case ctx.Err() != nil:
			return
		case err != nil:
			f.config.Logger.Warn("could not archive a slot; it stays on this disk", "error", err)
			f.problem.Store(new(err.Error()))
			pause = retryPause
		default:
			f.problem.Store(nil)
			if pause = idlePause; worked {
				pause = 0
			}
		}
	}
}

func (f *Filler) step(ctx context.Context) (worked bool, err error) {
	secured, worked, err := f.advance(ctx, auction.Slot(f.secured.Load()), auction.Slot(f.wanted.Load()))
	if f.secured.Store(uint64(secured)); worked || err != nil {
		return worked, err
	}
	settled := max(f.config.Closed(), settleSlots) - settleSlots
	// A clock that ran ahead may have taken the bookmark with it.
	next, worked, err := f.advance(ctx, min(f.next(), settled), settled)
	if next != f.next() {
		f.config.Store.SetBookmark(store.Archived, uint64(next))
	}
	return worked, err
}

// advance archives the first slot with bids from one up to an end, and returns where to go on.
func (f *Filler) advance(ctx context.Context, from, end auction.Slot) (next auction.Slot, worked bool, err error) {
	if from >= end {
		return from, false, nil
	}
	slot, found, err := f.config.Store.NextSlot(from)
	if err != nil {
		return from, false, err
	} else if !found || slot >= end {
		return end, false, nil
	}
	if err := f.shelve(ctx, slot); err != nil {
		return slot, false, fmt.Errorf("slot %d: %w", slot, err)
	}
	return slot + 1, true, nil
}

func (f *Filler) shelve(ctx context.Context, slot auction.Slot) error {
	folder := folderOf(f.config.Network, slot)
	listing, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	sizes, err := f.config.Shelf.List(listing, folder)
	if err != nil {
		return err
	}
	return f.config.Store.Volumes(slot, func(name string, size int64, content io.Reader) error {
		if sizes[name] == size {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, callLimit+time.Duration(size/slowest)*time.Second)
		defer cancel()
		return f.config.Shelf.Put(ctx, folder+name, size, f.config.Pace.Reader(ctx, content))
	})
}
