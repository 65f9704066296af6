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

// Compare orders keys by slot, then parent, then attributes.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Slot, other.Slot), k.Parent.Compare(other.Parent), k.Attributes.Compare(other.Attributes))
}
