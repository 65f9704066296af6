package monitor

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const sluggishFor = time.Second

// DiskTimer tells how long the relay's synced writes take. The zero value is ready, and safe for concurrent use.
type DiskTimer struct {
	mu sync.Mutex
	// underWay has the start of each write that has not ended, oldest first.
	underWay []time.Time
	last     time.Duration
	// slowFrom is when the first of an unbroken run of slow writes ended, and slowUntil when the last began.
	slowFrom, slowUntil time.Time
}

// Start times a write until the function that it returns is called.
func (d *DiskTimer) Start() (stop func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	start := time.Now()
	d.underWay = append(d.underWay, start)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		at := slices.Index(d.underWay, start)
		d.underWay, d.last = slices.Delete(d.underWay, at, at+1), time.Since(start)
		if d.last < status.SluggishWrite.Duration() {
			d.slowFrom, d.slowUntil = time.Time{}, time.Time{}
		} else {
			d.slowFrom, d.slowUntil = cmp.Or(d.slowFrom, time.Now()), start
		}
	}
}

// Sluggish reports whether every write has been slow for a while. Many writes that shared one slow sync do not count.
func (d *DiskTimer) Sluggish() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.slowUntil.Sub(d.slowFrom) >= sluggishFor
}

// Slowest returns the time of the last write, or of one that is still under way if that is longer.
func (d *DiskTimer) Slowest() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.underWay) == 0 {
		return d.last
	}
	return max(d.last, time.Since(d.underWay[0]))
}
