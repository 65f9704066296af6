package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestAStaleVoterDoesNotHurryIfTheCoresAreToBlame(t *testing.T) {
	pace := func(late time.Duration) (round time.Duration, polls int) {
		n := newNetwork()
		n.lost = func(letter) bool { return true }
		n.run(time.Second)
		n.sent = nil
		for range 200 {
			n.now += ms
			n.do(0, func(r *relay) {
				r.host.Peers.Refresh(message.Answers|r.host.Peers.Prompt(n.now), n.now)
				r.host.Peers.Woke(n.now, n.now-late)
				clear(r.unanswered) // that bound would hide the pace
				r.Hurry(time.Hour)
				round = r.round()
			})
		}
		return round, count(n.sent, isA[*message.Pull])
	}
	round, usual := pace(0)
	assert.Equal(t, shortestRound, round)
	round, polls := pace(20 * ms)
	assert.Equal(t, longestRound, round)
	assert.Less(t, polls, usual*2/3)
}
