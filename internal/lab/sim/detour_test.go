package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (s story) cutBothWays(a, b group) {
	s.cut(a, b, time.Hour)
	s.cut(b, a, time.Hour)
}

// bidAndAgree requires a burst's best bid to be saved in time, and every relay to name one winner throughout.
func (s story) bidAndAgree(entries ...*relay) {
	s.runUntil(s.slotStart(s.slotOnSale(s.now)))
	key := s.open(s.slotOnSale(s.now))
	s.runFor(settleTime)
	var best *bid
	var rounds [30][]*bid
	for i := range rounds {
		best = s.newBid(key, uint64(1+i), 1)
		s.offer(best, entries[i%len(entries)])
		s.poll(everyone, key, func(r *relay, a host.Answer) {
			require.Nil(s.t, a.Refusal, "%v in round %d", r, i)
			rounds[i] = append(rounds[i], s.ledger.find(a.Bid))
		})
		s.runFor(20 * ms)
	}
	s.runFor(400 * ms)
	for i, winners := range rounds {
		require.Len(s.t, winners, len(s.list((*relay).up)), "in round %d", i)
		require.Len(s.t, slices.Compact(winners), 1, "in round %d", i)
	}
	require.True(s.t, best.acked())
}

func TestRelaysAgreeThoughARegionHasLostTwoLinks(t *testing.T) {
	tell(t, func(s story) {
		s.cutBothWays(in(tokyo), in(usEast, euWest))
		s.runFor(settleTime)
		s.bidAndAgree(s.follower(usEast), s.follower(tokyo), s.follower(euWest), s.follower(euNorth))
	})
}

func TestARegionSavesBidsThroughItsOnlyLink(t *testing.T) {
	tell(t, func(s story) {
		s.cutBothWays(in(tokyo), in(usEast, euWest, euNorth))
		s.runFor(settleTime)
		s.bidAndAgree(s.follower(tokyo))
	})
}

func TestABareQuorumOutlivesACutInsideARegion(t *testing.T) {
	tell(t, func(s story) {
		voters := s.voters(usEast)
		s.killAll(in(tokyo, euNorth))
		s.killAll(only(voters[2]))
		s.cutBothWays(only(voters[0]), only(voters[1]))
		s.runUntil(s.slotStart(1))
		key := s.open(2)
		b := s.save(key, 1, euWest)
		s.runFor(staleLimit)
		for range 50 {
			for _, r := range s.list((*relay).up) {
				s.serves(r, b)
			}
			s.runFor(20 * ms)
		}
	})
}

// Each end once sent its replies round the cut, so neither learned that it had healed.
func TestAHealedLinkIsUsedAgain(t *testing.T) {
	tell(t, func(s story) {
		voter := s.voters(tokyo)[0]
		roundTrip := func() time.Duration { return voter.process.node.Status(voter.clocks()).Regions[usEast].RoundTrip }
		s.cut(in(tokyo), in(usEast), 2*time.Second)
		s.cut(in(usEast), in(tokyo), 2*time.Second)
		s.runFor(2 * time.Second)
		require.Greater(t, roundTrip(), 165*ms)
		s.runFor(500 * ms)
		require.Less(t, roundTrip(), 155*ms)
	})
}

func TestAVoterWithNoLinkOutOfItsRegionUsesItsFollowers(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string]group{"with a quorum elsewhere": in(), "and is needed for a quorum": in(euWest, euNorth)} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				voters := s.voters(usEast)
				s.killAll(dead)
				s.cutBothWays(only(voters...), in(usWest, euWest, euNorth, tokyo))
				s.runUntil(s.slotStart(1))
				key := s.open(2)
				s.runFor(staleLimit)
				for i, entry := range []*relay{voters[0], s.follower(usEast), s.voters(tokyo)[0]} {
					b := s.newBid(key, uint64(1+i), 1)
					s.offer(b, entry)
					s.runFor(staleLimit)
					require.True(t, b.acked(), "%v refused: %v", entry, b.refusal)
					s.runFor(staleLimit)
					for _, r := range s.list((*relay).up) {
						s.serves(r, b)
					}
				}
			})
		})
	}
}

func TestThreeRegionsInAOneWayRingCarryOn(t *testing.T) {
	ring := shape{slotDuration: 2 * time.Second, linkPercent: 100}
	for _, site := range []roster.Region{usEast, euWest, tokyo} {
		ring.regions = append(ring.regions, region{site: int(site), voters: 3, followers: 1})
	}
	s := story{newWorld(ring, newDice(1), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	for from := range roster.Region(3) {
		s.cut(in(from), in((from+1)%3), time.Hour)
	}
	s.runFor(settleTime)
	s.bidAndAgree(s.follower(0), s.follower(1), s.voters(2)[0])
	require.Empty(t, s.violations)
}

func TestARegionDeliversInASecondThroughItsOnlyLink(t *testing.T) {
	for _, cutAt := range []time.Duration{0, 50 * ms, 100 * ms} {
		tell(t, func(s story) {
			signed := s.blockToSend()
			s.after(cutAt, func() { s.cutBothWays(in(tokyo), in(usEast, euWest, euNorth)) })
			s.awaitDelivery(s.deliver(signed, s.follower(tokyo), true))
		})
	}
}

// A detour through any voter finds the only link one time in five, which is too seldom on some seeds.
func TestARetryGoesRoundByAVoterThatHasAnswered(t *testing.T) {
	sideBySide(t)
	for seed := range uint64(30) {
		w := newWorld(storyShape(), newDice(seed), Trace{})
		w.startAll()
		w.runUntil(0)
		s := story{w, t}
		signed := s.blockToSend()
		s.cutBothWays(in(tokyo), in(usEast, euWest, euNorth))
		s.awaitDelivery(s.deliver(signed, s.follower(tokyo), true))
		require.Empty(t, w.violations)
	}
}
