package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestNoHeaderIsServedWhileAQuorumHasNoNodeToVouch(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.runUntil(2 * time.Second)
		key, asked := s.open(1), s.follower(tokyo)
		s.runFor(time.Second)
		s.save(key, 1, usEast)
		for others := range roster.Region(4) {
			for _, r := range s.relays {
				r.feed.unvouching = r.Region >= others
				r.process.observe()
			}
			s.runFor(750 * ms)
			refusal := s.headerToSign(asked, key).Refusal
			require.Equal(t, others == 3, refusal == nil, refusal)
		}
		require.Len(t, s.violations, 1, "the check of service has no excuse for those refusals")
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

// Each message is lost whole, as if it had no parity.
func TestAPayloadArrivesInASecondWithThreePercentLossAndTwoRegionsDead(t *testing.T) {
	for region := range roster.Region(5) {
		tell(t, func(s story) {
			signed := s.blockToSend()
			s.storm(weather{loss: 0.03}, time.Hour)
			for _, r := range s.list(in((region+1)%5, (region+2)%5)) {
				s.stop(r, crash, time.Hour)
			}
			s.awaitDelivery(s.deliver(signed, s.follower(region), true))
		})
	}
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
