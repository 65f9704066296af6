package sim

import (
	"testing"
	"time"
)

func (s story) keepsTime(r *relay, span time.Duration) {
	for end := s.now + span; s.now < end; s.runFor(10 * ms) {
		if r.paused.active() {
			continue
		}
		if out := (r.process.node.Status(r.clocks()).ClockAhead - r.skew).Abs(); out > clockError {
			s.violate(RightTime, "the network time of %v is %v out, though only its own clock is wrong", r, out)
		}
	}
}

func oneVoterEach() shape {
	sh := storyShape()
	for i := range sh.regions {
		sh.regions[i].voters = 1
	}
	return sh
}

func TestARelayThatHearsNobodyDoesNotGoBackToItsWrongClock(t *testing.T) {
	tellOn(t, oneVoterEach(), func(s story) {
		for _, r := range []*relay{s.voters(tokyo)[0], s.follower(usEast)} {
			s.stepClock(r, 3*time.Second, time.Hour)
			s.runFor(clockMemory)
			s.pause(r, 2500*ms)
			s.keepsTime(r, 4*time.Second)
			s.cut(only(r).others, only(r), 5*time.Second)
			s.keepsTime(r, 6*time.Second)
		}
	})
}

func TestARelayThatStartsWithOnlyDetoursLearnsThatItsClockIsWrong(t *testing.T) {
	tellOn(t, oneVoterEach(), func(s story) {
		r := s.voters(euWest)[0]
		s.cut(only(r), in(usEast, usWest), time.Hour)
		s.cut(in(euNorth, tokyo), only(r), time.Hour)
		s.stepClock(r, -5*time.Second, time.Hour)
		s.stop(r, crash, ms)
		s.runFor(clockMemory)
		s.keepsTime(r, 3*time.Second)
	})
}

func TestTwoWrongClocksDoNotBearEachOtherOut(t *testing.T) {
	t.Parallel()
	for _, detours := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			tellOn(t, oneVoterEach(), func(s story) {
				r, other := s.voters(euWest)[0], s.voters(euNorth)[0]
				s.stepClock(r, 3*time.Second, time.Hour)
				s.stepClock(other, 3*time.Second, time.Hour)
				s.runFor(clockMemory)
				if detours {
					s.cut(only(r), in(usEast, usWest, tokyo), time.Hour)
					s.stop(r, crash, ms)
					s.runFor(clockMemory)
				} else {
					s.cut(only(r, other).others, only(r, other), time.Hour)
				}
				s.keepsTime(r, 5*time.Second)
			})
		})
	}
}
