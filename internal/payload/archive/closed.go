package archive

import (
	"context"
	"io"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// ClosedStore is a store that cannot be opened until its disk has room.
type ClosedStore struct {
	Shelf   Shelf
	Network [32]byte
	Dir     string
	Pace    pace.Pace

	calls   chan struct{}
	askedAt time.Time
	secured auction.Slot
	problem error
}

// Secured archives enough of the slots before one to free the disk. It returns how far that is done, and why no further. It may be called often.
func (c *ClosedStore) Secured(ctx context.Context, before auction.Slot) (auction.Slot, error) {
	if c.calls == nil {
		c.calls = make(chan struct{}, maxHung)
	}
	if before > 0 && time.Since(c.askedAt) >= retryPause {
		c.secured, c.problem = store.ArchivedBelow(c.Dir, before, func(slot auction.Slot) (map[string]int64, error) {
			return list(ctx, c.calls, c.Shelf, folderOf(c.Network, slot))
		}, func(slot auction.Slot) store.VolumeUser {
			return func(name string, size int64, content func() io.Reader) error {
				return upload(ctx, c.calls, c.Shelf, c.Pace, folderOf(c.Network, slot)+name, size, content)
			}
		})
		c.askedAt = time.Now()
	}
	return min(before, c.secured), c.problem
}
