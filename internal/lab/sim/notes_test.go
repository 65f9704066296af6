package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// outbidWithMarks offers a run of rising bids that each need a note, and asks after each.
func (s story) outbidWithMarks(key auction.Key, entries group, ask func(headers.Query)) {
	for i := range uint64(40) {
		b := s.newBid(key, 1000+i, 1)
		b.overpays = true
		s.offer(b, pick(s.dice, s.list(entries)...))
		s.runFor(s.upTo(130 * ms))
		ask(headers.Query{Key: key, ToSign: true})
	}
	s.runFor(time.Second)
}

// Two regions of three are left, so each note and all freshness must cross the longest link.
func TestAWinnerIsServedThoughABetterBidLandsDuringItsNote(t *testing.T) {
	shape := storyShape()
	shape.slotDuration, shape.regions = 12*time.Second, []region{shape.regions[euNorth], shape.regions[tokyo], shape.regions[usEast]}
	tellOn(t, shape, func(s story) {
		key, living, unserved := s.open(1), in(0, 1), 0
		s.save(key, 1, 0)
		s.killAll(living.others)
		s.runFor(2 * time.Second)
		count := func(a host.Answer) {
			if a.Bid != nil {
				unserved--
			}
		}
		s.outbidWithMarks(key, living, func(q headers.Query) {
			unserved += 1 + len(s.list(living))
			s.query(s.follower(0), q, count)
			s.pollWith(living, q, func(_ *relay, a host.Answer) { count(a) })
		})
		require.Zero(t, unserved)
	})
}

// Tokyo hears of each bid so late that P2 has run out when the note of the one before comes back.
func TestALateNoteLetsNoBeatenBidBeServed(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key := s.open(1)
		s.save(key, 1, usEast)
		s.congest(in(tokyo).others, 150*ms, time.Minute)
		var last host.Answer
		s.outbidWithMarks(key, in(usEast), func(q headers.Query) {
			s.query(s.voters(tokyo)[0], q, func(a host.Answer) { last = a })
		})
		require.NotZero(t, last)
		require.Empty(t, s.violations)
	})
}
