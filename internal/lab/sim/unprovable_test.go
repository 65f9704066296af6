package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestNoHeaderIsServedWhileNoNodeCouldVouchForItsBlock(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.runUntil(2 * time.Second)
		key, asked, other := s.open(1), s.follower(tokyo), s.voters(usEast)[0]
		s.runFor(time.Second)
		s.save(key, 1, usEast)
		for _, mixed := range []bool{false, true} {
			for _, r := range s.relays {
				r.feed.unvouching = !mixed || r != other
				r.process.observe()
			}
			s.runFor(time.Second)
			refusal := s.headerToSign(asked, key).Refusal
			require.Equal(t, mixed, refusal == nil, refusal)
		}
		require.Len(t, s.violations, 1, "the check of service has no excuse for that refusal")
		s.violations = nil
	})
}

func TestABlockWhosePublisherDiesIsDeliveredThoughNoNodeVouchesForIt(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.unprovable = true
		s.publishAndDie(signed)
		d := s.deliver(signed, s.follower(tokyo), true)
		if s.runFor(deliveryLimit); d.answer == nil || d.answer.Refusal != nil {
			breach = errors.New("the block is public, and the proposer does not get its payload")
		}
	})
	knownbug.Expect(t, "D13", breach)
}

func TestAPayloadArrivesInASecondThoughMostPacketsAreLost(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		signed := s.blockToSend()
		s.storm(weather{loss: 0.9}, time.Hour)
		d := s.deliver(signed, s.follower(tokyo), true)
		if s.runFor(deliveryLimit); d.answer == nil || d.answer.Refusal != nil {
			breach = errors.New("the proposer has no payload after a second")
		}
	})
	knownbug.Expect(t, "D13", breach)
}

func TestAPayloadArrivesInASecondInEveryRegionThoughOnePacketInAHundredIsLost(t *testing.T) {
	for region := range roster.Region(5) {
		tell(t, func(s story) {
			signed := s.blockToSend()
			s.storm(weather{loss: 0.01}, time.Hour)
			d := s.deliver(signed, s.follower(region), true)
			s.runFor(deliveryLimit)
			require.NotNil(t, d.answer)
			require.Nil(t, d.answer.Refusal)
		})
	}
}
