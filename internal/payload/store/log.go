package store

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/flat"
	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	maxPackSize = 1 << 30
	// maxOpenPacks leaves room for the live slots and for those under repair.
	maxOpenPacks = 8
	// maxKnownPieces bounds the memory for de-duplication, at about 100 bytes a piece.
	maxKnownPieces = 200_000
)

// pack is a file of one slot's bids that is open for appending. A closed pack is never
// appended to again, so a new bid never relies on bytes that this process did not sync.
type pack struct {
	id   uint64
	file vfs.File

	// Only the writer uses these. The checksum covers the bytes since the last place ended.
	size, placed, checksum uint32

	// These are guarded by the log's lock.
	slot    auction.Slot
	known   flat.Table[knownPiece]
	spoiled bool // by corruption
}

// knownPiece is found by a hash of its name. Of two with one hash, the earlier would only be written again.
type knownPiece struct {
	name auction.Hash
	extent
}

var seed = maphash.MakeSeed()

// log is the packs that are open, which are also the index's write-ahead log. It has one writer at a time.
type log struct {
	files files
	ends  *ends
	out   *appender
	// hashes, fresh and extents are the writer's scratch space.
	hashes  []uint64
	fresh   payload.Payload
	extents []extent

	mu     sync.RWMutex // never held across a call to the disk
	open   []*pack      // least recently used first
	closed []*pack      // and waiting to be sealed
	spare  *pack
}

// append adds one slot's bids to its pack with one sync, and calls placed with each one's value in the index.
func (l *log) append(slot auction.Slot, puts []*put, placed func(e *entry, value []byte)) (p *pack, written int, err error) {
	if p, err = l.packFor(slot); err != nil {
		return nil, 0, err
	}
	start := p.size
	l.out.start(p.file, start)
	for _, put := range puts {
		l.share(p, put.payload)
		placed(&put.entry, p.appendRecord(l.out, &put.entry, l.fresh, l.extents))
		clear(l.fresh)
	}
	if err := l.out.finish(); err != nil {
		return nil, 0, err
	}
	return p, int(p.size - start), l.ends.syncWith(p, start)
}

// share sets extents to each piece's place in the pack, and fresh to the pieces that are new to it.
func (l *log) share(p *pack, pieces payload.Payload) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hashes, l.fresh, l.extents = l.hashes[:0], l.fresh[:0], l.extents[:0]
	for i := range pieces {
		l.hashes = append(l.hashes, maphash.Bytes(seed, pieces[i].Name[:]))
	}
	p.known.Prefetch(l.hashes)
	next := p.size + lengthSize
	for i, piece := range pieces {
		at := p.known.Get(l.hashes[i])
		if at.offset == 0 || at.name != piece.Name {
			at = knownPiece{piece.Name, extent{next, uint32(len(piece.Data))}}
			p.known.Set(l.hashes[i], at)
			l.fresh, next = append(l.fresh, piece), at.end()
		}
		l.extents = append(l.extents, at.extent)
	}
}

// packFor returns the slot's open pack, or starts one.
func (l *log) packFor(slot auction.Slot) (p *pack, err error) {
	l.mu.Lock()
	if i := l.find(slot); i >= 0 && l.open[i].size < maxPackSize {
		p = l.open[i]
		l.open = slices.Delete(l.open, i, i+1)
	} else if p, l.spare = l.spare, nil; p == nil {
		l.mu.Unlock()
		if p, err = l.create(); err != nil {
			return nil, err
		}
		l.mu.Lock()
	}
	defer l.mu.Unlock()
	p.slot, l.open = slot, append(l.open, p)
	return p, nil
}

// find returns the place of the slot's latest sound pack, or -1. The caller holds the lock.
func (l *log) find(slot auction.Slot) int {
	for i, p := range slices.Backward(l.open) {
		if p.slot == slot && !p.spoiled {
			return i
		}
	}
	return -1
}

func (l *log) create() (p *pack, err error) {
	p = &pack{id: rand.Uint64()}
	if p.file, err = l.files.OpenReadWrite(l.files.openPath(p.id), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err := kv.SyncDir(l.files, l.files.openDir()); err != nil {
		_ = p.file.Close() // the first error says more
		return nil, err
	}
	bypassCache(p.file)
	return p, nil
}

// prepareSpare creates a pack ahead, so that a slot's first bid too waits for only one sync.
func (l *log) prepareSpare() error {
	l.mu.RLock()
	ready := l.spare != nil
	l.mu.RUnlock()
	if ready {
		return nil
	}
	p, err := l.create()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = p
	return err
}

// trim closes the packs of earlier slots, and the least recently used until the rest
// are within the limits. The writer calls it when all that it wrote is in the index.
func (l *log) trim(keepFrom auction.Slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	known, left := 0, len(l.open)
	for _, p := range l.open {
		known += p.known.Len()
	}
	l.open = slices.DeleteFunc(l.open, func(p *pack) bool {
		if p.slot >= keepFrom && left <= maxOpenPacks && known <= maxKnownPieces {
			return false
		}
		known, left, p.known, l.closed = known-p.known.Len(), left-1, flat.Table[knownPiece]{}, append(l.closed, p)
		return true
	})
}

// takeClosed returns the packs that are to be sealed.
func (l *log) takeClosed() (closed []*pack) {
	l.mu.Lock()
	closed, l.closed = l.closed, nil
	l.mu.Unlock()
	closeFiles(closed)
	return closed
}

// abandon forgets every pack, and leaves their files to be replayed. Nothing may be writing.
func (l *log) abandon() {
	l.mu.Lock()
	all := slices.Concat(l.open, l.closed)
	if l.spare != nil {
		all = append(all, l.spare)
	}
	l.open, l.closed, l.spare = nil, nil, nil
	l.mu.Unlock()
	closeFiles(all)
}

func closeFiles(packs []*pack) {
	for _, p := range packs {
		_ = p.file.Close() // all that was acknowledged is synced already
	}
}

// spoil stops new bids from relying on a pack.
func (l *log) spoil(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.open {
		p.spoiled = p.spoiled || p.id == id
	}
}
