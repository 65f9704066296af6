package eth

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Never is the epoch of a fork that is not scheduled.
const Never = ^uint64(0)

// Activation is a fork's place on one chain.
type Activation struct {
	Epoch   uint64
	Version Version
}

// BlobLimit is the most blobs that a block may carry from an epoch on.
type BlobLimit struct {
	Epoch    uint64
	MaxBlobs int
}

// Schedule is the part of a chain's spec that changes as its nodes are upgraded.
type Schedule struct {
	// Forks has only those with an epoch, so one that is called off leaves nothing behind.
	Forks map[Fork]Activation
	// UnsupportedEpoch is when the first fork that this version does not know starts. Zero means Never.
	UnsupportedEpoch uint64
	// UnsupportedName is that fork's, in lower case, if the spec gives it.
	UnsupportedName string

	// SlotLengths has those of the forks that shorten slots.
	SlotLengths []auction.Retiming

	// MaxBlobsElectra holds until an entry of BlobSchedule replaces it in Fulu.
	MaxBlobsElectra int
	BlobSchedule    []BlobLimit
}

// Start returns a fork's first epoch, or Never.
func (s *Schedule) Start(fork Fork) uint64 {
	if at, scheduled := s.Forks[fork]; scheduled {
		return at.Epoch
	}
	return Never
}

// ForkIn returns the newest supported fork that has started by an epoch, or zero.
func (s *Schedule) ForkIn(epoch uint64) Fork {
	for fork := Newest; fork.Known(); fork-- {
		if at, scheduled := s.Forks[fork]; scheduled && epoch >= at.Epoch {
			return fork
		}
	}
	return 0
}

// Changes returns the epochs at which the rules for execution blocks change, in order: those of forks, and of new blob limits.
func (s *Schedule) Changes() (epochs []uint64) {
	for fork, at := range s.Forks {
		if !fork.ConsensusOnly() {
			epochs = append(epochs, at.Epoch)
		}
	}
	for _, limit := range s.BlobSchedule {
		epochs = append(epochs, max(limit.Epoch, s.Start(Fulu)))
	}
	slices.Sort(epochs)
	return slices.DeleteFunc(slices.Compact(epochs), func(epoch uint64) bool { return epoch == Never })
}
