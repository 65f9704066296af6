package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// StepFamily is the name of the histogram that Step feeds.
const StepFamily = prefix + "bid_step_seconds"

func newSteps() *prometheus.HistogramVec {
	const shortest, longest, eightToADoubling = 0.00025, 2.048, 105
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    StepFamily,
		Help:    "Time that a bid took to reach each step of its path.",
		Buckets: prometheus.ExponentialBucketsRange(shortest, longest, eightToADoubling),
	}, []string{"step"})
}

// Step records the time that a bid took to reach a step. Each name makes a
// series, so names must come from a fixed set. It does not block or allocate.
func (m *Metrics) Step(name string, took time.Duration) {
	m.steps.WithLabelValues(name).Observe(took.Seconds())
}
