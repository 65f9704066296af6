package auction

import "cmp"

// Key names one auction: a slot on one fork of the chain. Bids compete only
// with bids that have the same key.
type Key struct {
	Slot Slot
	// Parent is the hash of the parent's execution block.
	Parent Hash
	// Attributes is a digest of the payload attributes, and so of the parent's beacon
	// root and the proposer. Two beacon blocks can wrap one execution block, and a
	// block that is built on one of them is invalid on the other.
	Attributes Hash
}

// Bare returns the key without its attributes, which is all that a builder's
// trace or a proposer's request says of an auction.
func (k Key) Bare() Key { return Key{Slot: k.Slot, Parent: k.Parent} }

// SharesParent reports whether two keys are the same when bare. Most that differ do so in a word that is compared without a call.
func (k *Key) SharesParent(other *Key) bool {
	return k.Slot == other.Slot && [8]byte(k.Parent[:]) == [8]byte(other.Parent[:]) && k.Parent == other.Parent
}

// Compare orders keys by slot, then parent, then attributes.
func (k Key) Compare(other Key) int {
	switch { // cmp.Or would compare all three, dozens of times for each message
	case k.Slot != other.Slot:
		return cmp.Compare(k.Slot, other.Slot)
	case k.Parent != other.Parent:
		return k.Parent.Compare(other.Parent)
	case k.Attributes != other.Attributes:
		return k.Attributes.Compare(other.Attributes)
	}
	return 0
}
