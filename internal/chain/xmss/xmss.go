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
	"golang.org/x/sync/singleflight"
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

// Key signs. It is safe for concurrent use.
type Key struct {
	public PublicKey
	secret *library.XmssSecretKey
	// The library would build a subtree once for each call that wants it meanwhile.
	preparing singleflight.Group
}

// Open hands the finished tree to the library, which checks it against the seed. For a full key that takes 300 ms.
func (t *Tree) Open() (*Key, error) {
	public, grown := t.PublicKey()
	if !grown {
		return nil, errors.New("the key is not finished")
	}
	lastLeaf := binary.LittleEndian.AppendUint32(make([]byte, 4), t.lastLeaf())
	secret, err := library.XmssSecretKeyFromCacheBytes(t.seed, library.XmssPublicKey(public), slices.Concat(lastLeaf, t.roots))
	if err != nil {
		return nil, fmt.Errorf("the tree is not this seed's: %w", err)
	}
	return &Key{public: public, secret: secret}, nil
}

// Prepare builds the subtree of 8,192 leaves that a leaf is in, which would add 200 ms to its first signature. Two are kept.
func (k *Key) Prepare(leaf uint32) error {
	_, err, _ := k.preparing.Do(fmt.Sprint(leaf>>subtreeHeight), func() (any, error) { return nil, k.secret.PrepareSubtree(leaf) })
	return err
}

// Sign spends a leaf on a 32-byte digest. The caller must see that the leaf never signs another.
func (k *Key) Sign(digest [32]byte, leaf uint32) (Signature, error) {
	if err := k.Prepare(leaf); err != nil {
		return Signature{}, err
	}
	signature, err := k.secret.Sign(messageOf(digest), leaf)
	if err == nil {
		err = Verify(k.public, digest, signature)
	}
	if err != nil {
		return Signature{}, err // one that a machine computed wrongly may give secrets away
	}
	return signature, nil
}

// Close frees the library's copy of the key.
func (k *Key) Close() error { return k.secret.Close() }

// Sign is Key.Sign for a single signature.
func (t *Tree) Sign(digest [32]byte, leaf uint32) (Signature, error) {
	key, err := t.Open()
	if err != nil {
		return Signature{}, err
	}
	signature, err := key.Sign(digest, leaf)
	return signature, errors.Join(err, key.Close())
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
