package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
)

func TestWordsAreNotPushedInTheBurstAfterOneThatFilledTheCores(t *testing.T) {
	pushes := func(late time.Duration) int {
		n := newNetwork()
		for range 200 {
			for _, r := range n.relays {
				r.host.Peers.Woke(n.now, n.now-late)
			}
			n.run(5 * ms)
		}
		for _, r := range n.relays {
			for range 200 {
				r.host.Peers.Woke(n.now, n.now)
			}
		}
		n.sent = nil
		n.do(0, func(r *relay) {
			r.Visibility.Plan(bidOf(5), placement.Placement{{1}, {3}})
			r.Visibility.Vouch(bidOf(5))
		})
		n.run(300 * ms)
		return count(n.sent, isA[*message.Said])
	}
	assert.Positive(t, pushes(0))
	assert.Zero(t, pushes(10*ms))
}
