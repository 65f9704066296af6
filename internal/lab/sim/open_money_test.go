package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

// To the protocol a change-over is a restart, and a cut between the relays of the two releases.
func TestAnEarlyHeaderIsDeliveredAcrossAChangeOver(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(s story, at *relay){
		"the restart is slow": func(s story, _ *relay) {
			for _, r := range s.relays {
				s.stop(r, crash, 2*s.slotDuration)
			}
		},
		"its relay is on the smaller side": func(s story, at *relay) {
			s.cutBothWays(only(at), func(r *relay) bool { return r != at })
		},
	} {
		t.Run(name, func(t *testing.T) {
			var breach error
			tell(t, func(s story) {
				key, at := s.open(1), s.follower(tokyo)
				s.runFor(time.Second)
				b := s.save(key, 1, usEast)
				s.runFor(300 * ms)
				s.serves(at, b)
				strike(s, at)
				s.runUntil(s.slotStart(1))
				d := s.deliver(s.sign(b), at, true)
				if s.runFor(deliveryLimit); d.answer == nil || d.answer.Refusal != nil {
					breach = errors.New("the proposer has signed a header, and gets no payload")
				}
			})
			knownbug.Expect(t, "J3", breach)
		})
	}
}
