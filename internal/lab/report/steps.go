package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// promptHeader is the most that a header should take inside a relay.
const promptHeader = time.Millisecond

// Step is one step of a bid, as all relays timed it. Times are in ms, and interpolated within a bucket.
type Step struct {
	Name string  `json:"name"`
	N    int     `json:"n"`
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	// Roofline covers the best-so-far bids, if the model has a step of this name.
	Roofline *Latency `json:"roofline,omitempty"`
}

// histogram counts times by their bucket.
type histogram map[history.Span]uint64

// addGrowth adds what was counted between two readings.
func (h histogram) addGrowth(before, now history.Histogram) {
	for _, bucket := range now {
		h[bucket.Span] += bucket.Count
	}
	for _, bucket := range before {
		h[bucket.Span] -= min(bucket.Count, h[bucket.Span])
	}
}

// upTo counts the times that were certainly no longer than a limit.
func (h histogram) upTo(limit time.Duration) (n uint64) {
	for span, count := range h {
		if span.From < limit && span.To <= limit {
			n += count
		}
	}
	return n
}

func (h histogram) total() int { return int(h.upTo(time.Duration(never))) } //nolint:gosec // far below the limit

func (h histogram) quantile(q float64) float64 {
	left := q * float64(h.total())
	for _, span := range slices.SortedFunc(maps.Keys(h), func(a, b history.Span) int { return cmp.Compare(a.From, b.From) }) {
		count := float64(h[span])
		if count > 0 && left <= count {
			return milliseconds(span.From + time.Duration(left/count*float64(span.To-span.From)))
		}
		left -= count
	}
	return 0
}

// relayTimes adds up what the relays measured, from their first readings to their last.
func relayTimes(x *evidence.Index) (steps map[string]histogram, headers histogram) {
	steps, headers = make(map[string]histogram), make(histogram)
	readings := evidence.InOrder(x.Timings, func(t *history.Timings) history.Time { return t.At })
	for _, series := range evidence.GroupBy(readings, func(t *history.Timings) string { return t.Relay }) {
		for i, now := range series[1:] {
			before := series[i]
			if before.Started != now.Started {
				before = new(history.Timings)
			}
			headers.addGrowth(before.Headers, now.Headers)
			for name, times := range now.Steps {
				if steps[name] == nil {
					steps[name] = make(histogram)
				}
				steps[name].addGrowth(before.Steps[name], times)
			}
		}
	}
	return steps, headers
}

// summariseSteps orders the steps by their medians, which is the order of the path if they share a start.
func summariseSteps(run *history.Run, measured map[string]histogram, best []spread) (steps []Step) {
	bounds := make(map[string]timings)
	for _, s := range best {
		if s.path == nil {
			continue
		}
		for name, least := range s.path.Steps() {
			bounds[name] = timings{finished: append(bounds[name].finished, least)}
		}
	}
	for name, h := range measured {
		step := Step{Name: name, N: h.total(), P50: h.quantile(0.5), P90: h.quantile(0.9), P99: h.quantile(0.99)}
		if bound, modelled := bounds[name]; modelled {
			step.Roofline = new(bound.summary(run))
		}
		if step.N > 0 {
			steps = append(steps, step)
		}
	}
	slices.SortFunc(steps, func(a, b Step) int { return cmp.Or(cmp.Compare(a.P50, b.P50), cmp.Compare(a.Name, b.Name)) })
	return steps
}
