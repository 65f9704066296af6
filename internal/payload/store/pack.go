package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	slotsPerFolder = 8192
	openName       = "%016x.pack"
)

// files is where the packs lie: in one folder while they are open, and by slot once they are sealed.
type files struct {
	vfs.FS
	dir string
}

func (f files) openDir() string   { return f.PathJoin(f.dir, "open") }
func (f files) indexDir() string  { return f.PathJoin(f.dir, "index") }
func (f files) sealedDir() string { return f.PathJoin(f.dir, "packs") }

func (f files) openPath(id uint64) string { return f.PathJoin(f.openDir(), fmt.Sprintf(openName, id)) }

func (f files) sealedPath(slot auction.Slot, id uint64) string {
	return f.PathJoin(f.sealedDir(), fmt.Sprint(slot-slot%slotsPerFolder), fmt.Sprintf("%d-"+openName, slot, id))
}

// seal moves packs to their slots' folders, and removes empty ones. Each keeps
// its old name until the new one is durable, so that it always has one.
func (f files) seal(packs []*pack) error {
	folders := map[string]bool{}
	for _, p := range packs {
		if p.size == 0 {
			continue
		}
		path := f.sealedPath(p.slot, p.id)
		if folder := f.PathDir(path); !folders[folder] {
			folders[folder] = true
			if err := kv.MakeDir(f, folder); err != nil {
				return err
			}
		}
		_ = f.Remove(path) // an interrupted try may have left it
		if err := vfs.LinkOrCopy(f.FS, f.openPath(p.id), path); err != nil {
			return err
		}
	}
	for folder := range folders {
		if err := kv.SyncDir(f, folder); err != nil {
			return err
		}
	}
	for _, p := range packs {
		if err := f.Remove(f.openPath(p.id)); err != nil {
			return err
		}
	}
	return kv.SyncDir(f, f.openDir())
}

// reading runs use on a pack. A missing pack is corrupt.
func (f files) reading(slot auction.Slot, id uint64, use func(reader) error) error {
	file, err := f.Open(f.openPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = f.Open(f.sealedPath(slot, id))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: its pack is missing", ErrCorrupt)
	} else if err != nil {
		return err
	}
	defer file.Close()
	return use(reader{file})
}

// reader reads a pack. One that is too short is corrupt.
type reader struct{ io.ReaderAt }

func (r reader) read(e extent) ([]byte, error) {
	data := make([]byte, e.size)
	got, err := r.ReadAt(data, int64(e.offset))
	if got == len(data) {
		return data, nil
	} else if err == nil || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: its pack is cut short", ErrCorrupt)
	}
	return nil, err
}

// reaches reads the byte before an offset.
func (r reader) reaches(end uint32) error {
	_, err := r.read(extent{max(end, 1) - 1, 1})
	return err
}

// check compares a place's bytes with its checksum.
func (r reader) check(at place) error {
	data, err := r.read(extent{at.Start, at.End - at.Start})
	if err == nil && crc32.Checksum(data, castagnoli) != at.Checksum {
		return fmt.Errorf("%w: its checksum is wrong", ErrCorrupt)
	}
	return err
}

// payload reads a bid's pieces, and checks them against its root. It expands a delta, unless seen is set, as it is for a copy of many bids.
func (r reader) payload(e *entry, seen map[extent]payload.Piece) (payload.Payload, error) {
	return r.assemble(e, func(extents []extent) (payload.Payload, error) { return r.pieces(extents, seen) }, seen == nil)
}

func (r reader) assemble(e *entry, pieces func([]extent) (payload.Payload, error), expand bool) (payload.Payload, error) {
	manifest, err := r.read(extent{e.Place.Manifest, e.Place.End - e.Place.Manifest})
	if err != nil {
		return nil, err
	}
	extents, ok := parseManifest(manifest)
	if !ok {
		return nil, fmt.Errorf("%w: its manifest does not parse", ErrCorrupt)
	}
	p, err := pieces(extents)
	if err != nil {
		return nil, err
	}
	if expand {
		p, err = p.Expand()
	}
	if err != nil || p.Root() != e.Bid.Root {
		return nil, fmt.Errorf("%w: its pieces do not match its root", ErrCorrupt)
	}
	return p, nil
}

// pieces names each piece by the bytes that it read. One read serves a run of neighbours.
func (r reader) pieces(extents []extent, seen map[extent]payload.Piece) (payload.Payload, error) {
	pieces := make(payload.Payload, 0, len(extents))
	for len(extents) > 0 {
		if piece, known := seen[extents[0]]; known {
			pieces, extents = append(pieces, piece), extents[1:]
			continue
		}
		n := 1
		for n < len(extents) && extents[n].offset == extents[n-1].end() && seen[extents[n]].Data == nil {
			n++
		}
		run, err := r.read(extent{extents[0].offset, extents[n-1].end() - extents[0].offset})
		if err != nil {
			return nil, err
		}
		for _, e := range extents[:n] {
			pieces, run = append(pieces, payload.NewPiece(run[:e.size:e.size])), run[e.size:]
			if seen != nil {
				seen[e] = pieces[len(pieces)-1]
			}
		}
		extents = extents[n:]
	}
	return pieces, nil
}

// deleteBefore removes sealed packs, which takes no free space.
func (f files) deleteBefore(slot auction.Slot) error {
	return f.eachBefore(f.sealedDir(), slot, func(folder string, first auction.Slot) error {
		if slot-first >= slotsPerFolder {
			return f.RemoveAll(folder)
		}
		return f.eachBefore(folder, slot, func(pack string, _ auction.Slot) error { return f.Remove(pack) })
	})
}

// hasSealed looks for a pack that v0.6.0 may have sealed. It goes through every folder.
func (f files) hasSealed(id uint64, size uint32) (found bool) {
	_ = f.eachBefore(f.sealedDir(), math.MaxUint64, func(folder string, _ auction.Slot) error { // or it counts as lost
		return f.eachBefore(folder, math.MaxUint64, func(path string, slot auction.Slot) error {
			found = found || path == f.sealedPath(slot, id) && f.reading(slot, id, func(pack reader) error { return pack.reaches(size) }) == nil
			return nil
		})
	})
	return found
}

// makeRoom is deleteBefore for a closed store, whose open packs cannot be sealed until it has room.
func (f files) makeRoom(before auction.Slot) error {
	names, err := f.List(f.openDir())
	for _, name := range names {
		var id uint64
		var first *entry
		if _, notOurs := fmt.Sscanf(name, openName, &id); notOurs == nil {
			_ = f.reading(0, id, func(pack reader) (err error) { first, _, err = readRecord(pack, id, 0); return err }) // or it stays
		}
		if first != nil && first.Bid.Key.Slot < before {
			err = errors.Join(err, f.Remove(f.openPath(id)))
		}
	}
	return errors.Join(err, f.deleteBefore(before))
}

// eachBefore visits the folders or packs in dir whose names start with an earlier slot.
func (f files) eachBefore(dir string, before auction.Slot, visit func(path string, slot auction.Slot) error) error {
	names, err := f.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		number, _, _ := strings.Cut(name, "-")
		if slot, notOurs := strconv.ParseUint(number, 10, 64); notOurs == nil && auction.Slot(slot) < before {
			err = errors.Join(err, visit(f.PathJoin(dir, name), auction.Slot(slot)))
		}
	}
	return err
}
