package traffic

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// Rand returns the random stream for one purpose. Streams are independent, so a
// process can draw from those that it needs and still agree with the others.
func Rand(seed uint64, purpose string, number uint64) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s/%d", seed, purpose, number))))
}

// Between draws a moment from start to end.
func Between(rng *rand.Rand, start, end time.Duration) time.Duration {
	return start + time.Duration(rng.Float64()*float64(end-start))
}

// arrivals draws the sorted times of a Poisson process that has count events.
func arrivals(rng *rand.Rand, count int, start, end time.Duration) []time.Duration {
	times := make([]time.Duration, count)
	for i := range times {
		times[i] = Between(rng, start, end)
	}
	slices.Sort(times)
	return times
}

// lottery holds the running totals of some weights.
type lottery []float64

// zipf gives the nth of count entries a weight of 1/n.
func zipf(count int) lottery {
	l, total := make(lottery, count), 0.0
	for i := range l {
		total += 1 / float64(i+1)
		l[i] = total
	}
	return l
}

func (l lottery) draw(rng *rand.Rand) int {
	return sort.SearchFloat64s(l, rng.Float64()*l[len(l)-1])
}
