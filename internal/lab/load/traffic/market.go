package traffic

import (
	"math/rand/v2"
	"sort"
	"time"
)

const (
	typicalPrice = 5e16 // wei
	// steadyRise is how far below the burst's opening price the steady phase starts.
	steadyRise = 0.2

	// A jumping price rises by jumpSize, up to maxJumps times in a burst.
	jumpSize, maxJumps = 0.15, 3
	// A topping builder adds up to a hair, in wei, to the best bid that it has had reactionTime to see.
	hair, reactionTime = 1000, 20 * time.Millisecond

	// How far bids fall below the price, on average.
	tightShortfall, noisyShortfall = 0.005, 0.05
)

// market prices one slot's bids.
type market struct {
	settings *Settings
	rng      *rand.Rand
	opening  float64 // the price as the burst starts
	jumps    []time.Duration
	// ladder holds each bid that was the best so far.
	ladder []rung
}

type rung struct {
	due   time.Duration
	value uint64
}

func newMarket(s *Settings, rng *rand.Rand) *market {
	m := &market{settings: s, rng: rng, opening: typicalPrice * (0.5 + rng.Float64())}
	if s.Values == Jumping {
		start, end := s.BurstSpan()
		m.jumps = arrivals(rng, 1+rng.IntN(maxJumps), start, end)
	}
	return m
}

// at returns the price, which rises slowly before the burst and moves fast within it.
func (m *market) at(due time.Duration) float64 {
	s := m.settings
	start, _ := s.BurstSpan()
	if due < start {
		return m.opening * (1 - steadyRise*float64(start-due)/float64(s.Steady.Duration()))
	}
	rise := s.Drift * float64(due-start) / float64(s.Burst.Duration())
	switch s.Values {
	case Falling:
		rise = -rise
	case Jumping:
		rise = jumpSize * float64(sort.Search(len(m.jumps), func(i int) bool { return m.jumps[i] > due }))
	default:
	}
	return m.opening * (1 + rise)
}

// bestAt returns the highest value offered up to a moment.
func (m *market) bestAt(due time.Duration) uint64 {
	if n := sort.Search(len(m.ladder), func(i int) bool { return m.ladder[i].due > due }); n > 0 {
		return m.ladder[n-1].value
	}
	return 0
}

// offer returns the value of the next bid. Calls come in order of time.
func (m *market) offer(due time.Duration) (value uint64) {
	s, best := m.settings, m.bestAt(due)
	burstStart, _ := s.BurstSpan()
	switch {
	case s.Values == Rising:
		value = max(uint64(m.at(due)), best+1)
	case best > 0 && m.rng.Float64() < s.TieShare:
		value = best
	case s.Values == Topping && due >= burstStart:
		value = max(m.bestAt(due-reactionTime), uint64(m.opening)) + 1 + m.rng.Uint64N(hair)
	case s.Values == Noisy:
		value = m.shortOfPrice(due, noisyShortfall)
	default:
		value = m.shortOfPrice(due, tightShortfall)
	}
	if value > best {
		m.ladder = append(m.ladder, rung{due, value})
	}
	return value
}

func (m *market) shortOfPrice(due time.Duration, meanShortfall float64) uint64 {
	return uint64(m.at(due) * (1 - min(m.rng.ExpFloat64()*meanShortfall, 0.9)))
}
