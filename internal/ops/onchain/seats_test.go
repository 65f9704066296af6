package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

func TestAStakedBidWaitsOutAChangeOfSeats(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relays := startRelays(t, missedOnce, nil, nil)
		entry := relays[0]
		a := entry.on(1)
		require.NoError(t, entry.admit(a, 70))
		time.Sleep(2 * time.Second) // until the quorum's word on the stake is too old

		for _, r := range relays {
			r.group.SetYielding(0)
		}
		time.AfterFunc(500*time.Millisecond, func() {
			for _, r := range relays {
				r.group.SetView(replicated.View{Roster: r.peers.Roster, Serial: 1})
			}
		})
		require.NoError(t, entry.admit(a, 70))
		time.Sleep(time.Second)
		require.NoError(t, entry.admit(a, 70))
	})
}

// The look-up that one voter has refused could still succeed by the dead one, and so does not fail.
func TestAStakedBidWaitsForNoDeadVoterAsSeatsMove(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relays := startRelays(t, missedOnce, nil, nil)
		entry := relays[0]
		a := entry.on(1)
		require.NoError(t, entry.admit(a, 70))
		time.Sleep(2 * time.Second)

		entry.peers.SetDown(true, 2)
		relays[1].group.SetYielding(0)
		time.AfterFunc(300*time.Millisecond, func() {
			for _, r := range relays[:2] {
				r.group.SetView(replicated.View{Roster: r.peers.Roster, Serial: 1})
			}
		})
		began := time.Now()
		require.NoError(t, entry.admit(a, 70))
		require.Less(t, time.Since(began), 600*time.Millisecond)
		time.Sleep(5 * time.Second) // until the calls to the dead voter have ended
	})
}
