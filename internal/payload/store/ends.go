package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

// The file of ends has a count in 4 bytes, that many packs' ids and lengths, and a CRC-32C. It is overwritten in place.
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
	of, known = parseEnds(content)
	if !known {
		err = kv.SyncDir(f, f.dir)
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
	content := binary.BigEndian.AppendUint32(nil, uint32(len(e.of)))
	for id, end := range e.of {
		content = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(content, id), end)
	}
	_, err := e.file.WriteAt(binary.BigEndian.AppendUint32(content, crc32.Checksum(content, castagnoli)), 0)
	return err
}

func (e *ends) save(change func(of map[uint64]uint32)) error {
	if err := e.write(change); err != nil {
		return err
	}
	return e.file.SyncData()
}

// syncWith syncs a pack that has grown from start, and its new end. The two run side by side, so that a slow disk delays a bid only once.
// A loss of power between them can make the folder doubt itself for nothing.
func (e *ends) syncWith(p *pack, start uint32) error {
	saved := make(chan error, 1)
	go func() { saved <- e.save(func(of map[uint64]uint32) { of[p.id] = p.size }) }()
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
