package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The file of ends has a count in 4 bytes, that many packs' ids and lengths, and a CRC-32C. The same follows with
// each pack's slot in place of its length. It is overwritten in place.
const (
	endsName = "ends"
	endSize  = 8 + 4
)

// ends keeps each open pack's length outside the pack, and is synced with it. A pack cannot itself
// show whether it was cut short before a sync or after one.
type ends struct {
	mu   sync.Mutex // never held across a sync
	file vfs.File
	of   map[uint64]uint32
	// slots bound what is in doubt when a pack is short, even one that has no record left to name its slot.
	slots map[uint64]uint32
}

// load returns this run's ends, or else the last run's if they can be read.
func (e *ends) load(f files) (of map[uint64]uint32, known bool, err error) {
	if e.of != nil {
		return e.of, true, nil
	}
	if e.file == nil {
		if e.file, err = f.OpenReadWrite(f.PathJoin(f.dir, endsName), vfs.WriteCategoryUnspecified); err != nil {
			return nil, false, err
		}
	}
	content, _ := io.ReadAll(io.NewSectionReader(e.file, 0, maxPackSize)) // the checksum decides
	if of, known = parseEnds(content); known {
		e.slots, _ = parseEnds(content[len(appendEnds(nil, of)):])
	} else {
		err = kv.SyncDir(f, f.dir)
	}
	if e.slots == nil {
		e.slots = map[uint64]uint32{}
	}
	return of, known, err
}

func parseEnds(content []byte) (of map[uint64]uint32, sound bool) {
	if len(content) < lengthSize {
		return nil, false
	}
	size := lengthSize + endSize*int64(binary.BigEndian.Uint32(content))
	if int64(len(content)) < size+crc32.Size || crc32.Checksum(content[:size], castagnoli) != binary.BigEndian.Uint32(content[size:]) {
		return nil, false
	}
	of = map[uint64]uint32{}
	for end := range slices.Chunk(content[lengthSize:size], endSize) {
		of[binary.BigEndian.Uint64(end)] = binary.BigEndian.Uint32(end[8:])
	}
	return of, true
}

// reset replaces what load gave. For both, nothing else may be writing.
func (e *ends) reset(of map[uint64]uint32) error {
	e.of = of
	return e.save(func(map[uint64]uint32) {})
}

// forget is for packs whose records are all in the synced index.
func (e *ends) forget(packs []*pack) error {
	return e.save(func(of map[uint64]uint32) {
		for _, p := range packs {
			delete(of, p.id)
		}
	})
}

// write changes the ends, and does not sync them.
func (e *ends) write(change func(of map[uint64]uint32)) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	change(e.of)
	maps.DeleteFunc(e.of, func(_ uint64, end uint32) bool { return end == 0 })
	maps.DeleteFunc(e.slots, func(id uint64, _ uint32) bool { return e.of[id] == 0 })
	_, err := e.file.WriteAt(appendEnds(appendEnds(nil, e.of), e.slots), 0)
	return err
}

func appendEnds(content []byte, of map[uint64]uint32) []byte {
	start := len(content)
	content = binary.BigEndian.AppendUint32(content, uint32(len(of)))
	for id, end := range of {
		content = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(content, id), end)
	}
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content[start:], castagnoli))
}

// slotsOf returns those that a pack may have had bids of.
func (e *ends) slotsOf(id uint64) (first, last auction.Slot) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if slot, known := e.slots[id]; known && slot < math.MaxUint32 {
		return auction.Slot(slot), auction.Slot(slot)
	}
	return 0, math.MaxUint64
}

func (e *ends) save(change func(of map[uint64]uint32)) error {
	if err := e.write(change); err != nil {
		return err
	}
	return e.file.SyncData()
}

// syncWith syncs a pack that has grown from start, and its new end. The two run side by side, so that a slow disk delays a bid only once.
// A loss of power between them looks just like damage to the last record, and so puts that slot in doubt.
func (e *ends) syncWith(p *pack, start uint32) error {
	saved := make(chan error, 1)
	go func() {
		saved <- e.save(func(of map[uint64]uint32) { of[p.id], e.slots[p.id] = p.size, uint32(min(p.slot, math.MaxUint32)) })
	}()
	err := p.file.SyncData()
	if err = errors.Join(err, <-saved); err != nil {
		_ = e.write(func(of map[uint64]uint32) { of[p.id] = start }) // the recovery saves them again
	}
	return err
}

func (e *ends) close() {
	if e.file != nil {
		_ = e.file.Close() // all that was acknowledged is synced already
		e.file = nil
	}
}
