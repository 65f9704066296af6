// Package eth is the relay's edge towards Ethereum: wire formats, signatures
// and block validation for each fork from Electra on. Everything behind it
// sees only an auction.Bid and a payload.Payload.
//
// Errors caused by a client's input are *auction.Refusal values.
package eth

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Version tells one fork of one network from all others in a signature.
type Version [4]byte

// Network holds the constants of one chain. Its methods are safe for concurrent use.
type Network struct {
	GenesisTime time.Time
	// SlotDuration is the first slot's, and no later one is longer. It suits a pause or a timeout. A moment in a slot needs LengthOf.
	SlotDuration          time.Duration
	SlotsPerEpoch         uint64
	GenesisVersion        Version
	GenesisValidatorsRoot auction.Hash

	// Schedule is the first that was known. Current returns the one in force.
	Schedule
	revised atomic.Pointer[Schedule]
}

// Current returns the schedule in force, which must not be modified.
func (n *Network) Current() *Schedule { return cmp.Or(n.revised.Load(), &n.Schedule) }

// Revise puts another schedule in force.
func (n *Network) Revise(s *Schedule) { n.revised.Store(s) }

// ID tells the chain from all others. Stores are marked with it, so it must never change.
func (n *Network) ID() [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%d %s", n.GenesisTime.Unix(), n.GenesisValidatorsRoot))
}

// Epoch returns the epoch that contains slot.
func (n *Network) Epoch(slot auction.Slot) uint64 { return uint64(slot) / n.SlotsPerEpoch }

// ForkAt returns the fork in force at slot, and refuses unsupported ones.
func (n *Network) ForkAt(slot auction.Slot) (Fork, error) {
	s, epoch := n.Current(), n.Epoch(slot)
	if s.UnsupportedEpoch != 0 && epoch >= s.UnsupportedEpoch {
		return 0, auction.Refuse(auction.UnknownFork, "slot %d belongs to an unsupported fork, which this version does not know", slot)
	}
	if fork := s.ForkIn(epoch); fork.Known() {
		return fork, nil
	}
	return 0, auction.Refuse(auction.UnknownFork, "slot %d belongs to an unsupported fork before Electra", slot)
}

// InGloas reports whether slot is in Gloas or a later fork.
func (n *Network) InGloas(slot auction.Slot) bool { return n.Epoch(slot) >= n.Current().Start(Gloas) }

// AttestationsDue returns how far into slot validators vote. A block that comes later is late.
func (n *Network) AttestationsDue(slot auction.Slot) time.Duration {
	if n.InGloas(slot) {
		return n.LengthOf(slot) / 4
	}
	return n.LengthOf(slot) / 3
}

// PayloadDue returns how far into slot its envelope must be out, or zero if it has none.
func (n *Network) PayloadDue(slot auction.Slot) time.Duration {
	if n.InGloas(slot) {
		return n.LengthOf(slot) / 2
	}
	return 0
}

// Retimings returns the changes of the slot's length that are scheduled.
func (n *Network) Retimings() []auction.Retiming { return n.Current().SlotLengths }

func (n *Network) cadence() auction.Cadence {
	return auction.Cadence{First: n.SlotDuration, Later: n.Retimings()}
}

// LengthOf returns how long a slot lasts.
func (n *Network) LengthOf(slot auction.Slot) time.Duration { return n.cadence().LengthOf(slot) }

// Midway returns the middle of a slot, when relays and beacon nodes have least to do.
func (n *Network) Midway(slot auction.Slot) time.Time {
	return n.SlotStart(slot).Add(n.LengthOf(slot) / 2)
}

// SlotStart returns the time at which slot begins.
func (n *Network) SlotStart(slot auction.Slot) time.Time {
	return n.GenesisTime.Add(n.cadence().Start(slot))
}

// SlotAt returns the slot that contains t, or slot 0 before genesis.
func (n *Network) SlotAt(t time.Time) auction.Slot {
	return n.cadence().SlotAt(t.Sub(n.GenesisTime))
}

// MaxBlobs returns the most blobs that a block at slot may carry.
func (n *Network) MaxBlobs(slot auction.Slot) int {
	s, epoch := n.Current(), n.Epoch(slot)
	current := BlobLimit{MaxBlobs: s.MaxBlobsElectra}
	for _, limit := range s.BlobSchedule {
		if epoch >= s.Start(Fulu) && epoch >= limit.Epoch && limit.Epoch >= current.Epoch {
			current = limit
		}
	}
	return current.MaxBlobs
}

// BuilderDomain is the domain of registrations, bid traces and served headers.
func (n *Network) BuilderDomain() Domain {
	return newDomain([4]byte{0, 0, 0, 1}, n.GenesisVersion, auction.Hash{})
}

// ProposerDomain is the domain of the block proposed at slot.
func (n *Network) ProposerDomain(slot auction.Slot) Domain { return n.domainAt([4]byte{}, slot) }

// BeaconBuilderDomain is the domain of the bids and envelopes that an on-chain builder signs for slot.
func (n *Network) BeaconBuilderDomain(slot auction.Slot) Domain {
	return n.domainAt([4]byte{0x0b}, slot)
}

// PreferencesDomain is the domain of a proposer's preferences for slot.
func (n *Network) PreferencesDomain(slot auction.Slot) Domain { return n.domainAt([4]byte{0x0d}, slot) }

// RequestAuthDomain is the domain in which a proposer signs its requests to a builder.
func (n *Network) RequestAuthDomain() Domain {
	return newDomain([4]byte{0x0b, 0, 0, 1}, n.GenesisVersion, auction.Hash{})
}

func (n *Network) domainAt(purpose [4]byte, slot auction.Slot) Domain {
	s := n.Current()
	return newDomain(purpose, s.Forks[max(s.ForkIn(n.Epoch(slot)), Electra)].Version, n.GenesisValidatorsRoot)
}

func newDomain(purpose [4]byte, version Version, validatorsRoot auction.Hash) (domain Domain) {
	var padded auction.Hash
	copy(padded[:], version[:])
	forkData := hashPair(padded, validatorsRoot)
	copy(domain[:], purpose[:])
	copy(domain[len(purpose):], forkData[:])
	return domain
}
