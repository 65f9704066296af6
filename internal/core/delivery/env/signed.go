package env

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// SignedBlock is a blinded block that bears the signature of its auction's proposer. message.SignedBlock explains its fields.
type SignedBlock struct {
	Key                   auction.Key
	Proposer              auction.PublicKey
	BlockHash, Seal, Root auction.Hash
	Bytes                 []byte
	Worth                 auction.Span
	// Twins are that proposer's other auctions which the block fits as well. A Gloas block does not show its withdrawals.
	Twins []auction.Key
	// Unannounced is set if the relay started too late to hear the auction's attributes. Key then has none, and the duties named the proposer.
	Unannounced bool
	// Waited is how long the relay has had it, while voters said which rules it must keep.
	Waited time.Duration
}

func (b *SignedBlock) Fits(key auction.Key) bool {
	return key == b.Key || slices.Contains(b.Twins, key) || b.Unannounced && key.Bare() == b.Key
}

func (b *SignedBlock) IsFor(bid *auction.Bid) bool {
	return bid.Rank.BlockHash == b.BlockHash && bid.Seal == b.Seal
}

// Unlocks reports whether the block may have a bid's payload.
func (b *SignedBlock) Unlocks(bid *auction.Bid) bool { return b.Fits(bid.Key) && b.IsFor(bid) }

// Turn is one validator's right to propose in a slot.
type Turn struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
}

func (t Turn) Compare(other Turn) int {
	return cmp.Or(cmp.Compare(t.Slot, other.Slot), bytes.Compare(t.Proposer[:], other.Proposer[:]))
}

func (b *SignedBlock) Turn() Turn { return Turn{Slot: b.Key.Slot, Proposer: b.Proposer} }

func (b *SignedBlock) Sale() message.Sale {
	return message.Sale{Root: b.Root, Key: b.Key, BlockHash: b.BlockHash, Seal: b.Seal, Worth: b.Worth}
}
