package kzg

import "context"

// lanes bound the checks that run at once. None has a low priority: a thread that the kernel
// leaves waiting keeps Go's timers, queued goroutines and garbage collector waiting with it.
type lanes chan struct{}

// newLanes uses every core, but leaves one of Go's threads for headers and votes.
func newLanes(cores, threads int) lanes { return make(lanes, max(min(cores, threads-1), 1)) }

func (l lanes) run(ctx context.Context, check func() error) error {
	select {
	case l <- struct{}{}:
	default: // a free lane is taken even if the time is up
		select {
		case l <- struct{}{}:
		case <-ctx.Done():
			return ErrNoTime
		}
	}
	defer func() { <-l }()
	return check()
}
