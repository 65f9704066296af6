package eth

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/frametx"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Bogotá changes only execution, so beacon nodes may not announce it. Its transactions are taken in any fork that it could
// come in, and a simulator says whether it has.
const framesFrom = Heze

// UnknownType is a transaction's type that this version cannot hash, and the last bid that had it.
type UnknownType struct {
	Type    byte         `json:"type"`
	Slot    auction.Slot `json:"slot"`
	Builder string       `json:"builder"`
}

type unknownTypeError struct {
	*auction.Refusal
	kind byte
}

func (e unknownTypeError) Unwrap() error { return e.Refusal }

// decodeUnusual checks the transaction at a position, and returns the blobs that it names.
func decodeUnusual(position int, encoded []byte) (blobs []common.Hash, err error) {
	if frametx.Is(encoded) {
		var tx *frametx.Transaction
		if tx, err = frametx.Decode(encoded); err == nil {
			return tx.BlobHashes, nil
		}
	} else {
		var tx types.Transaction
		switch err = tx.UnmarshalBinary(encoded); {
		case errors.Is(err, types.ErrTxTypeNotSupported):
			return nil, unknownTypeError{auction.Refuse(auction.BadPayload, "transaction %d has the type 0x%02x, which this version of Tollgate does not know", position, encoded[0]), encoded[0]}
		case err == nil && tx.BlobTxSidecar() != nil:
			err = errors.New("it carries its blobs, as it would in a mempool")
		case err == nil:
			return tx.BlobHashes(), nil
		}
	}
	return nil, auction.Refuse(auction.BadPayload, "transaction %d is invalid: %v", position, err)
}

// checkTypes takes the outcome of a block's digest.
func (v *Validator) checkTypes(fork Fork, trace *SignedTrace, digest bodyDigest, err error) error {
	if unknown, is := errors.AsType[unknownTypeError](err); is {
		v.unknownType.Store(&UnknownType{unknown.kind, trace.Slot, trace.Builder.String()})
		return unknown.Refusal
	} else if err == nil && digest.hasFrames && fork < framesFrom {
		return auction.Refuse(auction.BadPayload, "the block has a transaction of the type 0x%02x, which no chain in %s takes", frametx.Type, fork)
	}
	return err
}

// UnknownTypeAt returns the type for which a bid was last refused, or nil if none was within an epoch of a slot.
func (v *Validator) UnknownTypeAt(now auction.Slot) *UnknownType {
	if last := v.unknownType.Load(); last != nil && now <= last.Slot+auction.Slot(v.network.SlotsPerEpoch) {
		return last
	}
	return nil
}

// trieValue returns what a block's trie holds for a transaction. One that is malformed stands for itself.
func trieValue(transaction []byte) []byte {
	if frametx.Is(transaction) {
		if tx, err := frametx.Decode(transaction); err == nil {
			return tx.TrieValue()
		}
	}
	return transaction
}
