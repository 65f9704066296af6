package history

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Run describes the network. Whoever starts the run records it. Every process
// may record one: the first with relays counts, with the largest ClockUncertainty.
type Run struct {
	Scenario     string        `json:"scenario,omitempty"`
	Seed         uint64        `json:"seed,omitempty"`
	Relays       []Relay       `json:"relays"`
	Genesis      Time          `json:"genesis"`
	SlotDuration time.Duration `json:"slot_ns"`
	// SlotLengths replace that from some slots on.
	SlotLengths []auction.Retiming `json:"slot_lengths,omitempty"`
	// BurstStart and BurstEnd place the burst relative to the start of the slot
	// that is bid for: -500 ms and 0 for a burst that ends as the slot begins.
	BurstStart time.Duration `json:"burst_start_ns"`
	BurstEnd   time.Duration `json:"burst_end_ns"`
	// CalmSlots are those between the overloads of a run that has some.
	CalmSlots []uint64 `json:"calm_slots,omitempty"`
	// Shapes describes the slots whose traffic was drawn for them alone.
	Shapes map[uint64]Shape `json:"shapes,omitempty"`
	// Targets names the workload whose targets the run should meet, if any.
	Targets Workload `json:"targets,omitempty"`
	// Hardware is optional. The roofline needs it.
	Hardware *Hardware `json:"hardware,omitempty"`
	// GloasSlot is the first slot in Gloas, if there is one.
	GloasSlot *uint64 `json:"gloas_slot,omitempty"`
	// CloseAt is the roster's closing time for bids, from the start of the slot, if it has one.
	CloseAt *time.Duration `json:"close_at_ns,omitempty"`
	// ClockUncertainty bounds the difference between any two recorders' clocks.
	// It is zero when all run on one machine.
	ClockUncertainty time.Duration `json:"clock_uncertainty_ns,omitempty"`
	// FeedDelay bounds the time from a feed emitting an event until its region's
	// relays have read it. Zero means 100 ms.
	FeedDelay time.Duration `json:"feed_delay_ns,omitempty"`
	// OutsideChain is true when the beacon nodes are not recorded, so that the
	// lack of a Publication or a ChainEvent proves nothing.
	OutsideChain bool `json:"outside_chain,omitempty"`
}

// InGloas reports whether a slot's payload follows its block in an envelope.
func (r *Run) InGloas(slot uint64) bool { return r.GloasSlot != nil && slot >= *r.GloasSlot }

// AttestationsDue returns how far into a slot a block becomes late.
func (r *Run) AttestationsDue(slot uint64) time.Duration {
	if r.InGloas(slot) {
		return r.LengthOf(slot) / 4
	}
	return r.LengthOf(slot) / 3
}

func (r *Run) cadence() auction.Cadence {
	return auction.Cadence{First: max(r.SlotDuration, 1), Later: r.SlotLengths}
}

// LengthOf returns how long a slot lasts.
func (r *Run) LengthOf(slot uint64) time.Duration { return r.cadence().LengthOf(auction.Slot(slot)) }

// SlotAt returns the slot that contains a time.
func (r *Run) SlotAt(t Time) uint64 { return uint64(r.cadence().SlotAt(t.Sub(r.Genesis))) }

// SlotStart returns when a slot begins.
func (r *Run) SlotStart(slot uint64) Time {
	return r.Genesis.Add(r.cadence().Start(auction.Slot(slot)))
}

// Burst returns when a slot's burst starts and ends.
func (r *Run) Burst(slot uint64) (from, to Time) {
	start := r.BurstStart
	if shape, drawn := r.Shapes[slot]; drawn {
		start = shape.BurstStart
	}
	return r.SlotStart(slot).Add(start), r.SlotStart(slot).Add(r.BurstEnd)
}

// Workload names a case that has targets.
type Workload string

// The workloads.
const (
	Headline Workload = "headline"
	Worst    Workload = "worst"
	Mixed    Workload = "mixed"

	Osprey         Workload = "osprey"
	OspreyFull     Workload = "osprey-full"
	OspreyPool     Workload = "osprey-pool"
	OspreyFullPool Workload = "osprey-full-pool"

	Overload Workload = "overload"
)

// Workloads lists them all.
var Workloads = []Workload{Headline, Worst, Mixed, Osprey, OspreyFull, OspreyPool, OspreyFullPool, Overload}

// Hardware is what the relays ran on. A bandwidth of zero has no limit.
type Hardware struct {
	// RoundTrips holds each pair of regions, both ways.
	RoundTrips map[string]map[string]time.Duration `json:"round_trips_ns"`
	// InterfaceMbit limits each relay, and LinkMbit each pair of regions.
	InterfaceMbit  int64         `json:"interface_mbit,omitempty"`
	LinkMbit       int64         `json:"link_mbit,omitempty"`
	Cores          int           `json:"cores"`
	SimulatorDelay time.Duration `json:"simulator_delay_ns,omitempty"`
	// OneMachine is true for a devnet.
	OneMachine bool `json:"one_machine,omitempty"`
}

// Shape is the traffic of one slot.
type Shape struct {
	// BurstStart replaces the Run's.
	BurstStart time.Duration `json:"burst_start_ns"`
	Summary    string        `json:"summary"`
}

