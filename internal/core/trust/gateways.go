package trust

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Revocation is a builder's own decision that its gateways' authorizations from before a
// moment are void. The moment is its version, so a builder has one entry however often it revokes.
const Revocation Kind = "revocation"

// revocationsStart is 2020 in Unix seconds. Versions, which go up by two a second, last until 2088.
const revocationsStart = 1_577_836_800

// Revoke returns the entry that voids authorizations from before a Unix second.
func Revoke(builder auction.PublicKey, before int64) Entry {
	seconds := min(max(before-revocationsStart, 0), math.MaxInt32)
	return Entry{Decision{Builder: builder, Kind: Revocation}, 2*uint32(seconds) + 1}
}

// RevokedBefore returns the Unix second before which a builder's authorizations are void.
func (b *Book) RevokedBefore(builder auction.PublicKey) int64 {
	return revocationsStart + int64(b.versions(builder)[Decision{Builder: builder, Kind: Revocation}]/2)
}

// Knows reports whether any decision was ever taken about a builder.
func (b *Book) Knows(builder auction.PublicKey) bool { return b.pages[builder] != nil }

// Sighting says that a gateway's authorization, which its note names, was shown before its date, and so is no younger
// than that moment. An earlier moment is a higher version.
const Sighting Kind = "sighting"

// MaxClockLead is how many seconds ahead a builder's clock may be. An authorization from the
// future would outlive its revocation, and a revocation would void those yet to come.
const MaxClockLead = 5

// maxSightings bounds what one builder can have stored.
const maxSightings = 256

func sighting(builder, gateway auction.PublicKey, issued int64) Decision {
	return Decision{Builder: builder, Kind: Sighting, Note: fmt.Sprintf("%s %d", gateway, issued)}
}

// Sight returns the entry for an authorization that is shown before its date, unless it is no news.
// The last revocation may be dated ahead by the same clock, and must not void what is made after it.
func (b *Book) Sight(builder, gateway auction.PublicKey, issued, now int64) []Entry {
	if now = max(now, b.RevokedBefore(builder)); now >= b.MadeBy(builder, gateway, issued) || len(b.InForce(builder, Sighting)) >= maxSightings {
		return nil
	}
	return []Entry{{sighting(builder, gateway, issued), math.MaxUint32 - Revoke(builder, now).Version + 1}}
}

// MadeBy returns the Unix second by which an authorization is known to have been made, for comparing with RevokedBefore.
func (b *Book) MadeBy(builder, gateway auction.PublicKey, issued int64) int64 {
	version := b.versions(builder)[sighting(builder, gateway, issued)]
	if version == 0 {
		return issued
	}
	shown, kept := shownAt(version), b.RevokedBefore(builder)
	// A revocation that keeps a file has that file's date, which may be of the same fast clock as this one's.
	noLater := func(e Entry) bool {
		return strings.HasSuffix(e.Note, fmt.Sprint(" ", kept)) && shownAt(e.Version) <= shown
	}
	if shown < kept && kept <= issued && issued-shown <= MaxClockLead && slices.ContainsFunc(b.InForce(builder, Sighting), noLater) {
		return kept
	}
	return shown
}

func shownAt(version uint32) int64 { return revocationsStart + int64((math.MaxUint32-version)/2) }
