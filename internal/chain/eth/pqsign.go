package eth

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// PQSigner holds the on-chain builder's post-quantum key. It is safe for concurrent use, and can be compared with ==.
type PQSigner interface {
	PublicKey() xmss.PublicKey
	// Sign must never use one leaf for two roots.
	Sign(Signing) (xmss.Signature, error)
}

// Signing is a message for a PQSigner.
type Signing struct {
	Slot auction.Slot
	// Root is the signing root, which covers the domain.
	Root auction.Hash
	// Envelope is set if the stake may already owe for the signature. A bid can be done without.
	Envelope bool
}

// ErrNoPQKey is why a builder without a PQSigner signs nothing from Izar on.
var ErrNoPQKey = errors.New("from Izar on the builder signs with its post-quantum key, and this relay does not hold it")

// PQKey gives a post-quantum key the 48 bytes that traces, duties and records have room for.
func PQKey(key xmss.PublicKey) (padded auction.PublicKey) {
	copy(padded[izar.KeyPrefix:], key[:])
	return padded
}

// AsPQ undoes PQKey. It fails for a BLS key.
func AsPQ(padded auction.PublicKey) (key xmss.PublicKey, ok bool) {
	key = xmss.PublicKey(padded[izar.KeyPrefix:])
	return key, PQKey(key) == padded
}

// KeyIn returns the key by which a fork knows the builder, or zero if the relay lacks it.
func (b OnChainBuilder) KeyIn(fork Fork) auction.PublicKey {
	switch {
	case fork >= Izar && b.PQ != nil:
		return PQKey(b.PQ.PublicKey())
	case fork < Izar && b.Key != nil:
		return b.Key.Public()
	}
	return auction.PublicKey{}
}

// sign returns the builder's signature on a bid or an envelope, in the scheme of its fork.
func (b OnChainBuilder) sign(network *Network, fork Fork, slot auction.Slot, root auction.Hash, envelope bool) ([]byte, error) {
	domain := network.BeaconBuilderDomain(slot)
	if fork < Izar {
		signature := b.Key.Sign(root, domain)
		return signature[:], nil
	}
	if b.PQ == nil {
		return nil, ErrNoPQKey
	}
	signature, err := b.PQ.Sign(Signing{Slot: slot, Root: hashPair(root, auction.Hash(domain)), Envelope: envelope})
	return signature[:], err
}

// verifyIn checks a signature in a fork's scheme. One of the other scheme is invalid.
func verifyIn(fork Fork, key auction.PublicKey, root auction.Hash, domain Domain, signature []byte) bool {
	if fork < Izar {
		return len(signature) == bls.SignatureSize && VerifyOnce(key, root, domain, Signature(signature))
	}
	pq, ok := AsPQ(key)
	return ok && len(signature) == izar.SignatureSize && xmss.Verify(pq, hashPair(root, auction.Hash(domain)), xmss.Signature(signature)) == nil
}
