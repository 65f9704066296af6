package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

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

// Volumes scrubs a slot, and lends each of its packs as a volume. A name stands for one content.
// A pack whose reads fail counts as no copy, and is left out.
func (s *Store) Volumes(slot auction.Slot, use func(name string, size int64, content io.Reader) error) error {
	if err := s.Scrub(slot, func(int) bool { return true }); err != nil {
		return err
	}
	entries, err := s.entries(keyOf(bidPrefix, slot))
	entries = slices.DeleteFunc(entries, s.damage.isUnreadable)
	slices.SortFunc(entries, byPlace)
	for len(entries) > 0 && err == nil {
		n := 1
		for n < len(entries) && entries[n].Place.Pack == entries[0].Place.Pack {
			n++
		}
		last, tail := entries[n-1], volumeTail(entries[:n])
		err = s.files.reading(slot, last.Place.Pack, func(pack reader) error {
			end := int64(last.Place.End)
			name := fmt.Sprintf("%016x-%d-%d%s", last.Place.Pack, end, n, VolumeSuffix)
			return use(name, end+int64(len(tail)), io.MultiReader(io.NewSectionReader(pack, 0, end), bytes.NewReader(tail)))
		})
		entries = entries[n:]
	}
	return err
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

// Payload reads the bid's payload from its volume, and verifies and expands it.
func (b Shelved) Payload(volume io.ReaderAt) (payload.Payload, error) {
	return reader{volume}.payload(b.entry, nil)
}
