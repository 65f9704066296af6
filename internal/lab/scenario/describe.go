package scenario

import (
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Describe returns the record of a run that plays the scenario's slots from the first one given.
func (s *Scenario) Describe(seed uint64, network *eth.Network, first auction.Slot) history.Run {
	run := history.Run{
		Scenario: s.Name, Seed: seed, Genesis: history.At(network.GenesisTime), SlotDuration: network.SlotDuration,
		CloseAt: s.Relay.ClosingTime(),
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
