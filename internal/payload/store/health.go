package store

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const day = 24 * time.Hour

// PlannedBytesPerDay is what to allow for a voter's disk until its own rate is known.
const PlannedBytesPerDay = 600_000_000_000

// Space says how full the disk is.
type Space struct {
	// Free and Total are in bytes. Both are zero if the file system does not say.
	Free, Total uint64
	// BytesPerDay is the recent rate of writing, before any deletion.
	BytesPerDay uint64
	// Measured is the time over which that rate was taken.
	Measured time.Duration
	// Lasts is how long it will take at that rate until Put refuses. It is
	// Forever while nothing is being written.
	Lasts time.Duration
	// Oldest is the first slot of which there is a bid.
	Oldest auction.Slot
}

// FillsWithin reports whether the disk will be full within a period. It will not be if
// the oldest bid, whose age is given, reaches the retention period before that.
func (s Space) FillsWithin(period, retention, age time.Duration) bool {
	return s.Lasts < period && (retention == 0 || age+s.Lasts < retention)
}

// Forever is the life of a disk that is not filling.
const Forever = time.Duration(math.MaxInt64)

// Space estimates how long the disk will last.
func (s *Store) Space() Space {
	space := Space{Lasts: Forever}
	space.BytesPerDay, space.Measured = s.growth.perDay()
	space.Oldest, _, _ = s.NextSlot(0) // an estimate can do without
	usage, err := s.files.GetDiskUsage(s.files.dir)
	if err != nil {
		return space
	}
	space.Free, space.Total = usage.AvailBytes, usage.TotalBytes
	if space.Free <= s.reserve {
		space.Lasts = 0
	} else if left := float64(space.Free-s.reserve) / float64(space.BytesPerDay) * float64(day); left < float64(Forever) {
		space.Lasts = time.Duration(left)
	}
	return space
}

// Writable reports whether Put can be expected to work.
func (s *Store) Writable() bool { return s.refusal() == nil }

func (s *Store) refusal() error {
	if cause := s.index.Failure(); cause != nil {
		return fmt.Errorf("the disk is failing: %w", cause)
	}
	if usage, err := s.files.GetDiskUsage(s.files.dir); err == nil && usage.AvailBytes <= s.reserve {
		return ErrFull
	}
	return nil
}

// failOn passes on the result of a write to a pack, from within a write to the index. After a
// failure nothing says which bytes reached the disk, so both wait for it to work, and are then recovered.
func (s *Store) failOn(err error) error {
	if err != nil {
		s.index.Fail(err)
	}
	return err
}

// growth averages the rate of writing over the last day or two.
type growth struct {
	mu    sync.Mutex
	since time.Time
	bytes float64
}

func (g *growth) add(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if age := time.Since(g.since); age > 2*day {
		g.since, g.bytes = g.since.Add(age/2), g.bytes/2
	}
	g.bytes += float64(bytes)
}

func (g *growth) perDay() (bytes uint64, over time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// Bids come in bursts, so a shorter span would overstate the rate.
	over = max(time.Since(g.since), time.Minute)
	return uint64(g.bytes * float64(day) / float64(over)), over
}
