package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Only one other region gets the payload. It believes that the rest were sent the pieces, and each has no other voter to ask.
func TestAStrandedBidIsFinishedWithNoRoundTripForItsPieces(t *testing.T) {
	lone := shape{slotDuration: 3 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		lone.regions = append(lone.regions, region{site: site, voters: 1})
	}
	tellOn(t, lone, func(s story) {
		s.runUntil(s.slotStart(1) - 600*ms)
		key, entry := s.open(1), s.voters(euNorth)[0]
		s.runFor(staleLimit)
		b, struck, got := s.newBid(key, 1, 1), only(entry), &tally{}
		s.offer(b, entry)
		s.after(40*ms, func() { s.partition(struck, time.Hour) })
		s.askFor(400*ms, key, &struck, got)
		s.runFor(time.Second)
		require.Greater(t, len(s.list(func(r *relay) bool { return r.disk.has(b) })), 2)
		assert.Zero(t, s.counts["transfer: refetch"])
	})
}
