package store

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Each bid adds one record to a pack, which says all that the index does:
//
//	4 bytes    the length of the next two parts
//	           the pieces that the pack lacked
//	           the manifest
//	4 bytes    the length of the entry
//	4 bytes    the entry's CRC-32C
//	           the entry: its key's first byte, then its value in the index
//	           zeros, up to a whole block
//
// A bid's place starts where the one before it ended, so their checksums leave no byte out.
const (
	lengthSize  = 4
	trailerSize = 8
	// maxEntrySize is twice the largest header, which has 8,192 deposits.
	maxEntrySize = 4 << 20
	maxPlaceSize = payload.MaxBytes + maxManifestSize + maxEntrySize + 2*blockSize
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	zeros      [blockSize]byte
)

func wholeBlocks(size uint32) uint32 { return size + -size%blockSize }

// appendRecord writes a bid's record and sets its entry's place. It returns the entry's value in the index.
func (p *pack) appendRecord(out *appender, e *entry, fresh payload.Payload, extents []extent) (value []byte) {
	add := func(data []byte) {
		out.write(data)
		p.size += uint32(len(data))
	}
	out.checksum(p.checksum)
	manifest := appendManifest(make([]byte, 0, 4*len(extents)), extents)
	add(binary.BigEndian.AppendUint32(nil, uint32(fresh.Size()+len(manifest))))
	for _, piece := range fresh {
		add(piece.Data)
	}
	add(manifest)
	e.Place = place{Pack: p.id, Start: p.placed, Manifest: p.size - uint32(len(manifest)), End: p.size, Checksum: out.checksum(0)}
	p.placed = p.size

	tagged := slices.Concat(e.key()[:1], e.value())
	add(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(tagged))), crc32.Checksum(tagged, castagnoli)))
	add(tagged)
	add(zeros[:wholeBlocks(p.size)-p.size])
	p.checksum = out.checksum(0)
	return tagged[1:]
}

// readRecord returns the entry of the record at an offset, and where the next record starts.
// It returns ErrCorrupt unless all of the record is there.
func readRecord(file reader, id uint64, offset uint32) (e *entry, next uint32, err error) {
	length, err := file.read(extent{offset, lengthSize})
	if err != nil {
		return nil, 0, err
	}
	end := offset + lengthSize + min(binary.BigEndian.Uint32(length), math.MaxInt32)
	trailer, err := file.read(extent{end, trailerSize})
	if err != nil {
		return nil, 0, err
	}
	tagged, err := file.read(extent{end + trailerSize, min(binary.BigEndian.Uint32(trailer), maxEntrySize)})
	if err != nil {
		return nil, 0, err
	}
	if len(tagged) == 0 || crc32.Checksum(tagged, castagnoli) != binary.BigEndian.Uint32(trailer[lengthSize:]) {
		return nil, 0, ErrCorrupt
	}
	if e, err = parseEntry(tagged[0], tagged[1:]); err != nil || e.Place.Pack != id || e.Place.End != end {
		return nil, 0, ErrCorrupt
	}
	return e, wholeBlocks(end + trailerSize + uint32(len(tagged))), file.check(e.Place)
}
