package leases

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// PerSlot is how many leaves each slot has. A release that changed it, or Index, would use leaves again.
const PerSlot = 512

// Leaf is one of a slot's.
type Leaf = uint16

// Leaves is a set of a slot's.
type Leaves [PerSlot / 8]byte

func (s *Leaves) add(leaf Leaf)      { s[leaf/8] |= 1 << (leaf % 8) }
func (s *Leaves) has(leaf Leaf) bool { return s[leaf/8]&(1<<(leaf%8)) != 0 }

// firstLeaf spares leaf 0 of the key, which signed its registration.
const firstLeaf Leaf = 1

// Life is the slots that a key can sign for.
type Life struct {
	// First is the first slot in which such keys are used, and Leaves the size of this one.
	First  auction.Slot
	Leaves uint64
}

// End returns the first slot that has no leaves.
func (l Life) End() auction.Slot { return l.First + auction.Slot(l.Leaves/PerSlot) }

// Has reports whether the key has leaves for a slot.
func (l Life) Has(slot auction.Slot) bool { return l.First <= slot && slot < l.End() }

// Left counts the leaves of a slot and all later ones.
func (l Life) Left(slot auction.Slot) uint64 {
	return uint64(l.End()-min(max(slot, l.First), l.End())) * PerSlot
}

// Index places a slot's leaf in the key. It does not count from First, on which relays may differ while a fork is moved.
func (l Life) Index(slot auction.Slot, leaf Leaf) uint32 {
	return uint32((uint64(slot)*PerSlot + uint64(leaf)) % l.Leaves) //nolint:gosec // a key has at most 2^32 leaves
}
