package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The claim asks what was pledged, and then waits for each lien to reach a quorum.
func TestAPledgedBlockIsDeliveredInASecondThoughEveryRelayHasJustRestarted(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		s.lodge(secured, 100)
		s.runUntil(3 * time.Second)
		key := s.open(1)
		s.runUntil(s.slotStart(1))
		b := s.pledge(key, 100, nil, s.follower(usEast))
		s.runFor(staleLimit)
		signed := s.signServed(b, s.follower(usEast))
		for _, r := range s.relays {
			s.stop(r, crash, 10*ms)
		}
		s.runFor(50 * ms)
		d := s.deliver(signed, s.follower(tokyo), true)
		s.runFor(deliveryLimit)
		require.NotZero(t, s.counts["collateral: lien taken to a quorum"])
		require.NotNil(t, d.answer)
		require.Nil(t, d.answer.Refusal)
	})
}

func TestAShortSlotMakesRoomOnlyForATimelyBlock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		beforeLate time.Duration
		delivered  bool
	}{"timely": {clockError + 5*ms, true}, "late": {-40 * ms, false}} {
		t.Run(name, func(t *testing.T) {
			tellInSlotsOf(t, 1200*ms, func(s story) {
				key, at := s.open(1), s.follower(tokyo)
				b := s.save(key, 1, usEast)
				s.runFor(staleLimit)
				s.serves(at, b)
				signed := s.sign(b)
				s.runUntil(s.lateAt(1) - c.beforeLate)
				s.partition(in(usWest), time.Minute) // the quorum now needs Europe
				s.leaveTimeToClaim(signed, at)
				d := s.deliver(signed, at, true)
				s.runFor(deliveryLimit)
				require.Equal(t, c.delivered, d.answer != nil && d.answer.Refusal == nil)
			})
		})
	}
}
