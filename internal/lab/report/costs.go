package report

import (
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Costs is what the relays spent on the busy slots, without their start or the idle slots around. Peaks cover the whole run.
type Costs struct {
	// GossipRate is the mean over relays in the burst, and BusiestGossipRate the highest relay's.
	GossipRate        *float64 `json:"gossip_packets_per_relay_per_s"`
	BusiestGossipRate *float64 `json:"gossip_packets_busiest_relay_per_s"`
	CrossRegionBytes  *float64 `json:"cross_region_bytes_per_slot"`
	PeakMemory        *float64 `json:"peak_relay_memory_bytes"`
	// HalfwayMemory is the peak over the first half of the run. Memory is flat if the two match.
	HalfwayMemory *float64 `json:"halfway_relay_memory_bytes"`
	// CPUPerBid adds up all relays.
	CPUPerBid  *float64 `json:"cpu_ms_per_bid"`
	Replicated *float64 `json:"launches_per_slot"`
	Voters     RoleCost `json:"voters"`
	NonVoters  RoleCost `json:"non_voters"`
}

// RoleCost is the cost of one relay in a role: the mean, but the highest for memory and sessions.
type RoleCost struct {
	Relays           int      `json:"relays"`
	GossipRate       *float64 `json:"gossip_packets_per_s"`
	CrossRegionBytes *float64 `json:"cross_region_bytes_per_slot"`
	CPUPerSlot       *float64 `json:"cpu_ms_per_slot"`
	PeakMemory       *float64 `json:"peak_memory_bytes"`
	Sessions         *float64 `json:"sessions"`
}

// usage is what some relays spent.
type usage struct {
	relays                       int
	burstPackets, burstSeconds   float64
	bytes, replicated, cpuMillis float64
	peakMemory, halfwayMemory    float64
	sessions                     float64
}

func (u *usage) add(other usage) {
	u.relays += other.relays
	u.burstPackets += other.burstPackets
	u.burstSeconds += other.burstSeconds
	u.bytes += other.bytes
	u.replicated += other.replicated
	u.cpuMillis += other.cpuMillis
	u.peakMemory = max(u.peakMemory, other.peakMemory)
	u.halfwayMemory = max(u.halfwayMemory, other.halfwayMemory)
	u.sessions = max(u.sessions, other.sessions)
}

func (u *usage) gossipRate() *float64 { return ratio(u.burstPackets, u.burstSeconds) }

func (u *usage) roleCost(slots float64) RoleCost {
	relaySlots := float64(u.relays) * slots
	return RoleCost{
		Relays: u.relays, GossipRate: u.gossipRate(), PeakMemory: ifMeasured(u.peakMemory), Sessions: ifMeasured(u.sessions),
		CrossRegionBytes: ratio(u.bytes, relaySlots), CPUPerSlot: ratio(u.cpuMillis, relaySlots),
	}
}

func ifMeasured(amount float64) *float64 {
	if amount == 0 {
		return nil
	}
	return &amount
}

func costs(x *evidence.Index) Costs {
	if len(x.Samples) == 0 {
		return Costs{}
	}
	samples := evidence.InOrder(x.Samples, func(s *history.Sample) history.Time { return s.At })
	from, to := samples[0].At, samples[len(samples)-1].At
	bids := evidence.Filter(x.Bids, func(b *history.Bid) bool { return from <= b.Sent && b.Sent <= to })
	busy := evidence.Filter(slotsBidFor(x), func(slot uint64) bool {
		start, end := x.Run.Burst(slot)
		return from <= end && start <= to
	})
	counted := spanOf(x, busy)

	var all, voters, others usage
	var busiest float64
	for _, series := range evidence.GroupBy(samples, func(s *history.Sample) string { return s.Relay }) {
		u := relayUsage(&x.Run, busy, counted, series, from+(to-from)/2)
		all.add(u)
		if slices.ContainsFunc(x.Run.Relays, func(r history.Relay) bool { return r.Voter && r.Name == series[0].Relay }) {
			voters.add(u)
		} else {
			others.add(u)
		}
		if rate := u.gossipRate(); rate != nil {
			busiest = max(busiest, *rate)
		}
	}
	slots := float64(len(busy))
	return Costs{
		GossipRate: all.gossipRate(), BusiestGossipRate: ifMeasured(busiest),
		CrossRegionBytes: ratio(all.bytes, slots), Replicated: ratio(all.replicated, slots),
		PeakMemory: ifMeasured(all.peakMemory), HalfwayMemory: ifMeasured(all.halfwayMemory),
		CPUPerBid: ratio(all.cpuMillis, float64(len(bids))),
		Voters:    voters.roleCost(slots), NonVoters: others.roleCost(slots),
	}
}

// span is a stretch of time.
type span struct{ from, to history.Time }

// spanOf runs from the first of some slots' bids and signed blocks to the last answer to one.
func spanOf(x *evidence.Index, slots []uint64) span {
	s := span{from: math.MaxInt64}
	cover := func(slot uint64, call *history.Call) {
		if _, busy := slices.BinarySearch(slots, slot); busy {
			s.from, s.to = min(s.from, call.Sent), max(s.to, call.Sent, call.Answered)
		}
	}
	for _, bid := range x.Bids {
		cover(bid.Slot, &bid.Call)
	}
	for _, delivery := range x.Deliveries {
		cover(delivery.Slot, &delivery.Call)
	}
	return s
}

// relayUsage adds up the intervals between one relay's samples that overlap the counted span. The samples are in time order.
func relayUsage(run *history.Run, slots []uint64, counted span, series []*history.Sample, halfway history.Time) usage {
	u := usage{relays: 1}
	slotsOver := false
	for i, now := range series {
		u.peakMemory = max(u.peakMemory, float64(now.PeakMemoryBytes))
		u.sessions = max(u.sessions, float64(now.Sessions))
		if now.At <= halfway {
			u.halfwayMemory = u.peakMemory
		}
		if i == 0 || now.At <= counted.from || slotsOver {
			continue
		}
		slotsOver = now.AfterLastSlot || now.At >= counted.to
		before := series[i-1]
		if restarted(before, now) {
			before = new(history.Sample)
		} else if mostlyInBurst(run, slots, before.At, now.At) {
			u.burstPackets += float64(now.GossipPackets - before.GossipPackets)
			u.burstSeconds += now.At.Sub(before.At).Seconds()
		}
		u.bytes += float64(now.CrossRegionBytes - before.CrossRegionBytes)
		u.replicated += float64(now.Replicated - before.Replicated)
		u.cpuMillis += 1000 * (now.CPUSeconds - before.CPUSeconds)
	}
	return u
}

func restarted(before, now *history.Sample) bool {
	return now.GossipPackets < before.GossipPackets || now.CrossRegionBytes < before.CrossRegionBytes ||
		now.Replicated < before.Replicated || now.CPUSeconds < before.CPUSeconds
}

// mostlyInBurst reports whether a burst fills three quarters of an interval, so
// that quiet time cannot water down its rate by much.
func mostlyInBurst(run *history.Run, slots []uint64, from, to history.Time) bool {
	return slices.ContainsFunc(slots, func(slot uint64) bool {
		start, end := run.Burst(slot)
		return 4*(min(to, end)-max(from, start)) >= 3*(to-from)
	})
}
