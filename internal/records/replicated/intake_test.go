package replicated

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

// suspect is a voter, and the one relay whose role varies.
const suspect = 5

func clusterWith(t *testing.T, role *Role, decides bool) *cluster {
	c := &cluster{Network: replicatedtest.New(t, replicatedtest.Members)}
	roleOf := func(id roster.RelayID) Role {
		if id == suspect {
			return *role
		}
		return Member
	}
	for _, m := range replicatedtest.Members {
		c.relays = append(c.relays, open(t, c.Network, m.ID, func(config *Config) {
			config.Decides, config.Group = decides, &Group{RoleOf: roleOf, InTouch: func() bool { return false }}
		}))
	}
	for _, r := range c.relays {
		r.Refill(t.Context())
	}
	return c
}

func TestWhoseRecordsAreTakenIn(t *testing.T) {
	for name, c := range map[string]struct {
		role           Role
		decides, taken bool
	}{
		"a member's decision": {Member, true, true}, "a leaver's sale": {Leaver, false, true},
		"a leaver's decision": {Leaver, true, false}, "an outsider's record": {Outsider, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := clusterWith(t, &c.role, c.decides)
				cluster.Settle(t)
				require.Equal(t, c.taken, put(t, cluster.relays[suspect], record(1, 1)) == nil)
				cluster.Settle(t)
				require.Equal(t, c.taken, cluster.relays[0].Pull(t.Context(), suspect) == nil)
				require.Equal(t, c.taken, cluster.relays[0].Count() == 1)
			})
		})
	}
}

func TestARelayThatMayHaveMissedAChangeTakesNoDecision(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := clusterWith(t, new(Member), true)
		late := c.relays[0]
		require.NoError(t, c.relays[suspect].Absorb(list(record(1, 1))))
		refuses := func() {
			require.False(t, late.Heeds(suspect))
			require.ErrorIs(t, late.Pull(t.Context(), suspect), errUnconfirmed)
			require.Zero(t, late.Count())
		}
		c.SetDown(true, 1, 2, 4)
		refuses()

		c.SetDown(false, 1, 2, 4)
		require.NoError(t, late.Pull(t.Context(), suspect))
		require.True(t, late.Heeds(suspect))

		time.Sleep(RosterLease)
		for _, voter := range []int{1, 2, 4} {
			c.relays[voter].config.Group.SetYielding(0)
		}
		require.NoError(t, c.relays[suspect].Absorb(list(record(2, 1))))
		require.ErrorIs(t, late.Pull(t.Context(), suspect), errUnconfirmed)
		require.Equal(t, 1, late.Count())
	})
}
