package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Only one region syncs a bid in time to echo it. It then loses the words of two others, which would make a quorum with its own.
func TestWordsThatAreMissingDoNotCountForTheHigherBid(t *testing.T) {
	t.Parallel()
	var s story
	got := &tally{}
	for cutAfter := 150 * ms; cutAfter <= 200*ms; cutAfter += 10 * ms {
		var key auction.Key
		s, key = nearSlot(t, 0, 100)
		for _, r := range s.list(in(usEast).others) {
			r.disk.syncTime = 200 * ms
		}
		unheard := in(euNorth, tokyo)
		s.offer(s.newBid(key, 2, 1), s.follower(usEast))
		s.after(cutAfter, func() { s.cut(unheard, unheard.others, never) })
		s.askFor(250*ms, key, new(in(usEast, usWest, euWest)), got)
		s.runFor(1300 * ms)
		s.demandNoViolation()
	}
	assert.Zero(t, got.split, "VIOLATION of %s: %v", Agreed, got)
	assert.Less(t, got.refused, len(got.waits))
}
