package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
)

// The index holds:
//
//	'b' slot block-hash id    a valid bid's entry
//	'c' slot                  the stamp of a range's last change
//	'd' slot                  a range's seal
//	'm' name                  a bookmark
//	'o' pack                  an open pack's slot, and how much of it is in the index
//	'p' slot                  a range's proof
//	's' slot block-hash id    a staged bid's entry, which stays beside the valid one
//	'u' slot block-hash id    nothing, for a valid bid that the ledger has yet to list
//
// Bids sort by slot and all else sorts after them, so new tables overlap only the newest old ones.
const (
	bidPrefix      = 'b'
	stampPrefix    = 'c'
	sealPrefix     = 'd'
	bookmarkPrefix = 'm'
	progressPrefix = 'o'
	proofPrefix    = 'p'
	stagedPrefix   = 's'
	unlistedPrefix = 'u'
	bidKeySize     = 1 + 8 + 32 + 32
)

func indexOptions(files vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS:                 files,
		FormatMajorVersion: pebble.FormatValueSeparation, // pinned: part of the store's format
		CacheSize:          12 << 20,                     // memtables are charged to it too
		MemTableSize:       2 << 20,
		MaxOpenFiles:       128,
		// Start-up replays the manifest, so it is kept short.
		MaxManifestFileSize: 1 << 20,
		DisableTableStats:   true,
	}
	options.Experimental.FileCacheShards = 1
	// Entries are mostly hashes and signatures.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[0].BlockSize = 16 << 10
	options.TargetFileSizes[0] = 16 << 20
	return options
}

// keyOf builds a key, or the start that many keys share.
func keyOf(prefix byte, slot auction.Slot, hashes ...auction.Hash) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, bidKeySize), prefix), uint64(slot))
	for i := range hashes {
		key = append(key, hashes[i][:]...)
	}
	return key
}

func bidKey(ref auction.Ref) []byte { return keyOf(bidPrefix, ref.Slot, ref.BlockHash, ref.ID) }

func stagedKey(ref auction.Ref) []byte { return keyOf(stagedPrefix, ref.Slot, ref.BlockHash, ref.ID) }

func parseBidKey(key []byte) (ref auction.Ref, ok bool) {
	if len(key) != bidKeySize {
		return ref, false
	}
	ref.Slot = auction.Slot(binary.BigEndian.Uint64(key[1:]))
	ref.BlockHash, ref.ID = auction.Hash(key[9:41]), auction.Hash(key[41:])
	return ref, true
}

// afterPrefix returns a key above all keys that start with prefix, and below all later ones.
func afterPrefix(prefix []byte) []byte {
	return slices.Concat(prefix, slices.Repeat([]byte{0xff}, bidKeySize+1-len(prefix)))
}

// entry is what the index knows of a bid.
type entry struct {
	Bid        auction.Bid
	ReceivedAt int64 // Unix nanoseconds
	Place      place
	staged     bool
}

func (e *entry) key() []byte {
	if e.staged {
		return stagedKey(e.Bid.Ref())
	}
	return bidKey(e.Bid.Ref())
}

func getEntry(db *pebble.DB, key []byte) (*entry, error) {
	value, err := kv.Get(db, key)
	if err != nil {
		return nil, err
	} else if value == nil {
		return nil, ErrNotFound
	}
	return parseEntry(key[0], value)
}

// findEntry returns a bid's valid entry, or else its staged one.
func findEntry(db *pebble.DB, ref auction.Ref) (*entry, error) {
	if e, err := getEntry(db, bidKey(ref)); !errors.Is(err, ErrNotFound) {
		return e, err
	}
	return getEntry(db, stagedKey(ref))
}

func (s *Store) entry(key []byte) (e *entry, err error) {
	err = s.index.Read(func(db *pebble.DB) error {
		e, err = getEntry(db, key)
		return err
	})
	return e, err
}

// entries returns those whose keys start with each prefix in turn.
func (s *Store) entries(prefixes ...[]byte) (entries []*entry, err error) {
	err = s.index.Read(func(db *pebble.DB) (err error) {
		entries, err = scanEntries(db, prefixes...)
		return err
	})
	return entries, err
}

func scanEntries(db *pebble.DB, prefixes ...[]byte) (entries []*entry, err error) {
	for _, prefix := range prefixes {
		err = errors.Join(err, kv.Scan(db, prefix, afterPrefix(prefix), kv.Ascending, func(key, value []byte) error {
			e, err := parseEntry(key[0], value)
			if err == nil {
				entries = append(entries, e)
			}
			return err
		}))
	}
	return entries, err
}

func progressKey(pack uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{progressPrefix}, pack)
}

func writeProgress(batch *pebble.Batch, p *pack) error {
	return batch.Set(progressKey(p.id), binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(p.slot)), p.size), nil)
}

// readProgress leaves a pack of which the index cannot tell to be replayed from its start.
func readProgress(db *pebble.DB, p *pack) {
	if value, _ := kv.Get(db, progressKey(p.id)); len(value) == 8+4 {
		p.slot, p.size = auction.Slot(binary.BigEndian.Uint64(value)), binary.BigEndian.Uint32(value[8:])
	}
}

// deleteEntriesBefore drops whole tables at once, where a range tombstone would have to be compacted through them.
// Proofs stay, at 3 MB a year, since other voters may keep those slots for longer.
func (s *Store) deleteEntriesBefore(db *pebble.DB, slot auction.Slot) error {
	ranges := repair.RangeWidth.Of(slot).First
	return errors.Join(
		db.DeleteRange(keyOf(stagedPrefix, 0), keyOf(stagedPrefix, slot), pebble.NoSync),
		s.excise(db, pebble.KeyRange{Start: keyOf(bidPrefix, 0), End: keyOf(bidPrefix, slot)}, slot-1),
		db.DeleteRange([]byte{stampPrefix}, keyOf(stampPrefix, ranges), pebble.NoSync),
	)
}
