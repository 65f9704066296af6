package store

import (
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

// extent locates one piece in a pack.
type extent struct{ offset, size uint32 }

func (e extent) end() uint32 { return e.offset + e.size }

const maxManifestSize = payload.MaxPieces * 2 * binary.MaxVarintLen32

// appendManifest writes each extent as its distance from the end of the one
// before, then its size. It leaves out the names, which reading recomputes.
func appendManifest(dst []byte, extents []extent) []byte {
	var previous extent
	for _, e := range extents {
		dst = binary.AppendVarint(dst, int64(e.offset)-int64(previous.end()))
		dst = binary.AppendUvarint(dst, uint64(e.size))
		previous = e
	}
	return dst
}

func parseManifest(manifest []byte) (extents []extent, ok bool) {
	var offset int64
	var total uint64
	for len(manifest) > 0 {
		gap, n := binary.Varint(manifest)
		if n <= 0 {
			return nil, false
		}
		size, m := binary.Uvarint(manifest[n:])
		offset += gap
		if m <= 0 || offset < 0 || offset > 2*maxPackSize || size > payload.MaxBytes-total || len(extents) == payload.MaxPieces {
			return nil, false
		}
		extents = append(extents, extent{uint32(offset), uint32(size)})
		manifest, offset, total = manifest[n+m:], offset+int64(size), total+size
	}
	return extents, true
}
