package auction

import (
	"cmp"

	"github.com/fxamacker/cbor/v2"
)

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

// On disk a key is an array. A bare one has two items, as every key had before bids were tied to attributes.
type (
	storedBareKey struct {
		_      struct{} `cbor:",toarray"`
		Slot   Slot
		Parent Hash
	}
	storedKey struct {
		_                  struct{} `cbor:",toarray"`
		Slot               Slot
		Parent, Attributes Hash
	}
)

const arrayOfTwo = 0x82

// MarshalCBOR implements cbor.Marshaler.
func (k Key) MarshalCBOR() ([]byte, error) {
	if k == k.Bare() {
		return cbor.Marshal(storedBareKey{Slot: k.Slot, Parent: k.Parent})
	}
	return cbor.Marshal(storedKey{Slot: k.Slot, Parent: k.Parent, Attributes: k.Attributes})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (k *Key) UnmarshalCBOR(data []byte) error {
	if len(data) > 0 && data[0] == arrayOfTwo {
		var bare storedBareKey
		err := cbor.Unmarshal(data, &bare)
		*k = Key{Slot: bare.Slot, Parent: bare.Parent}
		return err
	}
	var whole storedKey
	err := cbor.Unmarshal(data, &whole)
	*k = Key{Slot: whole.Slot, Parent: whole.Parent, Attributes: whole.Attributes}
	return err
}
