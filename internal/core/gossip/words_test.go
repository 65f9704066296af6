package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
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
		n.do(0, func(r *relay) { r.Hurry(n.now) })
		n.run(300 * ms)
		return count(n.sent, isA[*message.Said])
	}
	assert.Positive(t, pushes(0))
	assert.Zero(t, pushes(10*ms))
}

func TestWordsArePushedOnlyWhileProposersMayAsk(t *testing.T) {
	n := newNetwork()
	pushes := func(span time.Duration) int {
		n.sent = nil
		n.run(span)
		return count(n.sent, isA[*message.Said])
	}
	bid := bidOf(5)
	start := n.relays[0].host.SlotStart(bid.Key.Slot)
	for id := range n.relays {
		n.do(roster.RelayID(id), func(r *relay) { r.window.Learn(bid) }) //nolint:gosec // there are few
	}
	assert.Zero(t, pushes(start-1300*ms-n.now))
	assert.Positive(t, pushes(200*ms))
	n.run(3200 * ms)
	assert.Zero(t, pushes(time.Second))
}

func TestATimerThatIsJustEarlyForABeatHandsOverOnce(t *testing.T) {
	n := newNetwork()
	n.run(time.Second)
	n.do(0, func(r *relay) { r.Hurry(n.now) })
	n.run(50 * ms)
	v := n.relays[0].voter
	h, beat := v.host, n.now.Truncate(wordBeat)+wordBeat
	h.Begin(beat, beat, beat-100*time.Microsecond)
	v.pushWords()
	assert.Greater(t, v.nextBeat, beat+wordBeat/2)
}
