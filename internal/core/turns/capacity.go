package turns

import (
	"math"
	"time"
)

const (
	mostAtOnce = 16
	// callGas is what a call costs a simulator besides the block's own gas.
	callGas = 5_000_000
	// A level's cost is the mean of its latest samples, and is believed for memoryPerSample for each of them.
	// So one that was slow by chance is soon tried again, and one that is always slow seldom.
	samplesKept, memoryPerSample = 8, 15 * time.Second
	// outlier is how many times the cost so far one sample may count as.
	outlier = 3
)

// level is what blocks have cost with a certain number running at once.
type level struct {
	perGas  float64
	samples int
	until   time.Duration
}

// capacity measures how many blocks a simulator should run at once.
type capacity struct {
	levels [mostAtOnce + 1]level
	// usual is how long a block takes.
	usual time.Duration
}

// note takes a block that passed, and the mean number that were running meanwhile.
func (c *capacity) note(now, took time.Duration, gas uint64, crowd float64) {
	l := &c.levels[min(max(int(math.Round(crowd)), 1), mostAtOnce)]
	perGas := float64(took) / (float64(gas) + callGas)
	if l.samples = min(l.samples+1, samplesKept); now < l.until {
		perGas = l.perGas + (min(perGas, outlier*l.perGas)-l.perGas)/float64(l.samples)
	}
	l.perGas, l.until = perGas, now+time.Duration(l.samples)*memoryPerSample
	if c.usual == 0 {
		c.usual = took
	}
	c.usual += (took - c.usual) / samplesKept
}

// limit returns the number at which a new best bid has its verdict soonest. With n at once it waits an nth of a
// block's time for a place, and then runs. A level that is not known is tried once the one below it is.
func (c *capacity) limit(now time.Duration) int {
	best, soonest := 1, math.Inf(1)
	for n := 1; n <= mostAtOnce; n++ {
		l := c.levels[n]
		if now >= l.until {
			l = c.levels[n-1]
		}
		if takes := l.perGas * (1 + 1/float64(n)); now < l.until && takes < soonest {
			best, soonest = n, takes
		}
	}
	return best
}
