// Package eth is the relay's edge towards Ethereum: wire formats, signatures
// and block validation for the Electra and Fulu forks. Everything behind it
// sees only an auction.Bid and a payload.Payload.
//
// Errors caused by a client's input are *auction.Refusal values.
package eth

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Version tells one fork of one network from all others in a signature.
type Version [4]byte

// Never is the epoch of a fork that is not scheduled.
const Never = ^uint64(0)

// BlobLimit is the most blobs that a block may carry from an epoch on.
type BlobLimit struct {
	Epoch    uint64
	MaxBlobs int
}

// Network holds the constants of one chain.
type Network struct {
	GenesisTime           time.Time
	SlotDuration          time.Duration
	SlotsPerEpoch         uint64
	GenesisVersion        Version
	GenesisValidatorsRoot auction.Hash

	ElectraVersion Version
	ElectraEpoch   uint64
	FuluVersion    Version
	FuluEpoch      uint64
	// UnsupportedEpoch is when the fork after Fulu starts. Zero means Never.
	UnsupportedEpoch uint64

	// MaxBlobsElectra holds until an entry of BlobSchedule replaces it in Fulu.
	MaxBlobsElectra int
	BlobSchedule    []BlobLimit
}

// Epoch returns the epoch that contains slot.
func (n *Network) Epoch(slot auction.Slot) uint64 { return uint64(slot) / n.SlotsPerEpoch }

// ForkAt returns the fork in force at slot, and refuses unsupported ones.
func (n *Network) ForkAt(slot auction.Slot) (Fork, error) {
	switch epoch := n.Epoch(slot); {
	case n.UnsupportedEpoch != 0 && epoch >= n.UnsupportedEpoch:
		return 0, auction.Refuse(auction.UnknownFork, "slot %d belongs to an unsupported fork after Fulu", slot)
	case epoch >= n.FuluEpoch:
		return Fulu, nil
	case epoch >= n.ElectraEpoch:
		return Electra, nil
	}
	return 0, auction.Refuse(auction.UnknownFork, "slot %d belongs to an unsupported fork before Electra", slot)
}

// SlotStart returns the time at which slot begins.
func (n *Network) SlotStart(slot auction.Slot) time.Time {
	return n.GenesisTime.Add(time.Duration(slot) * n.SlotDuration)
}

// SlotAt returns the slot that contains t, or slot 0 before genesis.
func (n *Network) SlotAt(t time.Time) auction.Slot {
	return auction.Slot(max(t.Sub(n.GenesisTime), 0) / n.SlotDuration)
}

// MaxBlobs returns the most blobs that a block at slot may carry.
func (n *Network) MaxBlobs(slot auction.Slot) int {
	epoch := n.Epoch(slot)
	current := BlobLimit{MaxBlobs: n.MaxBlobsElectra}
	for _, limit := range n.BlobSchedule {
		if epoch >= n.FuluEpoch && epoch >= limit.Epoch && limit.Epoch >= current.Epoch {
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
func (n *Network) ProposerDomain(slot auction.Slot) Domain {
	version := n.ElectraVersion
	if n.Epoch(slot) >= n.FuluEpoch {
		version = n.FuluVersion
	}
	return newDomain([4]byte{}, version, n.GenesisValidatorsRoot)
}

func newDomain(purpose [4]byte, version Version, validatorsRoot auction.Hash) (domain Domain) {
	var padded auction.Hash
	copy(padded[:], version[:])
	forkData := hashPair(padded, validatorsRoot)
	copy(domain[:], purpose[:])
	copy(domain[len(purpose):], forkData[:])
	return domain
}
