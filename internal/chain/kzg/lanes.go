package kzg

import "context"

// lastCoreNice leaves other threads nine tenths of a core that they want. A thread of still lower
// priority could starve on a full machine, and the garbage collector would wait for it.
const lastCoreNice = 10

// lanes spread checks over the cores. The last core is kept for headers and votes, and checks get only its idle time.
type lanes struct {
	busy chan struct{}
	// last is nil on a single core.
	last chan func()
}

func newLanes(cores int) *lanes {
	l := &lanes{busy: make(chan struct{}, max(cores-1, 1))}
	if cores > 1 {
		l.last = make(chan func())
		inIdleTime(lastCoreNice, func() {
			for check := range l.last {
				check()
			}
		})
	}
	return l
}

// run may call check twice at once: if the last core is slow, the next one to come free starts over.
func (l *lanes) run(ctx context.Context, check func() error) error {
	select {
	case l.busy <- struct{}{}:
	default:
		done := make(chan error, 1)
		select {
		case l.busy <- struct{}{}:
		case <-ctx.Done():
			return ErrNoTime
		case l.last <- func() { done <- check() }:
			select {
			case l.busy <- struct{}{}:
			case <-ctx.Done():
				return ErrNoTime
			case err := <-done:
				return err
			}
		}
	}
	defer func() { <-l.busy }()
	return check()
}
