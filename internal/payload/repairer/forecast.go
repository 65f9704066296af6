package repairer

import "time"

const (
	// forecastSpan is about how far back the rate of repair is taken from.
	forecastSpan = 10 * time.Minute
	// forecastAfter is how long the work must have gone on for its rate to mean anything.
	forecastAfter = 2 * time.Second
)

// forecast says how long the pending work will take, from the rate at which it has been falling.
type forecast struct {
	since, at time.Duration
	from, now int
}

func (f *forecast) note(at time.Duration, pending int) {
	if pending > f.from || pending == 0 {
		f.since, f.from = at, pending
	} else if at-f.since > 2*forecastSpan {
		f.since, f.from = (f.since+at)/2, (f.from+pending)/2
	}
	f.at, f.now = at, pending
}

// left is zero while there is no telling.
func (f *forecast) left() time.Duration {
	if f.now >= f.from || f.at-f.since < forecastAfter {
		return 0
	}
	return time.Duration(min(float64(f.at-f.since)*float64(f.now)/float64(f.from-f.now), 1<<62))
}
