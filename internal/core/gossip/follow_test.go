package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

// pullsWhileStale counts a follower's pulls from voters, over a time in which nobody is fresh.
func pullsWhileStale(r *roster.Roster, follower roster.RelayID, span time.Duration, answers func(roster.RelayID) bool) (pulls int) {
	n := newRelay(r, follower)
	for now := time.Duration(0); now < span; now = n.host.NextWake() {
		var asked []roster.RelayID
		for _, send := range n.tick(now) {
			asked = append(asked, send.To...)
		}
		for _, peer := range asked {
			if member, _ := r.Member(peer); member.Voter {
				pulls++
			}
			if answers(peer) {
				n.OnState(host.Direct(peer), &message.State{Asked: n.host.Stamp(), VouchesFrom: noSlot})
			}
		}
	}
	return pulls
}

func TestStaleCrowdDoesNotSwampItsVoters(t *testing.T) {
	const seconds, whenFresh = 3, int(8 * time.Second / pollInterval)
	for _, answering := range []bool{true, false} {
		r, pulls := rostertest.Crowded(), 0
		for _, follower := range r.Followers(0) {
			pulls += pullsWhileStale(r, follower, seconds*time.Second, func(roster.RelayID) bool { return answering })
		}
		require.Less(t, pulls/seconds/len(r.Voters(0)), 3*whenFresh, "answering: %v", answering)
	}
}

func TestFollowerOfADeadFollowerSearchesAtEveryPoll(t *testing.T) {
	r := rostertest.Crowded()
	last, _ := r.Member(199)
	pulls := pullsWhileStale(r, last.ID, MaxStaleness, func(peer roster.RelayID) bool { return peer != peers.Upstream(r, last) })
	require.GreaterOrEqual(t, pulls, 2*int((MaxStaleness-upstreamSilence)/pollInterval))
}

func TestASearchTriesEveryOtherRegionInTurn(t *testing.T) {
	r := rostertest.Crowded()
	for _, follower := range r.Followers(0) {
		n, asked := newRelay(r, follower), map[roster.Region]bool{}
		for now := time.Duration(0); now <= upstreamSilence+time.Duration(r.Regions()-1)*pollInterval; now = n.host.NextWake() {
			for _, send := range n.tick(now) {
				asked[r.RegionOf(send.To[0])] = true
			}
		}
		require.Len(t, asked, int(r.Regions()), "follower %d", follower)
	}
}
