package repairer

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

const (
	scrubBytesPerSecond = 16 << 20
	// scrubRest is the average pause between two passes over the disk.
	scrubRest = time.Hour
	// scrubRetry is the pause after a pass that could not check everything.
	scrubRetry = 10 * time.Second
	// The pause between two tries at unreadable packs doubles within these.
	minReread, maxReread = time.Second, 30 * time.Second
	sampleInterval       = 5 * time.Second
	// recentSlots are scrubbed at each start, before the pass that the last run left unfinished.
	recentSlots = 256
)

func (r *Repairer) scrubLoop(ctx context.Context) {
	for {
		rest := scrubRest/2 + rand.N(scrubRest)
		if err := r.scrub(ctx); err != nil {
			r.config.Logger.Warn("cannot check the stored bids", "error", err)
			rest = scrubRetry
		} else if ctx.Err() == nil {
			r.config.Store.MarkChecked()
		}
		if !wait.For(ctx, rest) {
			return
		}
	}
}

// rereadLoop lets packs whose reads have failed count again, once the fault has passed.
func (r *Repairer) rereadLoop(ctx context.Context) {
	disk, pace := r.config.Store, scrubPace(ctx)
	for rest := minReread; wait.For(ctx, rest); {
		slots := disk.UnreadableSlots()
		for _, slot := range slots {
			if ctx.Err() == nil {
				_ = disk.Scrub(slot, pace) // they stay marked
			}
		}
		if rest = min(2*rest, maxReread); len(slots) == 0 {
			rest = minReread
		}
	}
}

// sampleLoop looks for the packs of one slot at a time. It so notices in seconds a disk that has lost many, which a scrub may take days to reach.
func (r *Repairer) sampleLoop(ctx context.Context) {
	disk := r.config.Store
	for range wait.Every(ctx, sampleInterval) {
		oldest, found, _ := disk.NextSlot(0) // the index reports its own damage
		newest, _, _ := disk.SlotBefore(math.MaxUint64)
		if !found || newest < oldest {
			continue
		}
		slot, _, _ := disk.NextSlot(oldest + rand.N(newest-oldest+1))
		before := disk.Losses().Times
		if _, _ = disk.Inventory(slot, slot, 1); disk.Losses().Times != before { // as do the packs
			r.step(func(m *repair.Machine, _ time.Duration) { m.Damaged(repair.AllSlots) }) // whose audit looks for every pack
		}
	}
}

func scrubPace(ctx context.Context) func(bytes int) bool {
	var owed time.Duration
	return func(bytes int) bool {
		if owed += time.Duration(bytes) * time.Second / scrubBytesPerSecond; owed > 5*time.Millisecond {
			wait.For(ctx, owed)
			owed = 0
		}
		return ctx.Err() == nil
	}
}

// scrub reads every stored byte, newest slot first. A pass over a large disk takes
// days, so it keeps its place: otherwise restarts could keep it from the oldest slots for ever.
func (r *Repairer) scrub(ctx context.Context) (failed error) {
	disk, pace := r.config.Store, scrubPace(ctx)
	last, reached := auction.Slot(math.MaxUint64), auction.Slot(disk.Bookmark(store.Scrubbed))
	var resealed repair.Span
	for done := 0; ; done++ {
		if done == recentSlots && reached > 0 {
			last = min(last, reached-1)
		}
		refs, floor, err := disk.Refs(0, last, 1)
		if err != nil {
			return err
		} else if len(refs) == 0 {
			break
		}
		slot := refs[0].Slot
		if err = disk.Scrub(slot, pace); err == nil && resealed != repair.RangeWidth.Of(slot) {
			resealed, err = repair.RangeWidth.Of(slot), disk.Reseal(slot)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			failed = fmt.Errorf("slot %d: %w", slot, err)
		case failed == nil && done >= recentSlots:
			disk.SetBookmark(store.Scrubbed, uint64(slot))
		}
		if floor == 0 {
			break
		}
		last = floor - 1
	}
	disk.SetBookmark(store.Scrubbed, 0)
	return failed
}
