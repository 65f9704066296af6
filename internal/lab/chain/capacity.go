package chain

import (
	"sync"
	"time"
)

// Capacity is a mock simulator's. Blocks beyond it slow all the others, as they would on real cores.
type Capacity struct {
	blocks int

	mu      sync.Mutex
	running int
	// done is the work that a block would have had by the time at, had it always been running.
	done    time.Duration
	at      time.Time
	changed chan struct{}
}

// NewCapacity carries so many blocks at full speed.
func NewCapacity(blocks int) *Capacity {
	return &Capacity{blocks: blocks, at: time.Now(), changed: make(chan struct{})}
}

// start begins a block's work, which goes on even if nobody waits for it. A nil capacity has no limit.
func (c *Capacity) start(work time.Duration) (finished <-chan time.Time) {
	if c == nil {
		return time.After(work)
	}
	ended := make(chan time.Time, 1)
	done, slowdown, changed := c.advance(+1)
	go func(goal time.Duration) {
		for ; done < goal; done, slowdown, changed = c.advance(0) {
			select {
			case <-time.After(time.Duration(float64(goal-done)*slowdown) + 1):
			case <-changed:
			}
		}
		c.advance(-1)
		ended <- time.Now()
	}(done + work)
	return ended
}

func (c *Capacity) advance(more int) (done time.Duration, slowdown float64, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.done, c.at = c.done+time.Duration(float64(now.Sub(c.at))/c.slowdown()), now
	if c.running += more; more != 0 {
		close(c.changed)
		c.changed = make(chan struct{})
	}
	return c.done, c.slowdown(), c.changed
}

func (c *Capacity) slowdown() float64 { return max(float64(c.running)/float64(c.blocks), 1) }
