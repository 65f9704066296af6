package trust

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The builder's clock was 4 s fast, and it revoked with --keep just after starting two gateways.
func TestWhatAnEarlierReleaseRevokedStaysVoid(t *testing.T) {
	const now = 1_800_000_000
	owner, book := auction.PublicKey{1}, new(Book)
	version := func(second int64) uint32 { return uint32(2*(now+second-datesStart) + 1) }
	book.Merge(Entry{Decision{Builder: owner, Kind: "revocation"}, version(4)})
	files := []struct {
		name          string
		issued, shown int64
		void          bool
	}{
		{"an earlier file", 3, 3, true},
		{"an earlier file of a faster clock", 5, 0, true},
		{"the one that is kept", 4, 1, false},
		{"a later one", 6, 2, false},
		{"one of a clock that is far ahead", 3600, 2, true},
		{"one from after the revocation", 9, 9, false},
	}
	for i, f := range files {
		if f.shown < f.issued {
			note := fmt.Sprint(auction.PublicKey{byte(i)}, " ", now+f.issued)
			book.Merge(Entry{Decision{Builder: owner, Kind: "sighting", Note: note}, math.MaxUint32 - version(f.shown) + 1})
		}
	}
	for i, f := range files {
		require.Equal(t, f.void, book.AdmitGateway(owner, auction.PublicKey{byte(i)}, 0, now+f.issued) != nil, f.name)
	}
	require.Nil(t, book.AdmitGateway(owner, auction.PublicKey{9}, 0, 0), "a file with no date is younger than any dated revocation")
}

func TestARevocationVoidsEveryEarlierAuthorizationThatItDoesNotKeep(t *testing.T) {
	owner, kept, other, book := auction.PublicKey{1}, auction.PublicKey{2}, auction.PublicKey{3}, new(Book)
	book.Merge(Entry{Decision{Builder: owner, Kind: Listing}, 1})
	revoke := func(r Revoked) *auction.Refusal {
		entry, refusal := book.Revoke(owner, r)
		book.Merge(entry)
		return refusal
	}
	require.Nil(t, revoke(Revoked{70, []string{kept.String()}}))
	require.Nil(t, book.AdmitGateway(owner, kept, 0, 0))
	require.Nil(t, book.AdmitGateway(owner, other, 70, 0))
	require.Contains(t, book.AdmitGateway(owner, other, 0, 0).Detail, "--after 70")
	require.Equal(t, auction.BuilderNotAllowed, book.AdmitGateway(owner, other, 0, math.MaxInt32).Code, "dated ahead, and never shown")
	require.Equal(t, auction.Unavailable, book.AdmitGateway(owner, other, 71, 0).Code, "this copy may be behind")

	require.NotNil(t, revoke(Revoked{Number: 69}), "a replay")
	require.NotNil(t, revoke(Revoked{Number: 71 + MaxRevocationStep}))
	require.Nil(t, revoke(Revoked{Number: 70}), "a rival with the same number")
	require.NotNil(t, book.AdmitGateway(owner, kept, 0, 0))
}

func TestARevocationThatWasMadeAtTheSameTimeBringsNoGatewayBack(t *testing.T) {
	var book Book
	owner, gateway := auction.PublicKey{1}, auction.PublicKey{2}
	book.Merge(Entry{Decision{Builder: owner, Kind: Rekeying}, 3})
	last := book.LastRevocation(owner)
	for range 20 {
		for _, kept := range [][]string{nil, {gateway.String()}} {
			if entry, refusal := book.Revoke(owner, Revoked{last.Next(owner), kept}); refusal == nil {
				book.Merge(entry)
			}
			require.NotNil(t, book.AdmitGateway(owner, gateway, last.Number, 0))
		}
		last = book.LastRevocation(owner)
	}
}
