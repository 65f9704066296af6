package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
)

// pester asks a group for a header every few milliseconds, and counts the refusals.
func (s story) pester(g group, key auction.Key, span time.Duration) (refusals int) {
	for end := s.now + span; s.now < end; s.runFor(5 * ms) {
		for _, r := range s.list(g) {
			if s.header(r, key).Refusal != nil {
				refusals++
			}
		}
	}
	return refusals
}

func TestARelayThatMissedABanInACutServesNothingWithoutIt(t *testing.T) {
	for _, count := range []int{1, 2000} {
		tell(t, func(s story) {
			b := s.save(s.open(1), 5, usEast)
			s.partition(in(tokyo), 450*ms)
			s.writeNotices(0, count, in(usEast, usWest, euWest))
			s.pester(in(tokyo), b.Key, 1400*ms)
			s.runFor(time.Second)
			s.allServe(b)
		})
	}
}

func TestNoticesThatReachedOnlyAMinorityStopNoSale(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 5, usEast)
		s.killAll(in(usWest, euNorth))
		s.runFor(settleTime)
		living := in(usEast, euWest, tokyo)
		for _, r := range s.list(living) {
			s.writeNotices(0, 1, only(r))
			s.writeNotices(1, 1, only(r))
			require.Zero(t, s.pester(living, b.Key, 100*ms))
		}
	})
}

func TestAVoterThatHasLostItsTableIsNoProofOfTheBans(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 5, usEast)
		s.partition(in(euWest, euNorth), 1200*ms)
		s.writeNotices(0, 1, in(usEast, euWest, euNorth))
		for _, r := range s.list(in(usEast)) {
			s.stop(r, crash, 10*ms)
			r.noticeTable = noticeTable{lost: true, refillTakes: time.Hour}
		}
		s.runFor(600 * ms)
		s.refuses(s.follower(usWest), b.Key, auction.Unavailable)
		s.runFor(time.Second)
		s.allServe(b)

		// The others have since told it all that it had.
		s.runFor(5 * time.Second)
		s.killAll(in(euWest, euNorth))
		s.runFor(settleTime)
		s.serves(s.follower(usWest), b)
	})
}

// askAmidNotices has every relay asked for the winners of many dates, while bids rise and nothing fails. It returns the first refusal.
func (s story) askAmidNotices(count, perSecond int) (refusal error) {
	key := s.open(1)
	s.runFor(settleTime + time.Second)
	for i := uint64(0); i < 30 || count > 0; i++ {
		written := min(count, perSecond/50)
		s.writeNotices(0, written, in(usEast, euNorth, tokyo))
		if count -= written; i >= 30 && i%10 != 0 { // each answer is checked against every notice
			s.runFor(20 * ms)
			continue
		}
		s.offer(s.newBid(key, 1+i, 1), s.follower(usEast))
		s.poll(everyone, key, func(r *relay, a host.Answer) {
			if a.Refusal != nil && refusal == nil {
				refusal = fmt.Errorf("%v: %w", r, a.Refusal)
			}
		})
		s.runFor(20 * ms)
	}
	s.runFor(time.Second)
	return refusal
}

func TestABurstOfNoticesStopsNoSale(t *testing.T) {
	t.Parallel()
	for _, count := range []int{300, 1000, 3000, 8000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			tellInSlotsOf(t, 6*time.Second, func(s story) { require.NoError(t, s.askAmidNotices(count, math.MaxInt)) })
		})
	}
}

func TestNoBurstOfNoticesIsLargeEnoughToStopASale(t *testing.T) {
	sideBySide(t)
	sh := shape{slotDuration: 6 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		sh.regions = append(sh.regions, region{site: site, voters: 1, followers: 1})
	}
	s := story{newWorld(sh, newDice(0), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	breach := s.askAmidNotices(60_000, math.MaxInt)
	for _, v := range s.violations {
		require.Equal(t, Available, v.Property)
	}
	knownbug.Expect(t, "N20", breach)
}

func TestPacedDecisionsStopNoSale(t *testing.T) {
	tellInSlotsOf(t, 24*time.Second, func(s story) { require.NoError(t, s.askAmidNotices(60_000, notices.CommandsPerSecond)) })
}
