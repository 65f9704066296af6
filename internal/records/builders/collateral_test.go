package builders

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func TestALienWaitsForAQuorumOnlyIfAsked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, lien := start(t), trust.LienOn(auction.Pledge{Slot: 7, Rank: auction.Rank{Builder: acme}})
		n.SetDown(true, 1, 2, 4, 5)
		require.NoError(t, n.relays[0].Record(lien, false))
		require.Error(t, n.relays[0].Record(lien, true))
		n.SetDown(false, 1, 2, 4, 5)
		time.Sleep(10 * time.Second)
		require.NoError(t, n.relays[0].Record(lien, true))
	})
}

func TestSomeVoterKnowsThatItHasRefilledAWipedList(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		time.Sleep(10 * time.Second)
		least := func() time.Duration {
			return min(n.relays[0].SinceRefill(), n.relays[1].SinceRefill(), n.relays[2].SinceRefill(), n.relays[4].SinceRefill())
		}
		require.Greater(t, least(), 5*time.Second)
		wipedAt := time.Now()
		n.relays[5].stop()
		n.relays[5].dir = t.TempDir()
		n.start(t, 5, listing())
		n.awaitAll(t, "")
		require.LessOrEqual(t, least(), time.Since(wipedAt))
	})
}

func TestTheSameFailureAfterAReinstatementIsAForfeitAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, failure := start(t), trust.ForfeitFor(auction.Pledge{Slot: 7, Rank: auction.Rank{Builder: acme}}, "", "nonce too low", auction.InvalidBlock)
		for range 2 {
			n.relays[0].Forfeit(failure)
			time.Sleep(time.Second)
			require.True(t, n.relays[4].Standing(acme).Forfeited)
			require.NoError(t, n.relays[4].Decide(t.Context(), func(b *trust.Book) []trust.Entry { return b.Reinstate(acme) }))
			require.False(t, n.relays[0].Standing(acme).Forfeited)
		}
	})
}
