// Package izar has all that Tollgate takes from the draft of Izar: its containers, its sizes and how it names keys.
// It follows consensus-specs 96c24f0. Containers that are not here are Heze's.
package izar

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

const (
	// KeySize is a leanXMSS key's.
	KeySize = 40
	// SignatureSize is a leanXMSS signature's.
	SignatureSize = 2264
	// KeyPrefix is how many zeros precede a key where 48 bytes are wanted, as in an exit. No BLS key begins with a zero.
	KeyPrefix = 8
	// MaxDeposits bounds each of the two new lists of requests.
	MaxDeposits = 64
	// PayloadCommittee votes on whether a payload came in time.
	PayloadCommittee = 64
	// Core is how many of those with the most stake vote in each epoch.
	Core = 5120
	// Orbit is how many more are drawn from the rest. Fork choice does not count their votes.
	Orbit = 1024
	// MaxBlockSignatures bounds those of a block's attestations.
	MaxBlockSignatures = 576
)

type (
	// Signature is a leanXMSS signature.
	Signature [SignatureSize]byte
	// Bytes40 is a key, the root of a validator's VRF tree, or a step of a proof in that tree.
	Bytes40 [KeySize]byte
)

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hexutil.Bytes(s[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("a post-quantum signature", text, s[:])
}

// MarshalText implements encoding.TextMarshaler.
func (b Bytes40) MarshalText() ([]byte, error) { return hexutil.Bytes(b[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes40) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("40 bytes", text, b[:])
}

var errIncomplete = errors.New("a field is missing, null or of the wrong length")

// lacks reports whether JSON left out a list, or had a null in it.
func lacks[T any](list []*T) bool { return list == nil || slices.Contains(list, nil) }
