package store

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

const (
	day = 24 * time.Hour
	// entryOverhead is about what an index entry takes besides the bid's header.
	entryOverhead = 400
)

// Space says how full the disk is.
type Space struct {
	// Free and Total are in bytes. Both are zero if the file system does not say.
	Free, Total uint64
	// BytesPerDay is the recent rate of writing, before any deletion.
	BytesPerDay uint64
	// Lasts is how long it will take at that rate until Put refuses. It is
	// Forever while nothing is being written.
	Lasts time.Duration
}

// Forever is the life of a disk that is not filling.
const Forever = time.Duration(math.MaxInt64)

// Space estimates how long the disk will last.
func (s *Store) Space() Space {
	space := Space{BytesPerDay: s.growth.perDay(), Lasts: Forever}
	usage, err := s.fs.GetDiskUsage(s.dir)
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
	if cause := s.failure.Load(); cause != nil {
		return fmt.Errorf("the disk is failing: %w", *cause)
	}
	if usage, err := s.fs.GetDiskUsage(s.dir); err == nil && usage.AvailBytes <= s.reserve {
		return ErrFull
	}
	return nil
}

// watch passes on the result of a write. After a failure, Put refuses until the disk works again.
func (s *Store) watch(err error) error {
	if err != nil && s.failure.CompareAndSwap(nil, &err) {
		s.log.Error("a write failed; refusing bids until the disk works again", "error", err)
		s.failed.Raise()
	}
	return err
}

func (s *Store) healLoop() {
	for {
		select {
		case <-s.closing:
			return
		case keys := <-s.index.corrupt:
			if s.watch(s.index.dropCorrupt(keys)) == nil {
				s.restoreHighestSlot()
			}
		case <-s.failed:
			s.awaitDisk()
		}
	}
}

// restoreHighestSlot writes the highest slot again, in case it was dropped with a corrupt table.
func (s *Store) restoreHighestSlot() {
	s.raising.Lock()
	defer s.raising.Unlock()
	_ = s.watch(s.index.setHighestSlot(s.HighestSlot()))
}

func (s *Store) awaitDisk() {
	for {
		select {
		case <-s.closing:
			return
		case <-time.After(kv.ProbeInterval):
		}
		// The failed index still serves reads, so it is kept until a probe succeeds.
		if kv.Probe(s.fs, s.dir) == nil && (s.index.failure() == nil || s.index.reopen() == nil) {
			s.failure.Store(nil)
			s.log.Info("the disk works again")
			return
		}
	}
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

func (g *growth) perDay() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	// Bids come in bursts, so a shorter span would overstate the rate.
	return uint64(g.bytes * float64(day) / float64(max(time.Since(g.since), time.Minute)))
}
