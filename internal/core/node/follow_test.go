package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// crowded has 7 voters and 193 followers in each of three regions.
func crowded(t *testing.T) *roster.Roster {
	var members []roster.Member
	for id := range roster.RelayID(600) {
		members = append(members, roster.Member{ID: id, Region: roster.Region(id / 200), Voter: id%200 < 7})
	}
	r, err := roster.New(members)
	require.NoError(t, err)
	return r
}

// pullsWhileStale counts a follower's pulls from voters, over a time in which nobody is fresh.
func pullsWhileStale(r *roster.Roster, follower roster.RelayID, span time.Duration, answers func(roster.RelayID) bool) (pulls int) {
	n := New(Config{Roster: r, Self: follower, SlotDuration: 12 * time.Second, Seed: 1}, Time{})
	for now := (Time{}); now.Mono < span; now.Mono = n.NextWake() {
		var asked []roster.RelayID
		for _, effect := range n.Step(now, Tick{}) {
			if send, ok := effect.(host.Send); ok {
				asked = append(asked, send.To...)
			}
		}
		for _, peer := range asked {
			if member, _ := r.Member(peer); member.Voter {
				pulls++
			}
			if answers(peer) {
				n.Step(now, Received{From: peer, Message: &message.State{Asked: n.Stamp(), VouchesFrom: noSlot}})
			}
		}
	}
	return pulls
}

func TestStaleCrowdDoesNotSwampItsVoters(t *testing.T) {
	const seconds, whenFresh = 3, int(8 * time.Second / pollInterval)
	for _, answering := range []bool{true, false} {
		r, pulls := crowded(t), 0
		for _, follower := range r.Followers(0) {
			pulls += pullsWhileStale(r, follower, seconds*time.Second, func(roster.RelayID) bool { return answering })
		}
		require.Less(t, pulls/seconds/len(r.Voters(0)), 3*whenFresh, "answering: %v", answering)
	}
}

func TestFollowerOfADeadFollowerSearchesAtEveryPoll(t *testing.T) {
	r := crowded(t)
	last, _ := r.Member(199)
	pulls := pullsWhileStale(r, last.ID, maxStaleness, func(peer roster.RelayID) bool { return peer != peers.Upstream(r, last) })
	require.GreaterOrEqual(t, pulls, 2*int((maxStaleness-upstreamSilence)/pollInterval))
}
