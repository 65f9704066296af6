package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// askWhileOthersLag has a proposer ask each region for stake, 200 ms after the better of two bids is saved.
func askWhileOthersLag(s story, key auction.Key, lag time.Duration) (breach error) {
	s.evenRuns = true
	s.stake(key, 1, 0, s.follower(usEast))
	s.runFor(staleLimit)

	late := s.newBid(key, 2, 1)
	late.staked = true
	s.offer(late, s.follower(usEast))
	s.runWhile(func() bool { return s.simulators[usEast].running == 0 })
	s.simulation += lag // for every run but the entry's, which has started
	s.runWhile(func() bool { return !late.acked() && late.refusal == nil })
	require.Nil(s.t, late.refusal)
	s.runFor(200 * ms)

	waiting := 0
	for region := range s.roster.Regions() {
		waiting++
		s.query(s.follower(region), headers.Query{Key: key, ToSign: true}, func(a host.Answer) {
			if waiting--; a.Bid == nil {
				breach = fmt.Errorf("the proposer got no header, though two regions had passed a lower bid: %w", a.Refusal)
			}
		})
	}
	s.runWhile(func() bool { return waiting > 0 })
	return breach
}

func TestStakeIsSoldThoughOnlyOneRegionsSimulatorIsQuick(t *testing.T) {
	t.Run("all are quick", func(t *testing.T) {
		tellOfStake(t, func(s story, key auction.Key) { require.NoError(t, askWhileOthersLag(s, key, 0)) })
	})
	t.Run("the rest take 700 ms longer", func(t *testing.T) {
		var breach error
		tellOfStake(t, func(s story, key auction.Key) {
			if breach = askWhileOthersLag(s, key, 700*ms); breach != nil {
				require.ErrorContains(t, breach, "the simulators of two regions")
				s.violations = slices.DeleteFunc(s.violations, func(v Violation) bool { return v.Property == Available })
			}
		})
		knownbug.Expect(t, "J4", breach)
	})
}
