package builders

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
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

// Nothing tells a file that nobody has shown from one that is made after the revocation.
func TestARevocationVoidsAnUnusedAuthorizationThatIsDatedAhead(t *testing.T) {
	r, now := start(t).relays[0], time.Unix(1_800_000_000, 0)
	issued := now.Add(time.Hour)
	require.NoError(t, r.Revoke(t.Context(), acme, now.Add(time.Minute)))
	before, err := r.RevokedBefore(acme)
	require.NoError(t, err)
	var breach error
	if !r.Date(acme, auction.PublicKey{2}, issued, issued).Before(before) {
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
