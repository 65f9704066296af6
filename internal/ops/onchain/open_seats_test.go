package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

func TestAStakedBidWaitsOutAChangeOfSeats(t *testing.T) {
	var breach error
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
		if breach = entry.admit(a, 70); breach != nil {
			require.ErrorContains(t, breach, "whether the stake has stopped")
		}
		time.Sleep(time.Second)
		require.NoError(t, entry.admit(a, 70))
	})
	knownbug.Expect(t, "K23", breach)
}
