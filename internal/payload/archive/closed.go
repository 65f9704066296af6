package archive

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// ClosedStore is a store that cannot be opened, or filled from, until its disk has room.
type ClosedStore struct {
	Shelf   Shelf
	Network [32]byte
	Dir     string

	calls   chan struct{}
	askedAt time.Time
	secured auction.Slot
	problem error
}

// Secured returns how far the archive is known to have the slots before one, and why no further. It may be called often.
func (c *ClosedStore) Secured(ctx context.Context, before auction.Slot) (auction.Slot, error) {
	if c.calls == nil {
		c.calls = make(chan struct{}, maxHung)
	}
	if before > 0 && time.Since(c.askedAt) >= retryPause {
		c.secured, c.problem = store.ArchivedBelow(c.Dir, before, func(slot auction.Slot) (map[string]int64, error) {
			return list(ctx, c.calls, c.Shelf, folderOf(c.Network, slot))
		})
		c.askedAt = time.Now()
	}
	return min(before, c.secured), c.problem
}
