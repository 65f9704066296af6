package stake_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

func TestNoPolicyIsAdoptedOverAFileThatWasNeverSeen(t *testing.T) {
	members, err := roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	require.NoError(t, err)
	// Relay 2 has another wallet. The adopter does not ask a relay that runs an earlier release.
	for name, asked := range map[string][]roster.RelayID{"it runs an earlier release": {0, 1}, "it is silent": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			var poll stake.Poll
			var breach error
			for _, now := range []time.Duration{0, stake.AwaitSilent} {
				if poll.Count(now, members, asked, "a", map[roster.RelayID]string{0: "a", 1: "a"}).Adopt {
					breach = errors.New("two relays adopt their wallet, and nobody has compared the third's file")
				}
			}
			knownbug.Expect(t, "J2", breach)
		})
	}
}
