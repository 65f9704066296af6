package trust

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Earlier releases revoked by date. No relay makes these entries any more, but what they voided stays void.
const (
	// Revocation voids the authorizations from before a moment, which is its version.
	Revocation Kind = "revocation"
	// Sighting says when the authorization that its note names was shown, before its date. An earlier moment is a higher version.
	Sighting Kind = "sighting"
)

const (
	// datesStart is 2020 in Unix seconds. Versions go up by two a second from then.
	datesStart = 1_577_836_800
	// voided is the version of a sighting whose authorization is void for good.
	voided = math.MaxUint32
	// MaxClockLead is how many seconds ahead a dated authorization may be.
	MaxClockLead = 5
)

func (b *Book) voidByDate(builder, gateway auction.PublicKey, issued int64) bool {
	versions := b.versions(builder)
	before := datesStart + int64(versions[Decision{Builder: builder, Kind: Revocation}]/2)
	sighted := versions[Decision{Builder: builder, Kind: Sighting, Note: fmt.Sprintf("%s %d", gateway, issued)}]
	switch {
	case issued < before || sighted == voided:
		return true
	case sighted == 0 || shownAt(sighted) >= before || issued == before:
		return false
	}
	// A revocation that kept a file has that file's date, which may be of the same fast clock as this one's.
	return issued-shownAt(sighted) > MaxClockLead || !slices.ContainsFunc(b.InForce(builder, Sighting), func(kept Entry) bool {
		return strings.HasSuffix(kept.Note, fmt.Sprint(" ", before)) && kept.Version != voided && kept.Version >= sighted
	})
}

func shownAt(version uint32) int64 { return datesStart + int64((math.MaxUint32-version)/2) }
