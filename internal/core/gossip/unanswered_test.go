package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestARelayThatHearsNothingPullsSeldomAndIsSoonFreshAgain(t *testing.T) {
	for _, deaf := range []roster.RelayID{0, 9} {
		n := newNetwork()
		n.lost = func(l letter) bool { return l.to == deaf }
		n.run(2 * time.Second)
		n.sent = nil
		for range 200 {
			n.do(deaf, func(r *relay) { r.Hurry(time.Hour) })
			n.run(5 * ms)
		}
		pulls := map[roster.RelayID]int{}
		for _, l := range n.sent {
			if _, is := l.message.(*message.Pull); is && l.from == deaf {
				pulls[l.to]++
			}
		}
		require.NotZero(t, pulls[1])
		require.LessOrEqual(t, pulls[1], int(time.Second/probeBeat)+1)

		n.lost = nil
		n.run(MaxStaleness)
		require.True(t, n.relays[deaf].InTouch())
	}
}
