package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// An archive is filled in order. So the one that has the newest volume, the witness, is the one that the bookmark speaks of.

var errAnother = errors.New("the archive has been changed or emptied")

func hashOf(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:]) | 1
}

func (f *Filler) witness(slot auction.Slot, name string) {
	if disk := f.config.Store; uint64(slot) >= disk.Bookmark(store.WitnessSlot) {
		disk.SetBookmark(store.WitnessSlot, uint64(slot))
		disk.SetBookmark(store.WitnessName, hashOf(name))
		f.witnessPath = folderOf(f.config.Network, slot) + name
	}
}

// recognize returns errAnother if the archive lacks the witness.
func (f *Filler) recognize(ctx context.Context) error {
	wanted := f.config.Store.Bookmark(store.WitnessName)
	if wanted == 0 {
		return nil
	}
	sizes, err := f.list(ctx, auction.Slot(f.config.Store.Bookmark(store.WitnessSlot)))
	if err != nil {
		return err
	}
	for name := range sizes {
		if hashOf(name) == wanted {
			return nil
		}
	}
	if f.witnessPath == "" {
		return errAnother
	}
	// Some services list an object well after its upload.
	path := f.witnessPath
	_, err = within(ctx, callLimit, f.calls, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, f.config.Shelf.Read(ctx, path, make([]byte, 1), 0)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return errAnother
	}
	return err
}

// distrust stops retention until the archive has been checked again.
func (f *Filler) distrust() {
	f.recognized = false
	f.own.Rewind(0)
	f.shown.Rewind(0)
}

func (f *Filler) startOver() {
	f.leastLag.Store(math.MaxInt64)
	f.witnessPath = ""
	f.distrust()
	for _, bookmark := range []store.Bookmark{store.Archived, store.WitnessName, store.WitnessSlot} {
		f.config.Store.SetBookmark(bookmark, 0)
	}
}
