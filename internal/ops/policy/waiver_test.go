package policy_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

func TestOnlyAQuorumMayGoWithoutSimulators(t *testing.T) {
	for name, c := range map[string]struct {
		simulates   [3]bool
		down, given bool
	}{
		"nobody has one":                        {given: true},
		"nobody has one, and a voter is dead":   {down: true, given: true},
		"one voter has":                         {simulates: [3]bool{2: true}, given: true},
		"the others have":                       {simulates: [3]bool{1: true, 2: true}},
		"the others have, and one is not heard": {simulates: [3]bool{1: true, 2: true}, down: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				peers := replicatedtest.New(t, []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
				var waivers []*policy.Waiver
				for id := range roster.RelayID(3) {
					waivers = append(waivers, policy.NewWaiver(id, c.simulates[id], peers.Ports[id], func() *roster.Roster { return peers.Roster }))
				}
				peers.Ports[2].Down.Store(c.down)
				require.False(t, waivers[0].IsGiven())
				go waivers[0].Run(t.Context())
				time.Sleep(time.Second)
				require.Equal(t, c.given, waivers[0].IsGiven())
			})
		})
	}
}

func TestTheVotersOfANewRosterAreAskedAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		with := func(a, b roster.RelayID) []roster.Member {
			return []roster.Member{{ID: 0, Voter: true}, {ID: a, Region: 1, Voter: true}, {ID: b, Region: 2, Voter: true}}
		}
		peers := replicatedtest.New(t, append(with(1, 2), roster.Member{ID: 3, Region: 1}, roster.Member{ID: 4, Region: 2}))
		var members atomic.Pointer[roster.Roster]
		members.Store(peers.Roster)
		waiver := policy.NewWaiver(0, false, peers.Ports[0], members.Load)
		for id := roster.RelayID(1); id <= 4; id++ {
			policy.NewWaiver(id, false, peers.Ports[id], members.Load)
		}
		go waiver.Run(t.Context())
		time.Sleep(time.Second)
		members.Store(replicatedtest.New(t, with(3, 4)).Roster)
		require.False(t, waiver.IsGiven())
		waiver.MembersChanged()
		time.Sleep(100 * time.Millisecond)
		require.True(t, waiver.IsGiven())
	})
}
