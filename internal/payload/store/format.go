package store

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const formatVersion = "1"

// checkIdentity refuses a directory of another format or chain, and marks a new one.
func checkIdentity(files vfs.FS, dir string, network [32]byte) error {
	if err := makeDirSynced(files, dir); err != nil {
		return err
	}
	if err := checkMarker(files, dir, "format-", formatVersion, "run the version of tollgate that wrote it"); err != nil {
		return err
	}
	return checkMarker(files, dir, "chain-", hex.EncodeToString(network[:8]), "check the beacon node, or use another data directory")
}

// checkMarker keeps a value in the name of an empty file, where it cannot be torn.
func checkMarker(files vfs.FS, dir, prefix, value, advice string) error {
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	marker := prefix + value
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && name != marker {
			return fmt.Errorf("it was written for %s, not %s: %s", name, marker, advice)
		}
	}
	if slices.Contains(names, marker) {
		return nil
	}
	file, err := createSynced(files, files.PathJoin(dir, marker))
	if err != nil {
		return err
	}
	return file.Close()
}

// Keys of the index. Bids sort by slot and the highest slot sorts after them
// all, so new tables overlap only the newest old ones.
const (
	bidPrefix      = 'b'
	highestSlotKey = "h"
	bidKeySize     = 1 + 8 + 32 + 32
)

func slotPrefix(slot auction.Slot) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, bidKeySize), bidPrefix), uint64(slot))
}

func blockPrefix(slot auction.Slot, blockHash auction.Hash) []byte {
	return append(slotPrefix(slot), blockHash[:]...)
}

func bidKey(ref auction.Ref) []byte {
	return append(blockPrefix(ref.Slot, ref.BlockHash), ref.ID[:]...)
}

func parseBidKey(key []byte) (ref auction.Ref, ok bool) {
	if len(key) != bidKeySize {
		return ref, false
	}
	ref.Slot = auction.Slot(binary.BigEndian.Uint64(key[1:]))
	ref.BlockHash, ref.ID = auction.Hash(key[9:41]), auction.Hash(key[41:])
	return ref, true
}

// afterPrefix returns a key above all bid keys that start with prefix, and below all later ones.
func afterPrefix(prefix []byte) []byte {
	return slices.Concat(prefix, slices.Repeat([]byte{0xff}, bidKeySize+1-len(prefix)))
}

// entry is the index's value for a bid.
type entry struct {
	_          struct{} `cbor:",toarray"`
	Bid        auction.Bid
	ReceivedAt int64 // Unix nanoseconds
	Place      place
}

// place locates what one bid appended to a pack: its new pieces, then its manifest.
type place struct {
	_        struct{} `cbor:",toarray"`
	Pack     uint64
	Start    uint32
	Manifest uint32
	End      uint32
	Checksum uint32 // CRC-32C of the bytes from Start to End
}

func parseEntry(value []byte) (*entry, error) {
	var e entry
	if err := cbor.Unmarshal(value, &e); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if p := e.Place; p.Start > p.Manifest || p.Manifest > p.End || p.End-p.Start > payload.MaxBytes+maxManifestSize {
		return nil, fmt.Errorf("%w: impossible place in its pack", ErrCorrupt)
	}
	return &e, nil
}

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
