package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// Clocks that are put back keep a saved bid from becoming visible, so only its deadline keeps P2.

func (s story) putClocksBack(by time.Duration) {
	for _, r := range s.relays {
		s.stepClock(r, -by, never)
	}
}

// keepPuttingClocksBack also hides a step that is stamped again.
func (s story) keepPuttingClocksBack() {
	for at := time.Duration(0); at < staleLimit; at += 50 * ms {
		s.after(at, func() { s.putClocksBack(time.Second) })
	}
}

// The voters' words prove that the lower bid wins a date, which is still recent when the higher one falls due.
func TestADatesWinnerIsNotServedOnceABetterBidIsDue(t *testing.T) {
	t.Parallel()
	const back = 300 * ms
	s, key := nearSlot(t, 0, 100)
	date := s.now + 50*ms
	s.save(key, 2, usEast)
	s.putClocksBack(back)
	s.runFor(staleLimit)
	answers := 0
	for _, r := range s.relays {
		s.askHeader(r, key, &date, func(host.Answer) { answers++ })
	}
	s.runWhile(func() bool { return answers < len(s.relays) })
	s.demandNoViolation()
}

// The higher bid has the earlier date, so it takes the lower one's step. Neither is visible when the lower one falls due.
func TestABidThatTakesAnothersStepIsDueWhenThatWas(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.runFor(staleLimit)
		s.save(key, 1, usEast)
		s.keepPuttingClocksBack()
		s.runFor(280 * ms)
		s.offer(s.newBid(key, 2, 1), s.voters(usEast)[0])
		s.runFor(staleLimit - 280*ms)
		for _, r := range s.voters(usEast) {
			require.NotNil(t, s.header(r, key).Bid)
		}
	})
}

// The relay has missed a step of the clocks, so the bid's date seems far off. The reply that brings the bid also makes it fresh.
func TestABidThatComesLateIsDueByTheFreshnessBeforeIt(t *testing.T) {
	for away := 1400 * ms; away <= 1520*ms; away += 40 * ms {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			key, late := s.open(1), s.follower(usEast)
			s.runFor(staleLimit)
			s.partition(only(late), away)
			for _, r := range s.list(only(late).others) {
				s.stepClock(r, time.Second, never)
			}
			s.runFor(time.Second)
			b := s.save(key, 1, usWest)
			s.runFor(time.Second)
			s.serves(late, b)
		})
	}
}
