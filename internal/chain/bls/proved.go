package bls

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// proved has signatures that were lately found valid.
var proved claims

// VerifyOnce is Verify for a signature that may well come again. A relay checks a trace as it arrives and
// before it signs the header, and a sold bid on each path that sees its block, at over a millisecond each time.
func VerifyOnce(key auction.PublicKey, root auction.Hash, domain Domain, signature Signature) bool {
	claim := claimOf(key, root, domain, signature)
	if proved.has(claim) {
		return true
	}
	valid := Verify(key, root, domain, signature)
	if valid {
		proved.add(claim)
	}
	return valid
}

// claim names all that a signature's validity depends on.
type claim [sha256.Size]byte

func claimOf(key auction.PublicKey, root auction.Hash, domain Domain, signature Signature) claim {
	return sha256.Sum256(slices.Concat(key[:], root[:], domain[:], signature[:]))
}

// claims keeps each in the one place that its name picks, until another takes that.
type claims struct {
	mu     sync.Mutex
	places [4096]claim
}

func (c *claims) place(of claim) *claim {
	return &c.places[int(binary.LittleEndian.Uint16(of[:]))%len(c.places)]
}

func (c *claims) has(sought claim) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *c.place(sought) == sought
}

func (c *claims) add(valid claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*c.place(valid) = valid
}