// Relay is one member of the network.
type Relay struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Voter  bool   `json:"voter,omitempty"`
}

// Publication is a block arriving at a beacon node. Record every one, repeats included.
type Publication struct {
	// At is read when the block has arrived, before the node answers.
	At     Time   `json:"at"`
	Region string `json:"region"`
	Block
	// Rejected is the node's reason for not broadcasting the block, if it did not.
	Rejected string `json:"rejected,omitempty"`
	// Content is as in Bid, computed from the block. Optional.
	Content Hash `json:"content,omitzero"`
	// Votes is the percentage of the slot's committee that the node had heard vote for an envelope's block.
	Votes float64 `json:"votes_percent,omitzero"`
}

// ChainEventKind says what a feed announced.
type ChainEventKind string

const (
	// Opened is a payload_attributes event for Key. It also revives the parent.
	Opened ChainEventKind = "opened"
	// Abandoned is a reorg taking Key.Parent off the chain. Record one for each
	// block taken off, with the slot being bid for. A parent that merely gains a
	// child is not abandoned.
	Abandoned ChainEventKind = "abandoned"
	// Revived is a reorg putting Key.Parent back on the chain.
	Revived ChainEventKind = "revived"
)

// ChainEvent is something that one region's feed told its relays.
type ChainEvent struct {
	// At is when this region's feed emitted the event, after any lag or stall.
	At     Time           `json:"at"`
	Region string         `json:"region"`
	Kind   ChainEventKind `json:"kind"`
	Key
}

// FaultKind says what was broken.
type FaultKind string

const (
	// Kill ends Relays' processes. The fault ends when they are started again.
	// Record a network that starts after genesis as a Kill of every relay.
	Kill FaultKind = "kill"
	// Wipe is a Kill that also empties the disks.
	Wipe FaultKind = "wipe"
	// Rollback is a Kill that also puts back older disks.
	Rollback FaultKind = "rollback"
	// Corrupt is a Kill that also damages the stored payloads.
	Corrupt FaultKind = "corrupt"
	// Freeze suspends Relays' processes.
	Freeze FaultKind = "freeze"
	// Starve leaves Relays short of CPU.
	Starve FaultKind = "starve"
	// SlowDisk delays Relays' syncs.
	SlowDisk FaultKind = "slow_disk"
	// FailingDisk makes Relays' writes fail.
	FailingDisk FaultKind = "failing_disk"
	// ClockOffset sets Relays' wall clocks wrong.
	ClockOffset FaultKind = "clock_offset"
	// FeedStall stalls or disconnects the feed that Relays follow.
	FeedStall FaultKind = "feed_stall"
	// Partition drops all packets between Relays and Others.
	Partition FaultKind = "partition"
	// Degrade makes the links between Relays and Others slower or lossier.
	Degrade FaultKind = "degrade"
)

// Fault is one injected failure. Record it when it starts, and again with the
// same ID and Start when it ends: the record with an End replaces the other.
type Fault struct {
	ID   int       `json:"id"`
	Kind FaultKind `json:"kind"`
	// Relays lists the relays affected. A region's name stands for all of its relays.
	Relays []string `json:"relays"`
	// Others is the far side of a link fault. Empty means every other relay.
	Others []string `json:"others,omitempty"`
	// OneWay limits a link fault to what Relays send to Others.
	OneWay bool `json:"one_way,omitempty"`
	// Start is read before the fault is applied, and End after it is undone.
	// End is zero if it never was.
	Start Time `json:"start"`
	End   Time `json:"end,omitzero"`
	// Applied is read once the fault is in force, and Lifting before it is
	// undone. They default to Start and End, which suits instant faults.
	Applied Time   `json:"applied,omitzero"`
	Lifting Time   `json:"lifting,omitzero"`
	Detail  string `json:"detail,omitempty"`
	// Delay is what a slow disk or a degraded link adds. Loss and Mbit are a degraded link's.
	// If all are zero, the checker assumes the worst.
	Delay time.Duration `json:"delay_ns,omitempty"`
	Loss  float64       `json:"loss,omitempty"`
	Mbit  int64         `json:"mbit,omitempty"`
}

// Sample is a reading of a relay's counters, which count from its last start.
// Sample every relay before the first bid, at the start and the end of each burst, and when the run ends.
type Sample struct {
	Relay            string  `json:"relay"`
	At               Time    `json:"at"`
	GossipPackets    uint64  `json:"gossip_packets_sent"`
	CrossRegionBytes uint64  `json:"cross_region_bytes_sent"`
	Replicated       uint64  `json:"launches"`
	PeakMemoryBytes  uint64  `json:"peak_memory_bytes"`
	CPUSeconds       float64 `json:"cpu_seconds"`
	Goroutines       int     `json:"goroutines,omitempty"`
	OpenFiles        int     `json:"open_files,omitempty"`
	Sessions         int     `json:"sessions,omitempty"`
	// Voters, if seats have moved, has the relays that this one says vote from the slot VotersFrom.
	Voters     []string `json:"voters,omitempty"`
	VotersFrom uint64   `json:"voters_from,omitempty"`
	// AfterLastSlot marks the reading taken before bids are read back. Later work is no slot's cost.
	AfterLastSlot bool `json:"after_last_slot,omitempty"`
}
