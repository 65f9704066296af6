package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Bids rise every 25 ms while Tokyo's links or clocks mislead it.
func TestOneWinnerWhereExchangesSayLittleOfTheTime(t *testing.T) {
	t.Parallel()
	far := in(2)
	// Unlike congestion, this excuses nothing. The round trips stay as they were.
	tilt := func(s story, by time.Duration) {
		s.addLag(far, -by, 0)
		s.addLag(far.others, by, 0)
	}
	shift := func(s story, by time.Duration) {
		for _, r := range s.list(far) {
			r.skew += by
		}
	}
	restart := func(s story) {
		s.at(time.Second, func() {
			stopping(crash).strike(s.world, far, 10*ms)
			s.congest(pick(s.dice, far, far.others), 300*ms, 400*ms)
		})
	}
	for name, mislead := range map[string]func(story){
		"slow links in":                 func(s story) { tilt(s, 70*ms) },
		"slow links out":                func(s story) { tilt(s, -70*ms) },
		"a slow clock within the doubt": func(s story) { shift(s, -65*ms) },
		"a fast clock within the doubt": func(s story) { shift(s, 65*ms) },
		"slow links hide a slow clock":  func(s story) { tilt(s, 70*ms); shift(s, -135*ms) },
		"slow links hide a fast clock":  func(s story) { tilt(s, -70*ms); shift(s, 135*ms) },
		"slow links hide a step back":   func(s story) { tilt(s, 70*ms); s.at(time.Second, func() { shift(s, -135*ms) }) },
		"slow first exchanges":          restart,
		"those, and a slow clock":       func(s story) { shift(s, -250*ms); restart(s) },
	} {
		for seed, ahead := range []time.Duration{-280 * ms, -150 * ms, 0, 50 * ms, 150 * ms} {
			t.Run(fmt.Sprint(name, ", dates ", ahead, " ahead"), func(t *testing.T) {
				t.Parallel()
				s := story{newWorld(farApart(), newDice(uint64(seed)), Trace{}), t}
				mislead(s)
				s.startAll()
				s.runUntil(0)
				const span = 2 * time.Second
				key := s.open(1)
				s.runFor(staleLimit)
				for at := time.Duration(0); at < span; at += 25 * ms {
					s.after(at, func() { s.offer(s.newBid(key, uint64(s.now/ms), 1), pick(s.dice, s.relays...)) })
				}
				splits := s.countSplits(key, span, ahead)
				s.runFor(span + time.Second)
				assert.Zero(t, *splits, "dates with two winners")
				// P2 may forbid an old date's winner. A relay whose questions travel slowly must assume so sooner, and so must one whose own dates are 135 ms late.
				if ahead < -150*ms || ahead < 0 && (name == "slow links out" || name == "slow links hide a fast clock") {
					s.violations = slices.DeleteFunc(s.violations, func(v Violation) bool {
						near := slices.ContainsFunc(s.list(far.others), func(r *relay) bool { return strings.HasPrefix(v.Detail, r.String()+" ") })
						if near && ahead == -150*ms {
							return false
						}
						return v.Property == Available && (strings.Contains(v.Detail, "no longer knows the winner") || strings.Contains(v.Detail, "has fallen due since"))
					})
				}
				s.demandNoViolation()
			})
		}
	}
}

func TestAFastClockThatTheLinksHideReleasesNothingEarly(t *testing.T) {
	tellOn(t, farApart(), func(s story) {
		fast := s.voters(2)[0]
		fast.skew = 65 * ms
		signed := s.sign(s.save(s.open(1), 1, usEast))
		s.runUntil(s.slotStart(1) - 600*ms)
		for _, r := range s.list(in(2)) {
			s.deliver(signed, r, false)
		}
		s.runUntil(s.slotStart(1) - 5*ms)
		assert.Zero(t, signed.publications)
		s.runFor(time.Second)
		assert.True(t, signed.broadcast)
	})
}

// farApart has no voter near enough to another to expose a clock that is 65 ms out.
func farApart() shape {
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for _, site := range []roster.Region{usEast, euWest, tokyo} {
		sh.regions = append(sh.regions, region{site: int(site), voters: 1, followers: 1})
	}
	return sh
}

func TestAFollowerThatSharesItsVotersFastClockReleasesNothingEarly(t *testing.T) {
	sh := farApart()
	sh.regions[2].followers = 9 // the last follows a follower
	tellOn(t, sh, func(s story) {
		for _, r := range s.list(in(2)) {
			r.skew = 65 * ms
		}
		signed := s.sign(s.save(s.open(1), 1, usEast))
		s.runUntil(s.slotStart(1) - 600*ms)
		for _, r := range s.list(in(2)) {
			s.deliver(signed, r, false)
		}
		s.runUntil(s.slotStart(1) - 5*ms)
		assert.Zero(t, signed.publications)
		s.runFor(time.Second)
		assert.True(t, signed.broadcast)
	})
}
