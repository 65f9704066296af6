// Package frametx reads Bogotá's frame transactions, which go-ethereum lacks. It has all that Tollgate takes from
// the drafts of EIP-8141 and EIP-8526, as of EIPs 052f084. Whether one is valid is for a simulator to say.
package frametx

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

const (
	// Type is a frame transaction's first byte.
	Type = 0x06
	// ProofMode is that of a frame whose data is a claim and then its proof.
	ProofMode = 3

	maxFrames = 64
	feeBits   = 128
)

var errOtherType = errors.New("it is no frame transaction")

// Transaction has the fields in the order of their RLP.
type Transaction struct {
	ChainID    *uint256.Int
	NonceKeys  []*uint256.Int
	Nonce      uint64
	Sender     common.Address
	Frames     []Frame
	Fees       struct{ Max, Tip *uint256.Int }
	BlobHashes []common.Hash
}

// Frame is one call.
type Frame struct {
	Mode, Flags uint8
	Target      common.Address
	Limits      struct{ Execution, State uint64 }
	Value       *uint256.Int
	Data        []byte
}

// Is reports whether a transaction has this type.
func Is(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == Type }

// Decode accepts only the one encoding of a transaction that has a root.
func Decode(encoded []byte) (*Transaction, error) {
	if !Is(encoded) {
		return nil, errOtherType
	}
	tx := new(Transaction)
	if err := rlp.DecodeBytes(encoded[1:], tx); err != nil {
		return nil, err
	}
	switch {
	case len(tx.Frames) == 0 || len(tx.Frames) > maxFrames:
		return nil, fmt.Errorf("it has %d frames, and may have 1 to %d", len(tx.Frames), maxFrames)
	case max(tx.Fees.Max.BitLen(), tx.Fees.Tip.BitLen()) > feeBits:
		return nil, errors.New("a fee has over 128 bits")
	case slices.ContainsFunc(tx.Frames, func(f Frame) bool { return f.Mode == ProofMode && claimSize(f.Data) == 0 }):
		return nil, errors.New("a proof frame does not begin with a claim")
	}
	return tx, nil
}

// claimSize returns zero unless data begins with two lengths, and a key and a message of those.
func claimSize(data []byte) int {
	if len(data) < 2 {
		return 0
	}
	key, message := int(data[0]), int(data[1])
	if size := 2 + key + message; min(key, message) >= 32 && max(key, message) <= 64 && size <= len(data) {
		return size
	}
	return 0
}

// Parties returns the sender, and whom each frame calls or pays.
func (tx *Transaction) Parties() []common.Address {
	parties := []common.Address{tx.Sender}
	for _, frame := range tx.Frames {
		parties = append(parties, frame.Target)
	}
	return parties
}

// TrieValue is what a block's trie holds in place of a decoded transaction: its type and its SSZ root.
func (tx *Transaction) TrieValue() []byte {
	var nonceKeys, frames, proofs, blobs []chunk
	for _, key := range tx.NonceKeys {
		nonceKeys = append(nonceKeys, wide(key))
	}
	for _, f := range tx.Frames {
		data := f.Data
		if f.Mode == ProofMode { // the proof is set apart, and leaves its length
			claim := claimSize(data)
			proofs = append(proofs, byteList(data[claim:]))
			data = binary.BigEndian.AppendUint32(slices.Clone(data[:claim]), uint32(len(data)-claim)) //nolint:gosec // a transaction is far smaller
		}
		frames = append(frames, firstOption(container(
			small(uint64(f.Mode)), small(uint64(f.Flags)), padded(f.Target[:]),
			container(small(f.Limits.Execution), small(f.Limits.State)), wide(f.Value), byteList(data),
		)))
	}
	for _, hash := range tx.BlobHashes {
		blobs = append(blobs, padded(hash[:]))
	}
	payload := firstOption(container(
		wide(tx.ChainID), list(nonceKeys), small(tx.Nonce), padded(tx.Sender[:]), list(frames),
		container(wide(tx.Fees.Max), wide(tx.Fees.Tip)), list(blobs),
	))
	root := pair(payload, list(proofs))
	return append([]byte{Type}, root[:]...)
}
