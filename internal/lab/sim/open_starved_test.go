package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

// Each step of a delivery waits for a core, about as long as it did in the late deliveries that were traced.
func TestAPayloadArrivesInASecondThoughEveryRelayWaitsForItsCores(t *testing.T) {
	const stall, run = 300 * ms, 10 * ms
	var breach error
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		signed := s.blockToSend()
		for _, r := range s.relays {
			for at := s.upTo(stall); at < 3*deliveryLimit; at += stall + run {
				s.after(at, func() { s.pause(r, stall) })
			}
		}
		s.runFor(stall)
		d := s.deliver(signed, s.follower(tokyo), true)
		if s.runFor(deliveryLimit); d.answer == nil {
			breach = errors.New("the proposer has no payload after a second")
		}
		s.runFor(2 * deliveryLimit)
		require.NotNil(t, d.answer)
		require.Nil(t, d.answer.Refusal)
	})
	knownbug.Expect(t, "Y5", breach)
}
