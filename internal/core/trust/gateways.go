package trust

import (
	"cmp"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Rekeying is a builder's own revocation of its gateways. Its number is its version, and its note lists the gateways that it keeps.
//
// An authorization names the last revocation before it, and is good only while that is the last. No clock plays a part.
// Numbers go up by uneven steps, so that a mistyped one does not name a revocation that is yet to come.
const Rekeying Kind = "rekeying"

const (
	// MaxRevocation is below any date, which an earlier release's statements have in its place.
	MaxRevocation = 1 << 30
	// MaxRevocationStep leaves room for 16,384 revocations at least.
	MaxRevocationStep = 1 << 16
	// maxKeeping bounds what one builder can have stored.
	maxKeeping = 1024
)

// Revoked is a revocation. The zero value stands before a builder's first.
type Revoked struct {
	Number uint32 `json:"number"`
	// Kept are the gateways' keys that it spares, in hex.
	Kept []string `json:"kept"`
}

// Spares reports whether an authorization that names a revocation is good while r is the last.
func (r Revoked) Spares(gateway auction.PublicKey, after uint32) bool {
	return after == r.Number || slices.Contains(r.Kept, gateway.String())
}

// Next returns the number of the revocation that follows. Two that are made at once get the same, so that neither undoes the other.
func (r Revoked) Next(builder auction.PublicKey) uint32 {
	return r.Number + 1 + crc32.Update(r.Number, crc32.IEEETable, builder[:])%MaxRevocationStep
}

// LastRevocation returns a builder's. If two have one number, it keeps only what both do.
func (b *Book) LastRevocation(builder auction.PublicKey) Revoked {
	last := Revoked{Kept: []string{}}
	for _, e := range b.InForce(builder, Rekeying) {
		switch kept := strings.Fields(e.Note); cmp.Compare(e.Version/2, last.Number) {
		case 1:
			last = Revoked{e.Version / 2, kept}
		case 0:
			last.Kept = slices.DeleteFunc(last.Kept, func(key string) bool { return !slices.Contains(kept, key) })
		}
	}
	return last
}

// Revoke returns the entry for a revocation, or why it cannot follow the last. Sending the last again is no fault.
func (b *Book) Revoke(builder auction.PublicKey, r Revoked) (Entry, *auction.Refusal) {
	switch last := b.LastRevocation(builder).Number; {
	case b.pages[builder] == nil:
		return Entry{}, auction.Refuse(auction.BuilderNotAllowed, "this builder has never been listed, so no gateway is authorized for it")
	case r.Number < max(last, 1) || r.Number > min(last+MaxRevocationStep, MaxRevocation):
		return Entry{}, auction.Refuse(auction.Malformed, "the last revocation is number %d, and the next must be 1 to %d more", last, MaxRevocationStep)
	case len(r.Kept) > 0 && r.Number > last && len(b.InForce(builder, Rekeying)) >= maxKeeping:
		return Entry{}, auction.Refuse(auction.Malformed, "%d revocations have kept gateways already: revoke them all", maxKeeping)
	}
	return Entry{Decision{Builder: builder, Kind: Rekeying, Note: strings.Join(r.Kept, " ")}, 2*r.Number + 1}, nil
}

// AdmitGateway says why an authorization is not good. Issued is its date in Unix seconds, or zero if it has none.
func (b *Book) AdmitGateway(builder, gateway auction.PublicKey, after uint32, issued int64) *auction.Refusal {
	switch last := b.LastRevocation(builder); {
	case last.Spares(gateway, after) && (issued == 0 || !b.voidByDate(builder, gateway, issued)):
		return nil
	case after > last.Number:
		return auction.Refuse(auction.Unavailable, "the key file follows revocation %d, but the last that this relay knows of is %d", after, last.Number)
	default:
		return auction.Refuse(auction.BuilderNotAllowed, "the builder has revoked this gateway: make a new key file with `tollgate gateway authorize --after %d`", last.Number)
	}
}
