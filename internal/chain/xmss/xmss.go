// Package xmss has the post-quantum key with which a builder signs from Izar on (leanXMSS v0.2).
//
// A key is a tree of one-time keys, called leaves. Two messages at one leaf let anyone forge a third.
// Ethereum's library signs and verifies. This package only builds the tree itself, because that
// takes hours, and the library's Go interface can neither report progress nor stop and resume.
package xmss

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	library "ethereum.github.io/eth-xmss-vrf/go"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// A key has 2^height leaves.
const (
	MinHeight = subtreeHeight
	MaxHeight = 32
)

type (
	// Seed is a key's only secret.
	Seed = library.Seed
	// Signature begins with the number of its leaf.
	Signature = library.XmssSignature
)

// PublicKey is the tree's parameter and root.
type PublicKey [library.XmssPublicKeyLen]byte

func (k PublicKey) String() string { return hexutil.Encode(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("a post-quantum key", text, k[:])
}

// Sign spends a leaf on a 32-byte digest. The caller must see that the leaf never signs another.
func (t *Tree) Sign(digest [32]byte, leaf uint32) (Signature, error) {
	public, grown := t.PublicKey()
	if !grown {
		return Signature{}, errors.New("the key is not finished")
	}
	lastLeaf := binary.LittleEndian.AppendUint32(make([]byte, 4), t.lastLeaf())
	key, err := library.XmssSecretKeyFromCacheBytes(t.seed, library.XmssPublicKey(public), slices.Concat(lastLeaf, t.roots))
	if err != nil {
		return Signature{}, fmt.Errorf("the tree is not this seed's: %w", err)
	}
	signature, err := key.Sign(messageOf(digest), leaf)
	if err = errors.Join(err, key.Close()); err != nil {
		return Signature{}, err
	}
	return signature, Verify(public, digest, signature)
}

// Verify checks a signature of a 32-byte digest.
func Verify(key PublicKey, digest [32]byte, signature Signature) error {
	return library.XmssVerify(library.XmssPublicKey(key), messageOf(digest), signature)
}

// messageOf pads with zeros, as Izar and EIP-8483 both do.
func messageOf(digest [32]byte) (message library.XmssMessage) {
	copy(message[:], digest[:])
	return message
}
