package repair

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Width is the number of slots in a range. Ranges start at its multiples.
type Width auction.Slot

// RangeWidth is that of every real relay, and part of the store's format.
const RangeWidth Width = 32

// Of returns the range that has a slot.
func (w Width) Of(slot auction.Slot) Span {
	first := slot - slot%auction.Slot(w)
	return Span{First: first, Last: first + auction.Slot(w) - 1}
}

// Digest stands for a set of bids. Those of disjoint sets add up, in any order.
type Digest struct {
	// Bids shows any plain loss, even of ids that were chosen to cancel out.
	Bids uint32
	Sum  [4]uint64
}

// DigestOf returns the digest of one bid.
func DigestOf(ref auction.Ref) Digest {
	var name [8 + 32 + 32]byte
	binary.BigEndian.PutUint64(name[:], uint64(ref.Slot))
	copy(name[8:], ref.BlockHash[:])
	copy(name[40:], ref.ID[:])
	d, hash := Digest{Bids: 1}, sha256.Sum256(name[:])
	for i := range d.Sum {
		d.Sum[i] = binary.BigEndian.Uint64(hash[8*i:])
	}
	return d
}

// Plus returns the digest of both sets.
func (d Digest) Plus(other Digest) Digest {
	d.Bids += other.Bids
	for i := range d.Sum {
		d.Sum[i] += other.Sum[i]
	}
	return d
}

// Seal is what one disk has of a range.
type Seal struct {
	First  auction.Slot
	Digest Digest
	// Doubtful is set if some of those bids may not be readable.
	Doubtful bool
}

// Proof says that if the relays have certain digests of a range, each of its bids has enough copies under a certain roster.
// That stays true whatever happens later, so a proof can be kept anywhere for any time, and losing one costs only a listing.
type Proof struct {
	First auction.Slot
	// Hash is of the range, the roster's voters and the digests.
	Hash auction.Hash
}
