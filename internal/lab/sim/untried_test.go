package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Bids from the west go to eu-north only once eu-west is known to be slow, so the loss comes before its own disks show.
func TestARegionThatHasHadNoCopyIsNoSureSpare(t *testing.T) {
	t.Parallel()
	s, key := nearSlot(t, 0, 100)
	for _, voter := range s.list(in(euWest, euNorth)) {
		voter.disk.syncTime = 250 * ms
	}
	for at := time.Duration(0); at < time.Second; at += 25 * ms {
		s.after(at, func() { s.offer(s.risingBid(key, 10_000), s.follower(usWest)) })
	}
	struck, got := in(tokyo), &tally{}
	s.runFor(600 * ms)
	s.killAll(struck)
	s.askFor(500*ms, key, &struck, got)
	s.runFor(1700 * ms)
	assert.LessOrEqual(t, got.refused+got.slow, len(got.waits)/20, "%v", got)
	assert.Zero(t, got.split)
	s.demandNoViolation()
}
