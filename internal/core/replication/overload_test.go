package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
)

// shortOfCPU returns a relay whose timers are late, as those of all voters may be.
func shortOfCPU(all bool) *relay {
	r := newRelay(0)
	r.full = all
	r.step(time.Second, func() {
		for range 1000 {
			r.Peers.Woke(time.Second, time.Second-20*ms)
		}
	})
	return r
}

// With the cores full, holders miss their polls and seem dead for a moment. Each new holder needs the whole payload.
func TestFullCoresAndAMissedPollSendNoLargeBidAgain(t *testing.T) {
	for _, all := range []bool{true, false} {
		r := shortOfCPU(all)
		r.step(time.Second, func() {
			holders := r.Choose(3)
			r.Start(1, Upload{Bid: bid, NewBytes: 2_000_000}, holders)
			r.behind, r.lack = holders[1][:1], message.Answers
		})
		r.step(time.Second+100*ms, r.tickReplications)
		assert.Equal(t, all, r.Counts.Retries == 0)
		r.step(3500*ms, r.tickReplications)
		assert.Positive(t, r.Counts.Retries, "the holder may really be dead")
	}
}

func TestAHolderIsRacedLaterWhileAllAreShortOfCPU(t *testing.T) {
	raced := func(all bool, after time.Duration) bool {
		r := shortOfCPU(all)
		r.step(time.Second, func() {
			r.OnCopy(&message.Copy{Entry: 3, Holders: placement.Placement{{0, 1}}, NewBytes: 2_000_000}, bid)
			r.Persisted(Persist{Bid: bid}, true)
		})
		return effectsOf[host.SendPayload](r.step(time.Second+after, r.tickWrites)) != nil
	}
	assert.True(t, raced(false, 500*ms))
	assert.False(t, raced(true, 500*ms))
	assert.True(t, raced(true, 2500*ms))
}
