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
// signature can pass for a bid or for another use. The fourth byte marks an
// application's domain, which keeps them apart from the chain's too.
var (
	helloDomain         = bls.Domain{'T', 'G', 1, 1}
	permitDomain        = bls.Domain{'T', 'G', 2, 1}
	authorizationDomain = bls.Domain{'T', 'G', 3, 1}
	revocationDomain    = bls.Domain{'T', 'G', 4, 1}
	verdictsDomain      = bls.Domain{'T', 'G', 5, 1}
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

// Accepts reports whether hello's builder, or a gateway that it authorized, signed this challenge.
func (c Challenge) Accepts(hello Hello) bool {
	if a := hello.Authorization; a != nil {
		return a.Builder == hello.Builder && bls.Verify(a.Gateway, c.root(), helloDomain, hello.Signature) && a.IsSigned()
	}
	return bls.Verify(hello.Builder, c.root(), helloDomain, hello.Signature)
}

func (c Challenge) root() auction.Hash { return sha256.Sum256(c.Record().Body) }

// Hello is a builder's answer to a challenge.
type Hello struct {
	Builder   auction.PublicKey
	Signature bls.Signature
	// WatchTop asks for KindTop records.
	WatchTop bool
	// EndOnNewTerms asks the relay to end the stream once the Terms in its Welcome are out of date.
	EndOnNewTerms bool
	// Receipts asks for KindReceipt records.
	Receipts bool
	// FindsRoots allows KindWhichRoot records.
	FindsRoots bool
	// Authorization is set if the signature is a gateway's.
	Authorization *Authorization
}

const (
	watchTopFlag = 1 << iota
	endOnNewTermsFlag
	receiptsFlag
	findsRootsFlag

	helloSize = keySize + signatureSize + 1
)

// Record encodes the hello.
func (h Hello) Record() Record {
	var flags byte
	if h.WatchTop {
		flags |= watchTopFlag
	}
	if h.EndOnNewTerms {
		flags |= endOnNewTermsFlag
	}
	if h.Receipts {
		flags |= receiptsFlag
	}
	if h.FindsRoots {
		flags |= findsRootsFlag
	}
	body := slices.Concat(h.Builder[:], h.Signature[:], []byte{flags})
	if h.Authorization != nil {
		body = append(body, h.Authorization.bytes()...)
	}
	return Record{Kind: KindHello, Body: body}
}

// ParseHello decodes the body of a KindHello record.
func ParseHello(body []byte) (h Hello, err error) {
	if len(body) == helloSize+statementSize {
		h.Authorization = parseAuthorization(auction.PublicKey(body), body[helloSize:])
	} else if err := checkSize("hello", body, helloSize); err != nil {
		return h, err
	}
	flags := body[helloSize-1]
	h.Builder, h.Signature = auction.PublicKey(body), bls.Signature(body[keySize:])
	h.WatchTop, h.EndOnNewTerms, h.Receipts = flags&watchTopFlag != 0, flags&endOnNewTermsFlag != 0, flags&receiptsFlag != 0
	h.FindsRoots = flags&findsRootsFlag != 0
	return h, nil
}

// SavedBidPath is where a builder reads back a bid. /{slot}/{block_hash} follows it.
const SavedBidPath = "/relay/v1/builder/saved_bid"

// MaxPermitLife is how far ahead a permit may expire.
const MaxPermitLife = time.Minute

// A permit is a builder's signed request to read back one bid: its key, the
// expiry in Unix seconds and its signature, in hex after the scheme.
const permitScheme = "Tollgate 0x"

// SignPermit returns the Authorization header that reads back one bid.
func SignPermit(key *bls.SecretKey, slot auction.Slot, blockHash auction.Hash, expires time.Time) string {
	return signPermit(permitDomain, key, slot, blockHash, expires)
}

// SignVerdictsPermit returns the Authorization header that asks what became of one bid, and cannot read it back.
// A gateway signs with its own key, and adds its builder's key and its authorization.
func SignVerdictsPermit(key *bls.SecretKey, gateway *Authorization, slot auction.Slot, blockHash auction.Hash, expires time.Time) string {
	permit := signPermit(verdictsDomain, key, slot, blockHash, expires)
	if gateway != nil {
		permit += hex.EncodeToString(slices.Concat(gateway.Builder[:], gateway.bytes()))
	}
	return permit
}

func signPermit(domain bls.Domain, key *bls.SecretKey, slot auction.Slot, blockHash auction.Hash, expires time.Time) string {
	signature := key.Sign(permitRoot(slot, blockHash, expires), domain)
	return permitScheme + hex.EncodeToString(append(keyAndNumber(key.Public(), expires.Unix()), signature[:]...))
}

// ErrPermitLife is the one fault of a permit that depends on the time.
var ErrPermitLife = fmt.Errorf("the request must expire within the next %s; check your clock", MaxPermitLife)

// CheckPermit returns the builder who signed a permit for the given bid.
func CheckPermit(header string, slot auction.Slot, blockHash auction.Hash, now time.Time) (auction.PublicKey, error) {
	return checkPermit(permitDomain, header, slot, blockHash, now)
}

// CheckVerdictsPermit returns the builder in whose name a look-up is made. If a gateway made it, the caller must see that it is not revoked.
func CheckVerdictsPermit(header string, slot auction.Slot, blockHash auction.Hash, now time.Time) (auction.PublicKey, *Authorization, error) {
	end := min(len(header), len(permitScheme)+2*statementSize)
	signer, err := checkPermit(verdictsDomain, header[:end], slot, blockHash, now)
	if err != nil || end == len(header) {
		return signer, nil, err
	}
	if rest, err := hex.DecodeString(header[end:]); err == nil && len(rest) == keySize+statementSize {
		if a := parseAuthorization(auction.PublicKey(rest), rest[keySize:]); a.Gateway == signer && a.IsSigned() {
			return a.Builder, a, nil
		}
	}
	return auction.PublicKey{}, nil, errors.New("what follows the request's signature is not a builder's authorization of its key")
}

func checkPermit(domain bls.Domain, header string, slot auction.Slot, blockHash auction.Hash, now time.Time) (auction.PublicKey, error) {
	digits, hasScheme := strings.CutPrefix(header, permitScheme)
	permit, err := hex.DecodeString(digits)
	if !hasScheme || err != nil || len(permit) != statementSize {
		return auction.PublicKey{}, fmt.Errorf("the Authorization header must be %q and %d bytes in hex", permitScheme, statementSize)
	}
	builder, expiry, signature := cutStatement(permit)
	if life := time.Unix(expiry, 0).Sub(now); life < 0 || life > MaxPermitLife {
		return auction.PublicKey{}, ErrPermitLife
	}
	if !bls.Verify(builder, permitRoot(slot, blockHash, time.Unix(expiry, 0)), domain, signature) {
		return auction.PublicKey{}, errors.New("the request's signature is wrong")
	}
	return builder, nil
}

func permitRoot(slot auction.Slot, blockHash auction.Hash, expiry time.Time) auction.Hash {
	return sha256.Sum256(slices.Concat(order.AppendUint64(nil, uint64(slot)), blockHash[:], order.AppendUint64(nil, uint64(expiry.Unix()))))
}
