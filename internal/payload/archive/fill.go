package archive

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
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
	// maxPatience is the longest wait for a second look.
	maxPatience = time.Minute
	// callLimit is for a request, besides the time that its bytes take.
	callLimit = 10 * time.Second
	// slowest is the rate below which an upload counts as failed, in bytes a second.
	slowest = 256 << 10
	// maxSlip is how many slots the archive may lose on the chain before that is reported.
	maxSlip = 8
	// maxHung is how many calls may hang before no more are made.
	maxHung = 4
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
	reader *Reader
	// own is checked for this relay's retention, and shown for other relays', which may come long before.
	own, shown check
	problem    atomic.Pointer[string]
	// leastLag is the closest that this archive has been to the chain, in slots. One that is still gaining is not too slow.
	leastLag atomic.Uint64
	calls    chan struct{}
	// recognized is set once this run has checked that the bookmark is this archive's. Only Run uses it.
	recognized bool
	// witnessPath is empty until this run has met the witness. Only Run uses it.
	witnessPath string
}

// check is a pass that makes sure of the slots before wanted, and has got as far as its cursor.
type check struct {
	*store.Cursor
	wanted atomic.Uint64
}

// NewFiller returns one that is yet to be run.
func NewFiller(config Config) *Filler {
	f := &Filler{config: config, reader: NewReader(config.Shelf, config.Network), calls: make(chan struct{}, maxHung)}
	f.own.Cursor, f.shown.Cursor = config.Store.NewCursor(), config.Store.NewCursor()
	f.leastLag.Store(math.MaxInt64)
	return f
}

// Secure asks for the slots before one to be archived, and returns how far that is known to be done. It never waits.
func (f *Filler) Secure(before auction.Slot) auction.Slot {
	f.own.wanted.Store(uint64(before))
	return min(before, f.own.At())
}

// Show is Secure on behalf of another relay. It is for one caller at a time.
func (f *Filler) Show(before auction.Slot) auction.Slot {
	f.shown.wanted.Store(max(f.shown.wanted.Load(), uint64(min(before, f.config.Closed()))))
	return min(before, max(f.own.At(), f.shown.At()))
}

// Status returns the first slot that has yet to be archived, and why the archive is failing, if it is.
func (f *Filler) Status() (next auction.Slot, problem string) {
	if failed := f.problem.Load(); failed != nil {
		problem = *failed
	} else if lag := f.lag(); lag > f.leastLag.Load()+maxSlip {
		problem = fmt.Sprintf("as fast as bids come: it is %d slots behind", lag)
	}
	return f.next(), problem
}

func (f *Filler) next() auction.Slot {
	return max(auction.Slot(f.config.Store.Bookmark(store.Archived)), f.own.At())
}

func (f *Filler) settled() auction.Slot { return max(f.config.Closed(), settleSlots) - settleSlots }

func (f *Filler) lag() uint64 {
	next := f.next()
	return uint64(max(f.settled(), next) - next)
}

