package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// Quiet is broken by words that are pushed when no proposer can want them.
const Quiet Property = "quiet-once-sold"

func (s story) sentIn(span time.Duration) (messages int) {
	for _, r := range s.relays {
		messages -= r.process.sent
	}
	s.runFor(span)
	for _, r := range s.relays {
		messages += r.process.sent
	}
	return messages
}

func TestWordsAreNoLongerPushedOnceASlotIsSold(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key := s.open(1)
		s.runFor(5 * time.Second)
		b := s.save(key, 5, usWest)
		s.runFor(time.Second)
		calm := s.sentIn(time.Second)
		s.runUntil(s.slotStart(1) - time.Second)
		require.Greater(t, s.sentIn(time.Second), 2*calm)
		s.askHeader(s.voters(tokyo)[0], key, new(s.now+80*ms), func(host.Answer) {}) // it has to wait
		s.runFor(100 * ms)
		s.delivers(s.follower(usEast), b, time.Second)
		if sent := s.sentIn(time.Second); sent >= calm*3/2 {
			s.violate(Quiet, "%d messages in a second after the sale, and %d in a calm one", sent, calm)
		}
	})
}
