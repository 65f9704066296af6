package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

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