// Run works until ctx ends.
func (f *Filler) Run(ctx context.Context) {
	if f.config.Store.Bookmark(store.WitnessName) == 0 {
		f.startOver()
	}
	// An archive gets a second look, ever later, so one that is slow to show an object is not filled again without end.
	patience, missedBefore := retryPause, false
	for pause := time.Duration(0); wait.For(ctx, pause); {
		worked, err := f.step(ctx)
		missed := errors.Is(err, errAnother)
		switch {
		case ctx.Err() != nil:
			return
		case missed && !missedBefore:
			f.distrust()
			pause = patience
		case missed:
			f.config.Logger.Warn("filling the archive from the start", "because", err)
			f.startOver()
			pause, patience = 0, min(2*patience, maxPatience)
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
		missedBefore = missed
	}
}

func (f *Filler) step(ctx context.Context) (worked bool, err error) {
	defer func() { f.leastLag.Store(min(f.leastLag.Load(), f.lag())) }()
	if !f.recognized {
		if err := f.recognize(ctx); err != nil {
			return false, fmt.Errorf("slot %d: %w", f.next(), err)
		}
		f.recognized = true
	}
	for _, c := range []*check{&f.own, &f.shown} {
		c.Advance(func(from auction.Slot) (next auction.Slot) {
			next, worked, err = f.advance(ctx, max(from, f.own.At()), auction.Slot(c.wanted.Load()), true)
			return next
		})
		if worked || err != nil {
			return worked, err
		}
	}
	settled := f.settled()
	// A clock that ran ahead may have taken the bookmark with it.
	next, worked, err := f.advance(ctx, min(f.next(), settled), settled, false)
	if next != f.next() {
		f.config.Store.SetBookmark(store.Archived, uint64(next))
	}
	return worked, err
}

// advance archives the first slot with bids from one up to an end, and returns where to go on. Due is set if a deletion waits for it.
func (f *Filler) advance(ctx context.Context, from, end auction.Slot, due bool) (next auction.Slot, worked bool, err error) {
	if from >= end {
		return from, false, nil
	}
	slot, found, err := f.config.Store.NextSlot(from)
	if err != nil {
		return from, false, err
	} else if !found || slot >= end {
		return end, false, nil
	}
	if err := f.shelve(ctx, slot, due); err != nil {
		return slot, false, fmt.Errorf("slot %d: %w", slot, err)
	}
	return slot + 1, true, nil
}

func (f *Filler) list(ctx context.Context, slot auction.Slot) (map[string]int64, error) {
	return list(ctx, f.calls, f.config.Shelf, folderOf(f.config.Network, slot))
}

func (f *Filler) shelve(ctx context.Context, slot auction.Slot, due bool) error {
	disk := f.config.Store
	sizes, err := f.list(ctx, slot)
	if err != nil {
		return err
	}
	eachMissing := func(add func(name string, size int64, content func() io.Reader) error) error {
		return disk.Volumes(slot, func(name string, size int64, content func() io.Reader) error {
			if sizes[name] != size || due && f.mayHaveRotted(ctx, folderOf(f.config.Network, slot)+name, size, content) {
				if err := add(name, size, content); err != nil {
					return err
				}
			}
			f.witness(slot, name)
			return nil
		})
	}
	if eachMissing(func(string, int64, func() io.Reader) error { return store.ErrNotFound }) == nil {
		return nil
	} else if err := f.recognize(ctx); err != nil {
		return err
	} else if err := disk.Scrub(slot, func(int) bool { return true }); err != nil {
		return err
	}
	err = eachMissing(func(name string, size int64, content func() io.Reader) error {
		return upload(ctx, f.calls, f.config.Shelf, f.config.Pace, folderOf(f.config.Network, slot)+name, size, content)
	})
	// A bid that this disk cannot give holds its slot back, until the archive is seen to have it from elsewhere.
	if left, ok := errors.AsType[*store.UnreadableError](err); ok && f.hasAll(ctx, left.Refs) {
		return nil
	}
	return err
}

// mayHaveRotted compares a folder's volume with the disk's. A bucket checks an upload's digest and then its own disks, and charges for reads.
func (f *Filler) mayHaveRotted(ctx context.Context, name string, size int64, content func() io.Reader) bool {
	if _, isFolder := f.config.Shelf.(Folder); !isFolder {
		return false
	}
	own, unread := digestOf(content())
	shelved, err := within(ctx, limitFor(size), f.calls, func(ctx context.Context) ([]byte, error) {
		volume := io.NewSectionReader(object{f.config.Shelf, name, size}.reader(ctx), 0, size)
		return digestOf(f.config.Pace.Reader(ctx, bufio.NewReaderSize(volume, 1<<20)))
	})
	return unread != nil || err != nil || !bytes.Equal(own, shelved)
}

func limitFor(size int64) time.Duration { return callLimit + time.Duration(size/slowest)*time.Second }

func (f *Filler) hasAll(ctx context.Context, refs []auction.Ref) bool {
	for _, ref := range refs {
		bids, _ := f.reader.Find(ref.Slot, ref.BlockHash) // one volume that has it is enough
		if ctx.Err() != nil || !slices.ContainsFunc(bids, func(bid *auction.Bid) bool { return bid.Ref() == ref }) {
			return false
		}
	}
	return true
}

func upload(ctx context.Context, places chan struct{}, shelf Shelf, speed pace.Pace, name string, size int64, content func() io.Reader) error {
	digest, err := digestOf(content())
	if err != nil {
		return err
	}
	lent := &loan{from: content()}
	defer lent.end()
	_, err = within(ctx, limitFor(size), places, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, shelf.Put(ctx, name, size, speed.Reader(ctx, lent), digest)
	})
	return err
}

// loan keeps an upload that has been given up from reading a pack that has since been closed.
type loan struct {
	mu   sync.Mutex
	from io.Reader
}

func (l *loan) Read(into []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.from == nil {
		return 0, io.ErrClosedPipe
	}
	return l.from.Read(into)
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.from = nil
}
