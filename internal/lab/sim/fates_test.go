package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelaysSayWhenEachBidWasReplacedThoughItsEntryRelayHasDied(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		ends := map[*bid]time.Duration{}
		replaced := func(b *bid, how func()) {
			s.settleOn(key, b)
			ends[b] = s.now
			how()
		}
		floor := s.save(key, 50, euWest)
		var higher *bid
		replaced(s.store(key, 100, 2, entry), func() { higher = s.store(key, 200, 2, entry) })
		replaced(higher, func() { s.replace(key, 1, 2, entry) })
		replaced(s.store(key, 300, 2, entry), func() { s.answerTo(s.unfitBid(key, 299, 2), entry) })
		resent := s.store(key, 400, 2, entry)
		s.store(key, 500, 2, entry)
		s.answerTo(s.sequence(resent), entry)
		s.stop(entry, crash, time.Minute)
		s.runUntil(s.slotStart(2))

		for b, at := range ends {
			require.NotNil(t, b.fate, "%v", b)
			require.InDelta(t, at+200*ms, b.fate.ReplacedAt, float64(200*ms), "%v", b)
		}
		require.Zero(t, resent.fate.ReplacedAt)
		require.True(t, floor.fate == nil || floor.fate.ReplacedAt == 0)
	})
}
