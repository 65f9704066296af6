package store

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Snapshot makes a copy of the index in a folder, with links where it can. Every bid in it is whole
// in its pack, and packs only grow. So packs that are copied later complete it.
func (s *Store) Snapshot(dir string) error {
	return s.index.Snapshot(s.files.dir, dir)
}

// PackFolders returns the folders of a store that have packs. A pack is in the second before it leaves the first, and then never changes.
func PackFolders(dir string) (open, sealed string) {
	f := files{vfs.Default, dir}
	return f.openDir(), f.sealedDir()
}

// ListedPack is a pack as an index knows it.
type ListedPack struct {
	// Name is its file's name while it is open, and the end of that name afterwards.
	Name string
	// Path is where it lies within a store once it is sealed.
	Path string
	// Optional is set if its slot has only staged bids.
	Optional bool
	entries  []*entry
}

// Check reads a file through, and fails unless it has all of the pack's bids.
func (p ListedPack) Check(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	pack := reader{file}
	if len(packsWithGaps(p.entries)) == 0 && !slices.ContainsFunc(p.entries, func(e *entry) bool { return pack.check(e.Place) != nil }) {
		return nil
	}
	// As in a scrub, the bad bytes may be ones that no bid uses.
	for _, e := range p.entries {
		if _, err := pack.payload(e, nil); err != nil {
			return err
		}
	}
	return nil
}

// EachPack visits the packs that a Snapshot lists, oldest slot first.
func EachPack(snapshot string, visit func(ListedPack) error) error {
	options := indexOptions(vfs.Default)
	options.ReadOnly, options.Logger = true, kv.Quiet
	db, err := pebble.Open(files{vfs.Default, snapshot}.indexDir(), options)
	if err != nil {
		return err
	}
	defer db.Close()
	for _, prefix := range []byte{bidPrefix, stagedPrefix} {
		for from := auction.Slot(0); ; {
			slot, found, err := firstSlot(db, keyOf(prefix, from), []byte{prefix + 1}, kv.Ascending)
			if found {
				err = errors.Join(err, eachPackOf(db, slot, prefix == stagedPrefix, visit))
			}
			if err != nil {
				return err
			} else if from = slot + 1; !found || from == 0 {
				break
			}
		}
	}
	return nil
}

// eachPackOf passes over a slot unless onlyStaged describes it.
func eachPackOf(db *pebble.DB, slot auction.Slot, onlyStaged bool, visit func(ListedPack) error) error {
	entries, err := scanEntries(db, keyOf(bidPrefix, slot), keyOf(stagedPrefix, slot))
	if err != nil || entries[0].staged != onlyStaged {
		return err
	}
	packs := map[uint64][]*entry{}
	for _, e := range entries {
		packs[e.Place.Pack] = append(packs[e.Place.Pack], e)
	}
	for id, entries := range packs {
		if err := visit(ListedPack{fmt.Sprintf(openName, id), files{FS: vfs.Default}.sealedPath(slot, id), onlyStaged, entries}); err != nil {
			return err
		}
	}
	return nil
}
