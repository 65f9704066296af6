package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A fifth of its time is too little for a voter to count as strained.
func TestAVoterThatOftenStallsHoldsNoBid(t *testing.T) {
	tell(t, func(s story) {
		slow := s.voters(usWest)[0]
		s.steal(slow, 0.2, newDice(1))
		for slot := auction.Slot(7); slot <= 9; slot++ { // grades have had their 12 s, and each voter has its turn
			s.runUntil(s.slotStart(slot) - time.Second)
			key := s.open(slot)
			s.runFor(settleTime)
			if b := s.save(key, 1_000_000, usEast); slow.disk.has(b) {
				s.violate(Progress, "%v waited for %v", b, slow)
			}
		}
	})
}
