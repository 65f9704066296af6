package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// enoughFreed lets a store open and take bids again.
const enoughFreed = 2 * DefaultReserve

// ArchivedBelow returns a slot, at most before, below which a closed store has no valid bid that is not in one of its slot's volumes.
// It goes by the packs alone and writes nothing, so it works on a disk with no byte free. It stops once a deletion would free enough.
// It gives add each volume that is missing.
func ArchivedBelow(dir string, before auction.Slot, volumes func(auction.Slot) (sizes map[string]int64, err error), add func(auction.Slot) VolumeUser) (auction.Slot, error) {
	f := files{vfs.Default, dir}
	packs, err := f.packsBefore(before)
	if err != nil {
		return 0, err
	}
	freed := 0
	for _, slot := range slices.Sorted(maps.Keys(packs)) {
		sizes, err := volumes(slot)
		if err != nil || freed >= enoughFreed {
			return slot, err
		}
		for _, path := range packs[slot] {
			p, err := f.survey(path)
			if err == nil && !p.isIn(sizes) {
				err = f.lendSurveyed(path, p, add(slot))
			}
			if err != nil {
				return slot, fmt.Errorf("the archive may lack bids of %s: %w", path, err)
			}
			freed += int(p.validEnd)
		}
	}
	return before, nil
}

func (f files) packsBefore(before auction.Slot) (map[auction.Slot][]string, error) {
	packs := map[auction.Slot][]string{}
	names, err := f.List(f.openDir())
	for _, name := range names {
		path := f.PathJoin(f.openDir(), name)
		p, unread := f.survey(path)
		if err = errors.Join(err, unread); p.validEnd > 0 && p.slot < before {
			packs[p.slot] = append(packs[p.slot], path)
		}
	}
	return packs, errors.Join(err, f.eachBefore(f.sealedDir(), before, func(folder string, _ auction.Slot) error {
		return f.eachBefore(folder, before, func(path string, slot auction.Slot) error {
			packs[slot] = append(packs[slot], path)
			return nil
		})
	}))
}

// surveyed is what a pack's own records say of it.
type surveyed struct {
	id   uint64
	slot auction.Slot
	// validEnd is the end of its last valid bid whose record is sound.
	validEnd uint32
	valid    []*entry
}

func (f files) lendSurveyed(path string, p surveyed, use VolumeUser) error {
	file, err := f.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	slices.SortFunc(p.valid, byPlace)
	return lendVolume(reader{file}, p.valid, use)
}

func (f files) survey(path string) (p surveyed, err error) {
	name := f.PathBase(path)
	if n, _ := fmt.Sscanf(name[strings.LastIndex(name, "-")+1:], openName, &p.id); n == 0 {
		return p, nil
	}
	file, err := f.Open(path)
	if err != nil {
		return p, err
	}
	defer file.Close()
	info, err := file.Stat()
	for offset := uint32(0); err == nil && int64(offset) < min(info.Size(), 2*maxPackSize); {
		e, next, unread := readRecord(reader{file}, p.id, offset)
		if errors.Is(unread, ErrCorrupt) {
			next = offset + blockSize // sound records may follow
		} else if err = unread; err == nil && !e.staged {
			p.slot, p.validEnd, p.valid = e.Bid.Key.Slot, max(p.validEnd, e.Place.End), append(p.valid, e)
		}
		offset = next
	}
	return p, err
}

func (p surveyed) isIn(volumes map[string]int64) bool {
	for name, size := range volumes {
		var id uint64
		var end uint32
		if _, err := fmt.Sscanf(name, volumeName, &id, &end, new(int)); err == nil && id == p.id && end >= p.validEnd && size > int64(end) {
			return true
		}
	}
	return p.validEnd == 0
}
