package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// With the cores full, holders miss their polls and seem dead for a moment. Each new holder needs the whole payload.
func TestFullCoresAndAMissedPollSendNoLargeBidAgain(t *testing.T) {
	r := newRelay(0)
	for range 1000 {
		r.Peers.Woke(time.Second, time.Second-20*ms)
	}
	r.step(time.Second, func() {
		holders := r.Choose(3)
		r.Start(1, Upload{Bid: bid, NewBytes: 2_000_000}, holders)
		r.behind, r.lack = holders[1][:1], message.Answers
	})
	var breach error
	if r.step(time.Second+100*ms, r.tickReplications); r.Counts.Retries > 0 {
		breach = fmt.Errorf("%d retries in 100 ms", r.Counts.Retries)
	}
	knownbug.Expect(t, "S10", breach)
}
