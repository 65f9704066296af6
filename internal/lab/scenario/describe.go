package scenario

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Describe returns the record of a run that plays the scenario's slots from the first one given.
func (s *Scenario) Describe(seed uint64, network *eth.Network, first auction.Slot) history.Run {
	run := history.Run{
		Scenario: s.Name, Seed: seed, Genesis: history.At(network.GenesisTime), SlotDuration: network.SlotDuration, SlotLengths: network.Retimings(),
		CloseAt: s.Relay.ClosingTime(), Targets: s.Targets, CalmSlots: s.Traffic.CalmSlots, Hardware: s.hardware(),
	}
	if epoch := network.Current().Start(eth.Gloas); epoch != eth.Never {
		run.GloasSlot = new(epoch * network.SlotsPerEpoch)
	}
	run.BurstStart, run.BurstEnd = s.Traffic.BurstSpan()
	for _, relay := range s.Network.Relays() {
		run.Relays = append(run.Relays, history.Relay{Name: relay.Name, Region: relay.RegionName, Voter: relay.Voter})
	}
	if s.Traffic.Varies() {
		run.Shapes = make(map[uint64]history.Shape)
		for slot := first; slot < first+auction.Slot(s.Slots); slot++ {
			drawn := s.Traffic.InSlot(seed, slot)
			start, _ := drawn.BurstSpan()
			run.Shapes[uint64(slot)] = history.Shape{BurstStart: start, Summary: drawn.Shape()}
		}
	}
	return run
}

func (s *Scenario) hardware() *history.Hardware {
	n := &s.Network
	h := &history.Hardware{
		RoundTrips: make(map[string]map[string]time.Duration), InterfaceMbit: n.InterfaceMbit, LinkMbit: n.Mbit,
		Cores: s.Relay.Cores, SimulatorDelay: s.Relay.SimulatorDelay.Duration,
	}
	for from := range roster.Region(len(n.Regions)) {
		h.RoundTrips[n.Regions[from]] = make(map[string]time.Duration)
		for to := range roster.Region(len(n.Regions)) {
			h.RoundTrips[n.Regions[from]][n.Regions[to]] = n.RoundTrip(from, to)
		}
	}
	return h
}
