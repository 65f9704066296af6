package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestEveryStripeReachesEachRelayOnceInThreeHops(t *testing.T) {
	holders := Placement{{1, 2, 3, 4}, {11, 12}, {21}}
	for _, origin := range []roster.RelayID{1, 3, 7} {
		for stripe := range 4 {
			var reached []roster.RelayID
			var follow func(branches []Placement, hops int)
			follow = func(branches []Placement, hops int) {
				for _, branch := range branches {
					require.LessOrEqual(t, hops, 3)
					reached = append(reached, branch.Head())
					follow(branch.Next(branch.Head()), hops+1)
				}
			}
			follow(holders.Stripe(stripe).From(origin), 1)
			require.ElementsMatch(t, holders.Without(origin).Relays(), reached)
		}
	}
}

func TestTheFarthestRegionIsServedFirst(t *testing.T) {
	require.Equal(t, []Placement{{{21, 22}}, {{11}}, {{2}}}, Placement{{1, 2}, {11}, {21, 22}}.Next(1))
}
