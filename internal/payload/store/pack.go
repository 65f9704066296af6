package store

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	slotsPerFolder = 8192
	maxPackSize    = 1 << 30
	// maxOpenPacks leaves room for the live slots and for those under repair.
	maxOpenPacks = 8
	// maxKnownPieces bounds the memory for de-duplication, at about 100 bytes a piece.
	maxKnownPieces  = 200_000
	writeBufferSize = 128 << 10
	evictEvery      = 4 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pack is a file of one slot's pieces that is open for appending. A closed
// pack is never appended to again, so a torn tail needs no recovery, and a new
// bid never relies on bytes that this process did not sync.
type pack struct {
	slot  auction.Slot
	id    uint64
	file  vfs.File
	size  uint32
	dirty bool
	// evicted is how much of it has been dropped from the page cache.
	evicted uint32
	known   map[auction.Hash]extent
}

// packs owns the pack files.
type packs struct {
	fs  vfs.FS
	dir string

	mu     sync.Mutex // held from a group's first append until its sync
	open   []*pack    // least recently used first
	buffer *bufio.Writer
	// syncedFolder saves the first put of each slot a sync.
	syncedFolder string
}

func (ps *packs) path(slot auction.Slot, id uint64) string {
	return ps.fs.PathJoin(ps.dir, fmt.Sprint(slot-slot%slotsPerFolder), fmt.Sprintf("%d-%016x.pack", slot, id))
}

// write appends and syncs the payloads, and sets the place in each put's entry.
func (ps *packs) write(puts []*put) (written int, err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	defer func() {
		if err != nil {
			// After a failed write or sync, nothing says which pieces reached the disk.
			ps.closeWhere(func(*pack) bool { return true })
		}
	}()
	for _, put := range puts {
		p, err := ps.packFor(put.entry.Bid.Key.Slot)
		if err != nil {
			return 0, err
		}
		if put.entry.Place, err = ps.append(p, put.payload); err != nil {
			return 0, err
		}
		written += int(put.entry.Place.End - put.entry.Place.Start)
	}
	for _, p := range ps.open {
		if err := p.sync(); err != nil {
			return 0, err
		}
	}
	return written, nil
}

func (ps *packs) append(p *pack, pieces payload.Payload) (place, error) {
	if ps.buffer == nil {
		ps.buffer = bufio.NewWriterSize(nil, writeBufferSize)
	}
	ps.buffer.Reset(p.file)
	at := place{Pack: p.id, Start: p.size}
	add := func(data []byte) {
		// A vfs.File may alter what it is given, so nothing must bypass the buffer.
		for chunk := range slices.Chunk(data, writeBufferSize) {
			_, _ = ps.buffer.Write(chunk) // Flush returns the first error
		}
		at.Checksum = crc32.Update(at.Checksum, castagnoli, data)
		p.size += uint32(len(data))
	}
	extents := make([]extent, len(pieces))
	for i, piece := range pieces {
		var known bool
		if extents[i], known = p.known[piece.Name]; !known {
			extents[i] = extent{p.size, uint32(len(piece.Data))}
			p.known[piece.Name] = extents[i]
			add(piece.Data)
		}
	}
	at.Manifest = p.size
	add(appendManifest(nil, extents))
	at.End, p.dirty = p.size, true
	return at, ps.buffer.Flush()
}

func (p *pack) sync() error {
	if !p.dirty {
		return nil
	}
	p.dirty = false
	if err := p.file.SyncData(); err != nil {
		return err
	}
	if p.size-p.evicted >= evictEvery {
		p.evicted = p.size
		evict(p.file)
	}
	return nil
}

// packFor returns the slot's open pack, or starts one.
func (ps *packs) packFor(slot auction.Slot) (*pack, error) {
	if err := ps.makeRoom(); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(ps.open, func(p *pack) bool { return p.slot == slot && p.size < maxPackSize }); i >= 0 {
		p := ps.open[i]
		ps.open = append(slices.Delete(ps.open, i, i+1), p)
		return p, nil
	}
	p := &pack{slot: slot, id: rand.Uint64(), known: map[auction.Hash]extent{}}
	var err error
	if p.file, err = ps.create(ps.path(slot, p.id)); err != nil {
		return nil, err
	}
	ps.open = append(ps.open, p)
	return p, nil
}

