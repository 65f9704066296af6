package report

// Units of a Target.
const (
	unitMillis    = "ms"
	unitPercent   = "%"
	unitMegabytes = "MB"
	unitPerSecond = "/s"
)

// Target sets a figure against what the Kestrel workload asks of it.
type Target struct {
	Figure string `json:"figure"`
	// Value is nil if the run did not measure the figure.
	Value *float64 `json:"value"`
	Unit  string   `json:"unit"`
	Limit float64  `json:"limit"`
	// AtLeast is true if the limit is a floor.
	AtLeast bool `json:"at_least,omitempty"`
	Missed  bool `json:"missed"`
}

func atMost(figure string, value *float64, limit float64, unit string) Target {
	return Target{Figure: figure, Value: value, Unit: unit, Limit: limit, Missed: value != nil && *value > limit}
}

func atLeast(figure string, value *float64, limit float64, unit string) Target {
	return Target{Figure: figure, Value: value, Unit: unit, Limit: limit, AtLeast: true, Missed: value != nil && *value < limit}
}

func (r *Report) targets() []Target {
	return []Target{
		atMost("Bid to everywhere p99, as the headline case", r.BidToEverywhere.p99(), 225, unitMillis),
		atMost("Bid to everywhere p99, as the worst case", r.BidToEverywhere.p99(), 400, unitMillis),
		atMost("Bid answered p99", r.BidAnswer.p99(), 250, unitMillis),
		atLeast("Value served, mean", percent(r.ValueShare.Mean), 99.9, unitPercent),
		atMost("getHeader p99 in the burst", r.GetHeader.p99(), 5, unitMillis),
		atMost("getHeader refusals", percent(r.Refusals.Fraction), 0.1, unitPercent),
		atMost("Signed block to published block p99", r.Publish.p99(), 250, unitMillis),
		atMost("Signed block to payload, slowest", r.GetPayload.ifAny(r.GetPayload.Max), 1000, unitMillis),
		atLeast("One winner in the burst, with one date", percent(r.Agreement.InBurst), 99, unitPercent),
		atLeast("One winner once settled", percent(r.Agreement.Settled), 100, unitPercent),
		atMost("Gossip packets per relay in the burst", r.GossipRate, 3000, unitPerSecond),
		atMost("Bytes between regions per slot", megabytes(r.CrossRegionBytes), 200, unitMegabytes),
		atMost("Peak memory per relay", megabytes(r.PeakMemory), 512, unitMegabytes),
		atMost("Violations", new(float64(r.Violations)), 0, ""),
	}
}

func (l Latency) p99() *float64 { return l.ifAny(l.P99) }

func (l Latency) ifAny(value float64) *float64 {
	if l.N == 0 {
		return nil
	}
	return &value
}

func percent(fraction *float64) *float64 { return scaled(fraction, 100) }
func megabytes(bytes *float64) *float64  { return scaled(bytes, 1e-6) }

func scaled(value *float64, factor float64) *float64 {
	if value == nil {
		return nil
	}
	return new(*value * factor)
}
