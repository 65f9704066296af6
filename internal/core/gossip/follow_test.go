package gossip

import (
	"slices"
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

func TestFollowerOfDeadHubsSearchesAtEveryPoll(t *testing.T) {
	r := rostertest.Crowded()
	last, _ := r.Member(199)
	pulls := pullsWhileStale(r, last.ID, MaxStaleness, func(peer roster.RelayID) bool { return !slices.Contains(peers.Sources(r, last), peer) })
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

func TestAFollowerIsNoFresherForAFeedThatNamesAStepItLacks(t *testing.T) {
	n := newNetwork()
	n.store(0, 4, 0)
	n.run(time.Second)
	n.lost = func(l letter) bool {
		state, isReply := l.message.(*message.State)
		return l.to == 9 && (!isReply || len(state.Steps) > 0)
	}
	n.store(0, 5, 0)
	stored := n.now
	n.run(time.Second)
	require.Equal(t, []uint64{4}, n.steps(9))
	require.GreaterOrEqual(t, n.staleness(9), n.now-stored)

	n.lost = func(l letter) bool { return l.to == 9 && isA[*message.Stored](l) }
	n.run(upstreamSilence)
	require.Contains(t, n.steps(9), uint64(5))
}

func TestAFeedRepeatsNoPushedStep(t *testing.T) {
	n := newNetwork()
	n.store(0, 1, 0)
	n.run(time.Second)
	n.sent = nil
	for wei := range uint64(20) {
		n.store(0, 2+wei, 20*ms)
		n.run(25 * ms)
	}
	require.Zero(t, count(n.sent, func(l letter) bool {
		state, isReply := l.message.(*message.State)
		return l.to == 9 && isReply && len(state.Steps) > 0
	}))
}

func TestAFollowerTakesAThirdSourceOnlyWhileItNeedsOne(t *testing.T) {
	n := newNetwork()
	sources := peers.Sources(n.relays[9].host.Roster, n.relays[9].host.Self)
	pullsFromThird := func() int {
		n.run(2 * upstreamSilence)
		n.sent = nil
		n.run(time.Second)
		return count(n.sent, func(l letter) bool { return l.from == 9 && l.to == sources[2] })
	}
	require.Zero(t, pullsFromThird())
	n.lost = func(l letter) bool { return l.from == sources[0] && l.to == 9 }
	require.NotZero(t, pullsFromThird())
	n.lost = nil
	require.Zero(t, pullsFromThird())
}

func TestASourceThatWakesAnswersEachFollowerOnce(t *testing.T) {
	n := newNetwork()
	n.lost = func(l letter) bool { return l.to == 0 || l.to == 9 }
	n.run(time.Second)
	queued := slices.DeleteFunc(n.sent, func(l letter) bool {
		return l.from != 9 || l.to != 0 || !isA[*message.Pull](l) || !l.message.(*message.Pull).Patient
	})
	require.Greater(t, len(queued), 5)
	n.sent = nil
	for _, l := range queued {
		n.do(0, func(r *relay) { r.receive(host.Direct(9), l.message) })
	}
	n.run(longestRound)
	require.Equal(t, 1, count(n.sent, func(l letter) bool { return l.from == 0 && l.to == 9 && isA[*message.State](l) }))
}
