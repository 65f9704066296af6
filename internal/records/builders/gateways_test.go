package builders

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

func TestARevocationReachesEveryRelayAndIsNeverUndone(t *testing.T) {
	n, moment := start(t), time.Unix(1_800_000_000, 0)
	require.NoError(t, n.relays[0].Revoke(t.Context(), acme, moment))
	require.NoError(t, n.relays[1].Revoke(t.Context(), acme, moment.Add(-time.Hour)), "a replay")
	n.relays[0].stop()
	n.start(t, 0, listing())
	for id, r := range n.relays {
		require.Eventually(t, func() bool {
			before, err := r.RevokedBefore(acme)
			return err == nil && before.Equal(moment)
		}, time.Minute, 5*time.Millisecond, "relay %d", id)
	}
	n.awaitAll(t, "")
	require.ErrorIs(t, n.relays[0].Revoke(t.Context(), auction.PublicKey{2}, moment), errNeverListed)
}

func TestEveryRelayLearnsThatAnAuthorizationIsOlderThanItsDate(t *testing.T) {
	n, now, gateway := start(t), time.Unix(1_800_000_000, 0), auction.PublicKey{2}
	issued := now.Add(time.Hour)
	require.Equal(t, now, n.relays[0].Date(acme, gateway, issued, now))
	require.Equal(t, now, n.relays[0].Date(acme, gateway, issued, now.Add(time.Minute)))
	for _, r := range n.relays {
		require.Eventually(t, func() bool { return r.Date(acme, gateway, issued, issued).Equal(now) }, time.Minute, 5*time.Millisecond)
		require.Equal(t, issued, r.Date(acme, auction.PublicKey{3}, issued, issued), "another gateway")
	}
}

// goodAfterARevocation makes a key file at some moment by a clock that then reads 13:00, and shows it at 13:01. The builder revoked at noon.
func goodAfterARevocation(t *testing.T, made time.Duration) (good bool, file stream.Authorization) {
	t.Helper()
	r, midnight := start(t).relays[0], time.Unix(1_800_000_000, 0)
	clockLead := 13*time.Hour - made
	file = stream.Authorize(ethtest.Builder(0), auction.PublicKey{2}, midnight.Add(made+clockLead))
	require.NoError(t, r.Revoke(t.Context(), acme, midnight.Add(12*time.Hour)))
	before, err := r.RevokedBefore(acme)
	require.NoError(t, err)
	return !r.Date(acme, file.Gateway, file.Issued, midnight.Add(13*time.Hour+time.Minute)).Before(before), file
}

// No rule can pass this whole test, since relays are given the same bytes at the same times in both of its halves.
func TestARevocationVoidsAnUnusedAuthorizationThatIsDatedAhead(t *testing.T) {
	good, madeAfter := goodAfterARevocation(t, 13*time.Hour)
	require.True(t, good, "a file that is made after the revocation")
	good, madeBefore := goodAfterARevocation(t, 11*time.Hour)
	require.Equal(t, madeAfter, madeBefore)
	var breach error
	if good {
		breach = errors.New("the authorization was made before the revocation, and is good once its date has come")
	}
	knownbug.Expect(t, "T12", breach)
}

// The builder's clock is 4 s fast, and it revokes with --keep just after starting two gateways.
func TestARevocationThatKeepsAFileSparesLaterOnesFromTheSameFastClock(t *testing.T) {
	r, now := start(t).relays[0], time.Unix(1_800_000_000, 0)
	at := func(second int) time.Time { return now.Add(time.Duration(second) * time.Second) }
	files := []struct {
		name          string
		issued, shown int
		void          bool
	}{
		{"an earlier file of a faster clock", 5, 0, true},
		{"the one that is kept", 4, 1, false},
		{"a later one", 6, 2, false},
		{"one of a clock that is far ahead", 3600, 2, true},
	}
	for i, f := range files {
		r.Date(acme, auction.PublicKey{byte(i)}, at(f.issued), at(f.shown))
	}
	require.NoError(t, r.Revoke(t.Context(), acme, at(4)))
	for i, f := range files {
		require.Equal(t, f.void, r.Date(acme, auction.PublicKey{byte(i)}, at(f.issued), at(3)).Before(at(4)), f.name)
	}
	require.NoError(t, r.Revoke(t.Context(), acme, at(7)))
	require.True(t, r.Date(acme, auction.PublicKey{2}, at(6), at(7)).Before(at(4)), "a later revocation goes by the sighting again")
}

func TestNoRevocationRevivesAnAuthorization(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	at := func(second int) time.Time { return now.Add(time.Duration(second) * time.Second) }
	for name, file := range map[string]struct{ issued, first, second int }{
		"one that follows the kept file, from a clock that is 4 s fast": {6, 3, 5},
		"one whose date is that of a plain revocation's second half":    {8, 3, 8},
	} {
		t.Run(name, func(t *testing.T) {
			n, gateway := start(t), auction.PublicKey{2}
			r := n.relays[0]
			r.Date(acme, auction.PublicKey{1}, at(5), at(1))
			r.Date(acme, gateway, at(file.issued), at(2))
			for _, before := range []time.Time{at(file.first), at(file.second)} {
				require.NoError(t, r.Revoke(t.Context(), acme, before))
				require.True(t, r.Date(acme, gateway, at(file.issued), at(10)).Before(before))
			}
			for _, other := range n.relays {
				require.Eventually(t, func() bool { return other.Date(acme, gateway, at(file.issued), at(10)).Before(now) }, time.Minute, 5*time.Millisecond)
			}
		})
	}
}
