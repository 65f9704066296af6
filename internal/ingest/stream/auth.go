package stream

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Each use of a builder's key has a signing domain of its own, so that no
// signature can pass for a bid or for the other use. The fourth byte marks an
// application's domain, which keeps them apart from the chain's too.
var (
	helloDomain  = bls.Domain{'T', 'G', 1, 1}
	permitDomain = bls.Domain{'T', 'G', 2, 1}
)

const (
	keySize       = len(auction.PublicKey{})
	nonceSize     = 32
	signatureSize = len(bls.Signature{})
)

// Challenge is what a builder signs to open a stream. The nonce makes the
// signature good once, and the key makes it good at one relay.
type Challenge struct {
	Relay auction.PublicKey
	Nonce [nonceSize]byte
}

// NewChallenge draws a fresh challenge.
func NewChallenge(relay auction.PublicKey) Challenge {
	challenge := Challenge{Relay: relay}
	rand.Read(challenge.Nonce[:])
	return challenge
}

// Record encodes the challenge.
func (c Challenge) Record() Record {
	return Record{Kind: KindChallenge, Body: slices.Concat(c.Relay[:], c.Nonce[:])}
}

// ParseChallenge decodes the body of a KindChallenge record.
func ParseChallenge(body []byte) (Challenge, error) {
	if err := checkSize("challenge", body, keySize+nonceSize); err != nil {
		return Challenge{}, err
	}
	return Challenge{Relay: auction.PublicKey(body), Nonce: [nonceSize]byte(body[keySize:])}, nil
}

// Sign answers the challenge.
func (c Challenge) Sign(key *bls.SecretKey) Hello {
	return Hello{Builder: key.Public(), Signature: key.Sign(c.root(), helloDomain)}
}

// Accepts reports whether hello's builder signed this challenge.
func (c Challenge) Accepts(hello Hello) bool {
	return bls.Verify(hello.Builder, c.root(), helloDomain, hello.Signature)
}

func (c Challenge) root() auction.Hash { return sha256.Sum256(c.Record().Body) }

// Hello is a builder's answer to a challenge.
type Hello struct {
	Builder   auction.PublicKey
	Signature bls.Signature
	// WatchTop asks for KindTop records.
	WatchTop bool
}

const watchTopFlag = 1

// Record encodes the hello.
func (h Hello) Record() Record {
	var flags byte
	if h.WatchTop {
		flags |= watchTopFlag
	}
	return Record{Kind: KindHello, Body: slices.Concat(h.Builder[:], h.Signature[:], []byte{flags})}
}

// ParseHello decodes the body of a KindHello record.
func ParseHello(body []byte) (Hello, error) {
	if err := checkSize("hello", body, keySize+signatureSize+1); err != nil {
		return Hello{}, err
	}
	return Hello{
		Builder:   auction.PublicKey(body),
		Signature: bls.Signature(body[keySize:]),
		WatchTop:  body[keySize+signatureSize]&watchTopFlag != 0,
	}, nil
}

// SavedBidPath is where a builder reads back a bid. /{slot}/{block_hash} follows it.
const SavedBidPath = "/relay/v1/builder/saved_bid"

// MaxPermitLife is how far ahead a permit may expire.
const MaxPermitLife = time.Minute

// A permit is a builder's signed request to read back one bid: its key, the
// expiry in Unix seconds and its signature, in hex after the scheme.
const (
	permitScheme = "Tollgate 0x"
	permitSize   = keySize + 8 + signatureSize
)

// SignPermit returns the Authorization header that reads back one bid.
func SignPermit(key *bls.SecretKey, slot auction.Slot, blockHash auction.Hash, expires time.Time) string {
	builder, expiry := key.Public(), order.AppendUint64(nil, uint64(expires.Unix()))
	signature := key.Sign(permitRoot(slot, blockHash, expiry), permitDomain)
	return permitScheme + hex.EncodeToString(slices.Concat(builder[:], expiry, signature[:]))
}

// CheckPermit returns the builder who signed a permit for the given bid.
func CheckPermit(header string, slot auction.Slot, blockHash auction.Hash, now time.Time) (auction.PublicKey, error) {
	digits, hasScheme := strings.CutPrefix(header, permitScheme)
	permit, err := hex.DecodeString(digits)
	if !hasScheme || err != nil || len(permit) != permitSize {
		return auction.PublicKey{}, fmt.Errorf("the Authorization header must be %q and %d bytes in hex", permitScheme, permitSize)
	}
	builder, expiry, signature := auction.PublicKey(permit), permit[keySize:keySize+8], bls.Signature(permit[keySize+8:])
	if life := time.Unix(int64(order.Uint64(expiry)), 0).Sub(now); life < 0 || life > MaxPermitLife {
		return auction.PublicKey{}, fmt.Errorf("the request must expire within the next %s; check your clock", MaxPermitLife)
	}
	if !bls.Verify(builder, permitRoot(slot, blockHash, expiry), permitDomain, signature) {
		return auction.PublicKey{}, errors.New("the request's signature is wrong")
	}
	return builder, nil
}

func permitRoot(slot auction.Slot, blockHash auction.Hash, expiry []byte) auction.Hash {
	return sha256.Sum256(slices.Concat(order.AppendUint64(nil, uint64(slot)), blockHash[:], expiry))
}
