package repairer

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// floor lets one holder at a time send parcels to this voter. Pacing the asks is not enough: they gather
// at holders that are busy, and two that catch up together overflow this link, where live bids are then lost.
type floor struct {
	mu      sync.Mutex
	holder  roster.RelayID
	parcels int
	free    chan struct{} // closed when the last of them leaves
}

// take reports whether a parcel has got the floor within some time. If so, it must leave.
func (f *floor) take(ctx context.Context, holder roster.RelayID, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		free, taken := f.try(holder)
		if taken {
			return true
		}
		select {
		case <-free:
		case <-ctx.Done():
			return false
		}
	}
}

func (f *floor) try(holder roster.RelayID) (free <-chan struct{}, taken bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.parcels == 0 {
		f.holder, f.free = holder, make(chan struct{})
	}
	if f.holder == holder {
		f.parcels++
	}
	return f.free, f.holder == holder
}

func (f *floor) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.parcels--; f.parcels == 0 {
		close(f.free)
	}
}
