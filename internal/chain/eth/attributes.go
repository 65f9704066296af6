package eth

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Withdrawal is a payment from the beacon chain that a block must include.
type Withdrawal struct {
	Index     uint64
	Validator uint64
	Address   Address
	// Amount is in gwei.
	Amount uint64
}

// Attributes are the consensus values that every block of one auction shares.
type Attributes struct {
	Slot auction.Slot
	// ParentHash is the parent's execution block hash.
	ParentHash auction.Hash
	// ParentRoot is the parent's beacon block root.
	ParentRoot auction.Hash
	// ParentNumber is zero from Gloas on, when beacon nodes no longer give it.
	ParentNumber  uint64
	ProposerIndex uint64
	Proposer      auction.PublicKey
	Timestamp     uint64
	PrevRandao    auction.Hash
	Withdrawals   []Withdrawal
}

// Key returns the slot and parent of the auction that the attributes open. Opening has its whole key.
func (a *Attributes) Key() auction.Key { return auction.Key{Slot: a.Slot, Parent: a.ParentHash} }

// packedFields lists the fixed-size fields that an Opening has no place of its own for.
func (a *Attributes) packedFields() []any {
	return []any{&a.ParentRoot, &a.ParentNumber, &a.ProposerIndex, &a.Timestamp, &a.PrevRandao}
}

// Opening packs the attributes for the layers that know nothing of Ethereum.
// Equal attributes give equal bytes.
func (a *Attributes) Opening() auction.Opening {
	var packed []byte
	for _, field := range append(a.packedFields(), a.Withdrawals) {
		packed, _ = binary.Append(packed, binary.LittleEndian, field) // fails only on types of no fixed size
	}
	key := a.Key()
	key.Attributes = sha256.Sum256(slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(a.Slot)), a.ParentHash[:], a.Proposer[:], packed))
	return auction.Opening{Key: key, Proposer: a.Proposer, Attributes: packed}
}

// ParentRootOf returns the beacon root in an opening's attributes, or zero if they are malformed.
func ParentRootOf(opening auction.Opening) auction.Hash {
	attributes, err := ParseAttributes(opening)
	if err != nil {
		return auction.Hash{}
	}
	return attributes.ParentRoot
}

var errBadOpening = errors.New("opening holds malformed payload attributes")

// ParseAttributes undoes Opening.
func ParseAttributes(opening auction.Opening) (*Attributes, error) {
	a := &Attributes{Slot: opening.Key.Slot, ParentHash: opening.Key.Parent, Proposer: opening.Proposer}
	rest := opening.Attributes
	unpack := func(field any) bool {
		read, err := binary.Decode(rest, binary.LittleEndian, field)
		rest = rest[read:]
		return err == nil
	}
	for _, field := range a.packedFields() {
		if !unpack(field) {
			return nil, errBadOpening
		}
	}
	for len(rest) > 0 {
		var withdrawal Withdrawal
		if !unpack(&withdrawal) {
			return nil, errBadOpening
		}
		a.Withdrawals = append(a.Withdrawals, withdrawal)
	}
	return a, nil
}
