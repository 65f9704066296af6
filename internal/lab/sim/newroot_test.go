package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReplacementIsStoredIfANewRootIsAnnouncedWhileItsAnswerWaits(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		first := s.open(1)
		s.settleOn(first, s.save(first, 50, euWest))
		second := s.rivalOf(first)
		low := s.sequence(s.newBid(second, 1, 2))
		s.after(500*ms, func() { s.reorg(second) })
		require.Empty(t, s.answerTo(low, s.follower(tokyo)))
		s.settleOn(second, low)
	})
}
