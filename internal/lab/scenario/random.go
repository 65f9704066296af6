package scenario

import (
	"math/rand/v2"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// RandomFaults asks for faults drawn from the run's seed.
type RandomFaults struct {
	// FromSlot is the first slot with random faults. Zero means none.
	FromSlot auction.Slot `toml:"from_slot"`
	// Kinds defaults to every kind.
	Kinds []Kind `toml:"kinds"`
	// A fault lasts up to MaxLength, and the next follows within MaxGap.
	MaxLength tomlfile.Duration `toml:"max_length"`
	MaxGap    tomlfile.Duration `toml:"max_gap"`
}

// Draw returns a fault that impairs at most one region, and the pause before
// it. The caller chooses the slot.
func (r *RandomFaults) Draw(rng *rand.Rand, network *Network) (fault Fault, pause time.Duration) {
	kinds := r.Kinds
	if len(kinds) == 0 {
		kinds = Kinds()
	}
	upTo := func(limit time.Duration) tomlfile.Duration {
		return tomlfile.Duration{Duration: time.Duration(1+rng.Int64N(limit.Milliseconds())) * time.Millisecond}
	}
	fault = Fault{Kind: kinds[rng.IntN(len(kinds))], For: upTo(r.MaxLength.Duration)}
	fault.On, fault.Relays = drawTarget(rng, network, fault.Kind)
	switch fault.Kind {
	case ClockOffset:
		fault.By = upTo(time.Second)
		fault.By.Duration *= time.Duration(1 - 2*rng.IntN(2))
	case SlowDisk:
		fault.By = upTo(time.Second)
	case Degrade:
		fault.By, fault.Loss = upTo(100*time.Millisecond), rng.Float64()/5
	}
	return fault, upTo(r.MaxGap.Duration).Duration
}

func drawTarget(rng *rand.Rand, network *Network, kind Kind) (Trigger, []string) {
	relays := network.Relays()
	relay := relays[rng.IntN(len(relays))]
	switch n := rng.IntN(8); {
	case n == 0:
		return OnHeader, []string{Serving}
	case n == 1:
		return OnHeader, []string{Entry}
	case n == 2:
		return OnAck, []string{Entry}
	case n < 6 && !kind.DestroysData():
		return "", []string{relay.RegionName}
	default:
		return "", []string{relay.Name}
	}
}

func (r *RandomFaults) validate(files tomlfile.Layers) {
	for _, kind := range r.Kinds {
		requireKind(files, "random_faults.kinds", kind)
	}
	files.Require(r.MaxLength.Duration >= time.Millisecond, "random_faults.max_length", "must be at least 1ms")
	files.Require(r.MaxGap.Duration >= time.Millisecond, "random_faults.max_gap", "must be at least 1ms")
}
