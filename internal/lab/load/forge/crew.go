package forge

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Crew spreads work over cores. The zero value uses all of them, without pause.
type Crew struct {
	Size int
	// Rest is called before each piece of work, and may block.
	Rest func()
}

// Each calls work with the numbers below count, roughly in order, until one fails.
func (c Crew) Each(ctx context.Context, count int, work func(i int) error) error {
	if c.Size == 0 {
		c.Size = runtime.GOMAXPROCS(0)
	}
	var taken atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for range c.Size {
		workers.Go(func() error {
			for ctx.Err() == nil {
				i := int(taken.Add(1)) - 1
				if i >= count {
					return nil
				}
				c.pause()
				if err := work(i); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return workers.Wait()
}

// pause comes between two pieces of work.
func (c Crew) pause() {
	// Without this, a request that falls due waits up to 10 ms for a core.
	runtime.Gosched()
	if c.Rest != nil {
		c.Rest()
	}
}
