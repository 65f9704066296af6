package stream

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// RevocationPath is where a builder posts a Revocation. With /{pubkey} it gives that builder's last.
const RevocationPath = "/relay/v1/builder/revoke_gateways"

// A statement is a key, a number and a signature.
const statementSize = keySize + 8 + signatureSize

// A Revocation keeps at most MaxKept gateways, and so has at most MaxRevocationSize bytes.
const (
	MaxKept           = 16
	MaxRevocationSize = statementSize + MaxKept*keySize
)

// Authorization is a builder's leave for a gateway's key to open streams in its name.
// It gives no power to sign a bid or to read one back.
type Authorization struct {
	Builder, Gateway auction.PublicKey
	// After is the number of the builder's last revocation, or zero.
	After uint32
	// Issued is the Unix second that an earlier release signed in place of that, or zero.
	Issued    int64
	Signature bls.Signature
}

// Authorize signs an authorization.
func Authorize(builder *bls.SecretKey, gateway auction.PublicKey, after uint32) Authorization {
	return Authorization{Gateway: gateway, After: after}.Signed(builder)
}

// Signed returns the authorization as a builder's.
func (a Authorization) Signed(builder *bls.SecretKey) Authorization {
	a.Builder, a.Signature = builder.Public(), builder.Sign(sha256.Sum256(a.message()), authorizationDomain)
	return a
}

// IsSigned reports whether the builder signed the authorization.
func (a Authorization) IsSigned() bool {
	return bls.Verify(a.Builder, sha256.Sum256(a.message()), authorizationDomain, a.Signature)
}

func (a Authorization) message() []byte {
	return keyAndNumber(a.Gateway, max(int64(a.After), a.Issued))
}

// bytes leaves out the builder, whom a Hello names already.
func (a Authorization) bytes() []byte { return append(a.message(), a.Signature[:]...) }

func parseAuthorization(builder auction.PublicKey, statement []byte) *Authorization {
	a := &Authorization{Builder: builder}
	if a.Gateway, a.Issued, a.Signature = cutStatement(statement); a.Issued <= trust.MaxRevocation {
		a.After, a.Issued = uint32(a.Issued), 0
	}
	return a
}

// Revocation voids every authorization that a builder has made so far, but for those of the gateways
// that it keeps. So it works even if all that is known of one was lost with its machine.
type Revocation struct {
	Builder   auction.PublicKey
	Number    uint32
	Signature bls.Signature
	Kept      []auction.PublicKey
}

// Revoke signs a revocation.
func Revoke(builder *bls.SecretKey, number uint32, kept ...auction.PublicKey) Revocation {
	r := Revocation{Builder: builder.Public(), Number: number, Kept: kept}
	r.Signature = builder.Sign(sha256.Sum256(r.around(nil)), revocationDomain)
	return r
}

// IsSigned reports whether the builder signed the revocation.
func (r Revocation) IsSigned() bool {
	return bls.Verify(r.Builder, sha256.Sum256(r.around(nil)), revocationDomain, r.Signature)
}

// Bytes encodes the revocation.
func (r Revocation) Bytes() []byte { return r.around(r.Signature[:]) }

func (r Revocation) around(signature []byte) []byte {
	encoded := append(keyAndNumber(r.Builder, int64(r.Number)), signature...)
	for _, key := range r.Kept {
		encoded = append(encoded, key[:]...)
	}
	return encoded
}

// ParseRevocation decodes what Bytes wrote.
func ParseRevocation(body []byte) (r Revocation, _ error) {
	if len(body) < statementSize || len(body) > MaxRevocationSize || (len(body)-statementSize)%keySize != 0 {
		return r, fmt.Errorf("it must have %d bytes, and %d more for each of up to %d gateways", statementSize, keySize, MaxKept)
	}
	var number int64
	if r.Builder, number, r.Signature = cutStatement(body); number > trust.MaxRevocation {
		return r, errors.New("it has a date in place of a number: revoke with this network's release of tollgate")
	}
	r.Number = uint32(number)
	for key := range slices.Chunk(body[statementSize:], keySize) {
		r.Kept = append(r.Kept, auction.PublicKey(key))
	}
	return r, nil
}

func keyAndNumber(key auction.PublicKey, number int64) []byte {
	return order.AppendUint64(slices.Clone(key[:]), uint64(number))
}

func cutStatement(b []byte) (auction.PublicKey, int64, bls.Signature) {
	const never = 1 << 40 // as a date it is far enough to be refused, and near enough not to wrap around
	return auction.PublicKey(b), int64(min(order.Uint64(b[keySize:]), never)), bls.Signature(b[keySize+8:])
}
