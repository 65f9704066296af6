package report

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Units of a Target.
const (
	unitMillis    = "ms"
	unitPercent   = "%"
	unitMegabytes = "MB"
	unitPerSecond = "/s"
)

// Target sets a figure against what the run's workload asks of it.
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

// targets returns those that were set for the run's workload, which may be none.
func (r *Report) targets(x *evidence.Index) []Target {
	if x.Run.Targets == "" {
		return nil
	}
	if x.Run.Targets == history.Overload {
		return r.overloadTargets(x)
	}
	faults := faultsUnderLoad(x)
	targets := []Target{
		atMost("Bid to everywhere p99", r.BidToEverywhere.p99(), everywhereLimit(&x.Run, !faults.Healthy()), unitMillis),
		atLeast("Slots sold", percent(r.Sales.Share), 99.9, unitPercent),
		atLeast("Value served, mean", percent(r.ValueShare.Mean), 99.9, unitPercent),
		atMost("getHeader p99 in the burst", r.GetHeader.p99(), 80, unitMillis),
		atMost("Its median, over a status request's", r.headerOverPing(), 1, unitMillis),
		atMost("getHeader refusals", percent(r.Refusals.Fraction), 0.1, unitPercent),
		atMost("Signed block to payload, slowest", r.GetPayload.ifAny(r.GetPayload.Max), 1000, unitMillis),
		atLeast("One winner in the burst, with one date", percent(r.Agreement.InBurst), 100, unitPercent),
		atLeast("One winner once settled", percent(r.Agreement.Settled), 100, unitPercent),
		atMost("Gossip packets at the busiest relay", r.BusiestGossipRate, 3000, unitPerSecond),
		atMost("Peak memory per relay", megabytes(r.PeakMemory), 512, unitMegabytes),
	}
	if r.Replacing != nil {
		targets = slices.Replace(targets, 0, 1, r.Replacing.targets(targets[0].Limit)...)
	}
	if r.Gossip != nil {
		targets = append(targets, atLeast("Value gossiped, mean", percent(&r.Gossip.Share), 99, unitPercent))
	}
	if faults.Healthy() {
		targets = append(targets, atMost("Signed block to published block p99", r.Publish.p99(), 200, unitMillis))
	}
	if x.Run.Targets == history.Headline && faults.Healthy() && r.Relays < manyRelays && !simulated(&x.Run) {
		targets = append(targets,
			atMost("Bid answered p99", r.BidAnswer.p99(), 200, unitMillis),
			atMost("A voter's CPU a slot", r.Voters.CPUPerSlot, 1400, unitMillis),
			atMost("A follower's CPU a slot", r.NonVoters.CPUPerSlot, 500, unitMillis),
			atMost("Bytes between regions a slot", megabytes(r.CrossRegionBytes), 250, unitMegabytes))
	}
	return targets
}

// overloadTargets ask for no speed in the overloaded slots. That each relay's best bid is taken is a rule of P1.
func (r *Report) overloadTargets(x *evidence.Index) []Target {
	return []Target{
		atLeast("Slots sold", percent(r.Sales.Share), 100, unitPercent),
		atMost("getHeader p99 in the burst", r.GetHeader.p99(), 200, unitMillis),
		atMost("getHeader refusals", percent(r.Refusals.Fraction), 1, unitPercent),
		atMost("Signed block to payload, slowest", r.GetPayload.ifAny(r.GetPayload.Max), 1000, unitMillis),
		atMost("Slowest calm slot, against the first", r.calmSlowdown(x.Run.CalmSlots), 125, unitPercent),
	}
}

// calmSlowdown compares the calm slots' medians of bid-to-everywhere.
func (r *Report) calmSlowdown(calm []uint64) *float64 {
	var medians []float64
	for _, slot := range calm {
		if figure := r.BidToEverywhere.BySlot[slot]; figure.N > 0 {
			medians = append(medians, figure.P50)
		}
	}
	if len(medians) < 2 {
		return nil
	}
	return percent(ratio(slices.Max(medians[1:]), medians[0]))
}

// manyRelays is the size from which a network is allowed a little more.
const manyRelays = 1000

// everywhereLimits are in ms. A workload's faults may add so much, or take it up to faultyLimit if that is zero.
var everywhereLimits = map[history.Workload]struct{ oneMachine, apart, faults float64 }{
	history.Headline: {170, 200, 0}, history.Worst: {320, 320, 0}, history.Mixed: {220, 240, 0},
	history.Osprey: {200, 265, 40}, history.OspreyFull: {260, 380, 60}, history.OspreyPool: {175, 220, 60}, history.OspreyFullPool: {210, 300, 60},
}

const faultyLimit = 300

func everywhereLimit(run *history.Run, faulty bool) float64 {
	limits := everywhereLimits[run.Targets]
	limit := limits.apart
	if h := run.Hardware; h != nil && h.OneMachine && (run.Targets != history.Headline || h.InterfaceMbit == 0) {
		limit = limits.oneMachine
	}
	if faulty && limits.faults == 0 {
		limit = max(limit, faultyLimit)
	} else if faulty {
		limit += limits.faults
	}
	if simulated(run) {
		limit += 45
	}
	if len(run.Relays) >= manyRelays {
		limit *= 1.1
	}
	return limit
}

func simulated(run *history.Run) bool { return run.Hardware != nil && run.Hardware.SimulatorDelay > 0 }

// faultsUnderLoad leaves out a fault that was over before the first bid, such as a late start.
func faultsUnderLoad(x *evidence.Index) *evidence.Conditions {
	first := never
	for _, bid := range x.Bids {
		first = min(first, bid.Sent)
	}
	return x.Network.During(evidence.AnySlot, first, never)
}

func (r *Report) headerOverPing() *float64 {
	if r.GetHeader.N == 0 {
		return nil
	}
	return r.Ping.ifAny(r.GetHeader.P50 - r.Ping.P50)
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
