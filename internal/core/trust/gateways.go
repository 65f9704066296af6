package trust

import (
	"fmt"
	"math"
	"slices"
	"strconv"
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

// voided is the version of a sighting whose authorization is void for good. It is the earliest moment of all.
const voided = math.MaxUint32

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
	d := sighting(builder, gateway, issued)
	if version := b.versions(builder)[d]; version != 0 {
		return b.sightedMadeBy(Entry{d, version})
	}
	return issued
}

func (b *Book) sightedMadeBy(e Entry) int64 {
	issued, shown, kept := dateOf(e), shownAt(e.Version), b.RevokedBefore(e.Builder)
	if e.Version == voided || shown >= kept || issued < kept {
		return shown
	}
	// A revocation that keeps a file has that file's date, which may be of the same fast clock as this one's.
	isKept := func(other Entry) bool {
		return dateOf(other) == kept && other.Version != voided && shownAt(other.Version) <= shown
	}
	if issued == kept || issued-shown <= MaxClockLead && slices.ContainsFunc(b.InForce(e.Builder, Sighting), isKept) {
		return kept
	}
	return shown
}

// RevokeAgain is Revoke for a builder that may have revoked before. The book keeps only the latest
// moment, which may seem to keep a file that an earlier one voided, so those files are marked.
func (b *Book) RevokeAgain(builder auction.PublicKey, before int64) (entries []Entry) {
	last := b.RevokedBefore(builder)
	for _, e := range b.InForce(builder, Sighting) {
		if dateOf(e) >= last && b.sightedMadeBy(e) < last {
			entries = append(entries, Entry{e.Decision, voided})
		}
	}
	return append(entries, Revoke(builder, before))
}

func dateOf(sighting Entry) int64 {
	_, date, _ := strings.Cut(sighting.Note, " ")
	issued, _ := strconv.ParseInt(date, 10, 64) // only relays write these
	return issued
}

func shownAt(version uint32) int64 { return revocationsStart + int64((math.MaxUint32-version)/2) }
