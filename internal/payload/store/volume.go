package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// A volume is a pack that can be read without the index, in a few ranged reads:
//
//	           the pack, as far as its valid bids use it
//	           their values in the index
//	           a row for each: its block hash, then its value's offset, size and CRC-32C in 4 bytes each
//	4 bytes    the number of rows
//	4 bytes    their CRC-32C
const (
	rowSize    = 32 + 3*4
	footerSize = 2 * 4
	maxRows    = maxPackSize / blockSize * 2
)

// VolumeSuffix ends the name of every volume.
const VolumeSuffix = ".volume"

// volumeName has a pack's id, how much of it the volume holds, and its number of bids.
const volumeName = "%016x-%d-%d" + VolumeSuffix

// VolumeUser is lent a volume, which content reads from its start. A name stands for one content.
type VolumeUser = func(name string, size int64, content func() io.Reader) error

// Volumes lends each of a slot's packs as a volume.
// It checks no bytes, so Scrub comes before a copy. If it leaves out a pack whose reads have failed, it ends with an *UnreadableError.
func (s *Store) Volumes(slot auction.Slot, use VolumeUser) error {
	all, err := s.entries(keyOf(bidPrefix, slot))
	var entries []*entry
	var left UnreadableError
	for _, e := range all {
		if s.damage.isUnreadable(e) {
			left.Refs = append(left.Refs, e.Bid.Ref())
		} else {
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, byPlace)
	for len(entries) > 0 && err == nil {
		n := 1
		for n < len(entries) && entries[n].Place.Pack == entries[0].Place.Pack {
			n++
		}
		err = s.files.reading(slot, entries[0].Place.Pack, func(pack reader) error { return lendVolume(pack, entries[:n], use) })
		entries = entries[n:]
	}
	if err == nil && len(left.Refs) > 0 {
		return &left
	}
	return err
}

// UnreadableError has the bids that a disk lists and cannot read. They may be the last copies.
type UnreadableError struct{ Refs []auction.Ref }

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("%d of its bids cannot be read from this disk", len(e.Refs))
}

func lendVolume(pack reader, entries []*entry, use VolumeUser) error {
	last, tail := entries[len(entries)-1].Place, volumeTail(entries)
	return use(fmt.Sprintf(volumeName, last.Pack, last.End, len(entries)), int64(last.End)+int64(len(tail)), func() io.Reader {
		return io.MultiReader(io.NewSectionReader(pack, 0, int64(last.End)), bytes.NewReader(tail))
	})
}

func volumeTail(entries []*entry) []byte {
	var values, rows []byte
	start := entries[len(entries)-1].Place.End
	for _, e := range entries {
		value := e.value()
		rows = appendNumbers(append(rows, e.Bid.Rank.BlockHash[:]...), start+uint32(len(values)), uint32(len(value)), crc32.Checksum(value, castagnoli))
		values = append(values, value...)
	}
	return appendNumbers(append(values, rows...), uint32(len(entries)), crc32.Checksum(rows, castagnoli))
}

func appendNumbers(dst []byte, numbers ...uint32) []byte {
	for _, n := range numbers {
		dst = binary.BigEndian.AppendUint32(dst, n)
	}
	return dst
}

// Contents is the rows of a volume.
type Contents []byte

var errVolume = errors.New("the volume is damaged")

// ReadContents reads the rows of a volume of some size.
func ReadContents(volume io.ReaderAt, size int64) (Contents, error) {
	if size < footerSize || size > math.MaxUint32 {
		return nil, errVolume
	}
	end := uint32(size) - footerSize
	footer, err := reader{volume}.read(extent{end, footerSize})
	if err != nil {
		return nil, err
	}
	count := binary.BigEndian.Uint32(footer)
	if count == 0 || count > min(maxRows, end/rowSize) {
		return nil, errVolume
	}
	return readChecked(volume, extent{end - count*rowSize, count * rowSize}, footer[4:])
}

func readChecked(volume io.ReaderAt, at extent, checksum []byte) ([]byte, error) {
	data, err := reader{volume}.read(at)
	if err == nil && crc32.Checksum(data, castagnoli) != binary.BigEndian.Uint32(checksum) {
		return nil, errVolume
	}
	return data, err
}

// Shelved is a bid in a volume.
type Shelved struct{ entry *entry }

// Find returns the volume's bids for a block.
func (c Contents) Find(volume io.ReaderAt, blockHash auction.Hash) (found []Shelved, err error) {
	for row := range slices.Chunk(c, rowSize) {
		if auction.Hash(row) != blockHash {
			continue
		}
		value, err := readChecked(volume, extent{binary.BigEndian.Uint32(row[32:]), min(binary.BigEndian.Uint32(row[36:]), maxEntrySize)}, row[40:])
		if err != nil {
			return nil, err
		}
		e, err := parseEntry(bidPrefix, value)
		if err != nil {
			return nil, err
		}
		found = append(found, Shelved{e})
	}
	return found, nil
}

// Bid returns it without its payload.
func (b Shelved) Bid() *auction.Bid { return &b.entry.Bid }

// Payload reads the bid's payload from its volume, several parts at once, and verifies and expands it.
func (b Shelved) Payload(volume io.ReaderAt) (payload.Payload, error) {
	return reader{volume}.assemble(b.entry, reader{volume}.gather, true)
}

// A bid's pieces lie all over its pack, and a request for each run of them in turn would take seconds.
const (
	maxSpan     = 4 << 20
	spansAtOnce = 8
)

// gather is pieces for a reader that is far away.
func (r reader) gather(extents []extent) (payload.Payload, error) {
	pieces, order := make(payload.Payload, len(extents)), make([]int, len(extents))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(extents[a].offset, extents[b].offset) })
	var reads errgroup.Group
	reads.SetLimit(spansAtOnce)
	for len(order) > 0 {
		span, n := extents[order[0]], 1
		for ; n < len(order) && extents[order[n]].end()-span.offset <= maxSpan; n++ {
			span.size = max(span.size, extents[order[n]].end()-span.offset)
		}
		within := order[:n]
		reads.Go(func() error {
			data, err := r.read(span)
			if err != nil {
				return err
			}
			for _, i := range within {
				pieces[i] = payload.NewPiece(slices.Clone(data[extents[i].offset-span.offset:][:extents[i].size]))
			}
			return nil
		})
		order = order[n:]
	}
	return pieces, reads.Wait()
}
