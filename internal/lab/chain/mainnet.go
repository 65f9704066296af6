package chain

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// earlyFork is one from before Electra. Some relays apply a fork's rules only if the schedule names it.
type earlyFork struct {
	version eth.Version
	epoch   uint64
}

func (p *Plan) earlyForks() []earlyFork {
	if p.script.Mainnet {
		return []earlyFork{{eth.Version{1}, 74240}, {eth.Version{2}, 144896}, {eth.Version{3}, 194048}, {eth.Version{4}, 269568}}
	}
	return []earlyFork{{version: eth.Version{0x20, 0, 0, 0x38}}, {version: eth.Version{0x30, 0, 0, 0x38}}, {version: eth.Version{0x40, 0, 0, 0x38}}, {version: eth.Version{0x50, 0, 0, 0x38}}}
}

// mainnet returns that chain's constants. A script in Gloas or later has those forks start an epoch before now.
func (p *Plan) mainnet(now time.Time) *eth.Network {
	n := &eth.Network{
		GenesisTime: time.Unix(1606824023, 0), GenesisValidatorsRoot: eth.MainnetValidatorsRoot, SlotDuration: 12 * time.Second, SlotsPerEpoch: 32,
		Schedule: eth.Schedule{
			Forks:           map[eth.Fork]eth.Activation{eth.Electra: {Epoch: 364032, Version: eth.Version{5}}, eth.Fulu: {Epoch: 411392, Version: eth.Version{6}}},
			MaxBlobsElectra: 9, BlobSchedule: []eth.BlobLimit{{Epoch: 412672, MaxBlobs: 15}, {Epoch: 419072, MaxBlobs: 21}},
		},
	}
	for fork := range p.script.forkEpochs() {
		if fork >= eth.Gloas {
			n.Forks[fork] = eth.Activation{Epoch: n.Epoch(n.SlotAt(now)) - 1, Version: eth.Version{byte(fork)}}
		}
	}
	return n
}