func (ps *packs) create(path string) (vfs.File, error) {
	folder := ps.fs.PathDir(path)
	if _, err := ps.fs.Stat(folder); err != nil || folder != ps.syncedFolder {
		ps.syncedFolder = ""
		if err := makeDirSynced(ps.fs, folder); err != nil {
			return nil, err
		}
		ps.syncedFolder = folder
	}
	return createSynced(ps.fs, path)
}

// makeRoom closes the least recently used packs until the rest are within the limits.
func (ps *packs) makeRoom() error {
	known := 0
	for _, p := range ps.open {
		known += len(p.known)
	}
	for len(ps.open) > maxOpenPacks || known > maxKnownPieces {
		oldest := ps.open[0]
		if err := oldest.sync(); err != nil {
			return err
		}
		known -= len(oldest.known)
		ps.closeWhere(func(p *pack) bool { return p == oldest })
	}
	return nil
}

func (ps *packs) closeWhere(matches func(*pack) bool) {
	ps.open = slices.DeleteFunc(ps.open, func(p *pack) bool {
		if !matches(p) {
			return false
		}
		_ = p.file.Close() // all that the index refers to is synced already
		return true
	})
}

func (ps *packs) closeAll() { ps.retire(func(*pack) bool { return true }) }

// retire stops new bids from relying on the matching packs.
func (ps *packs) retire(matches func(*pack) bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.closeWhere(matches)
}

// locate finds named pieces in the slot's open packs.
func (ps *packs) locate(slot auction.Slot, names []auction.Hash) (id uint64, extents []extent) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	i := slices.IndexFunc(ps.open, func(p *pack) bool { return p.slot == slot })
	if i < 0 {
		return 0, nil
	}
	for _, name := range names {
		if e, ok := ps.open[i].known[name]; ok {
			extents = append(extents, e)
		}
	}
	return ps.open[i].id, extents
}

// read returns the bytes of each extent. A missing or short pack is corrupt.
func (ps *packs) read(slot auction.Slot, id uint64, extents ...extent) ([][]byte, error) {
	file, err := ps.fs.Open(ps.path(slot, id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: its pack is missing", ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	parts := make([][]byte, 0, len(extents))
	for len(extents) > 0 {
		// One read serves a run of neighbours.
		n := 1
		for n < len(extents) && extents[n].offset == extents[n-1].end() {
			n++
		}
		run := make([]byte, extents[n-1].end()-extents[0].offset)
		if got, err := file.ReadAt(run, int64(extents[0].offset)); got < len(run) {
			if err == nil || errors.Is(err, io.EOF) {
				err = fmt.Errorf("%w: its pack is cut short", ErrCorrupt)
			}
			return nil, err
		}
		for _, e := range extents[:n] {
			parts, run = append(parts, run[:e.size:e.size]), run[e.size:]
		}
		extents = extents[n:]
	}
	return parts, nil
}

func (ps *packs) deleteBefore(slot auction.Slot) error {
	ps.retire(func(p *pack) bool { return p.slot < slot })
	return ps.eachBefore(ps.dir, slot, func(folder string, first auction.Slot) error {
		if slot-first >= slotsPerFolder {
			return ps.fs.RemoveAll(folder)
		}
		return ps.eachBefore(folder, slot, func(pack string, _ auction.Slot) error { return ps.fs.Remove(pack) })
	})
}

// eachBefore visits the folders or packs in dir whose names start with an earlier slot.
func (ps *packs) eachBefore(dir string, before auction.Slot, visit func(path string, slot auction.Slot) error) error {
	names, err := ps.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		number, _, _ := strings.Cut(name, "-")
		if slot, notOurs := strconv.ParseUint(number, 10, 64); notOurs == nil && auction.Slot(slot) < before {
			err = errors.Join(err, visit(ps.fs.PathJoin(dir, name), auction.Slot(slot)))
		}
	}
	return err
}
