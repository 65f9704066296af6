package sim

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func stakeShape() shape {
	shape := storyShape()
	shape.slotDuration, shape.gloasFrom, shape.simulation = 6*time.Second, 1, 40*ms
	return shape
}

func TestStakeThatGetsNoSecondOpinionKeepsNoBidOut(t *testing.T) {
	t.Parallel()
	for name, d := range map[string]dissent{
		"one builder":                     {builders: 1, beat: 120 * ms},
		"more bids than there are grants": {builders: 3, beat: 4 * ms},
		"a new builder for each":          {builders: 1000, beat: 60 * ms},
		"falling values":                  {builders: 1, beat: 120 * ms, descending: true},
		"replaceable bids":                {builders: 2, beat: 60 * ms, replaces: true, rivalsReplace: true},
	} {
		for where, rivalsAt := range map[string]func(story) *relay{
			"at its relay":  func(s story) *relay { return s.follower(usEast) },
			"in its region": func(s story) *relay { return s.voters(usEast)[1] },
			"far away":      func(s story) *relay { return s.voters(tokyo)[0] },
		} {
			t.Run(name+", with rivals "+where, func(t *testing.T) {
				tellOn(t, stakeShape(), func(s story) {
					d := d
					d.entry, d.rivalsAt, d.rivalsBeat, d.rivalsStake = s.follower(usEast), rivalsAt(s), 90*ms, true
					s.playDissent(d)
				})
			})
		}
	}
}

// Slow disks leave fewer grants than there are such bids, so a rival gets one only in its turn.
func TestStakeThatGetsNoSecondOpinionLeavesRivalsTheirTurns(t *testing.T) {
	tellOn(t, stakeShape(), func(s story) {
		for _, r := range s.relays {
			r.disk.syncTime = 80 * ms
		}
		entry := s.follower(usEast)
		s.playDissent(dissent{builders: 2, beat: 30 * ms, entry: entry, rivalsAt: entry, rivalsBeat: 90 * ms, rivalsStake: true})
	})
}

func TestManyBuildersUnsellableStakeLeavesRoomAtItsOwnSimulator(t *testing.T) {
	shape := stakeShape()
	shape.simulation = 100 * ms
	tellOn(t, shape, func(s story) {
		entry := s.follower(usEast)
		s.playDissent(dissent{builders: 40, beat: 20 * ms, descending: true, replaces: true, entry: entry, rivalsAt: entry, rivalsBeat: 90 * ms, rivalsStake: true})
		var breach error
		for _, v := range s.violations {
			require.Equal(t, BestSold, v.Property)
			breach = errors.New(v.Detail)
		}
		knownbug.Expect(t, "Y20", breach)
	})
}

func TestSeedsWithSimulatorsThatDisagree(t *testing.T) {
	t.Parallel()
	checked := 0
	Sweep(t.Context(), dissentFrom, dissentFrom+20, 1, runtime.GOMAXPROCS(0), func(result Result) {
		assert.Empty(t, result.Violations, "go run ./internal/lab/sim/cmd/simulate replay %d", result.Seed)
		checked += result.Counts["checked: the best bid that can be sold"]
	})
	assert.Positive(t, checked)
}

func TestABeatenBlockIsNotAcknowledgedOnOneSimulatorsWord(t *testing.T) {
	tellOfStake(t, func(s story, key auction.Key) {
		flawed := s.newBid(key, 1, 2)
		flawed.staked, flawed.foolsOnly = true, roster.Regions(0).With(usEast)
		s.offer(flawed, s.follower(usEast))
		s.runFor(600 * ms)
		s.stake(key, 2, 0, s.follower(euWest))
		s.runFor(time.Second)
		require.False(t, flawed.acked())
		require.Equal(t, auction.Outbid, flawed.refusal.Code)
	})
}

// Its staged copies have their receipts, so the better bid enters the register of each relay that hears it pass.
func TestNoBidIsOutbidByOneThatOnlyACutOffRelayKnows(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(story){
		"one relay":                 func(s story) { s.partition(only(s.voters(usEast)[0]), 4*time.Second) },
		"a region":                  func(s story) { s.partition(in(usEast), 4*time.Second) },
		"a region that still hears": func(s story) { s.cut(in(usEast), in(usEast).others, 4*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfStake(t, func(s story, key auction.Key) {
				s.evenRuns, s.simulation = true, 400*ms
				entry, high, rival := s.voters(usEast)[0], s.newBid(key, 100, 1), s.newBid(key, 90, 2)
				high.namesRoot, rival.namesRoot = true, true
				s.offer(high, entry)
				s.runFor(390 * ms)
				cut(s)
				s.runWhile(func() bool { return !s.knowing(high)(entry) })
				s.offer(rival, entry)
				s.runWhile(func() bool { return rival.refusal == nil })
				if rival.refusal.Code != auction.Unavailable {
					s.violate(Truthful, "a relay that is cut off said %v", rival.refusal)
				}
				require.False(t, s.knowing(high)(s.voters(tokyo)[0]))
			})
		})
	}
}

func TestABidThatWaitsForItsSimulatorIsOutbidBeneathAReplaceableLeader(t *testing.T) {
	tellOfStake(t, func(s story, key auction.Key) {
		s.offer(s.sequence(s.newBid(key, 900, 3)), s.follower(euWest))
		s.runFor(time.Second)
		slow := s.newBid(key, 50, 1)
		slow.chunkEvery = 250 * ms
		s.offer(slow, s.voters(usEast)[0])
		for wei := uint64(60); wei < 75; wei++ {
			s.offer(s.newBid(key, wei, 2), s.follower(usWest))
			s.runFor(200 * ms)
		}
		if slow.refusal == nil || slow.refusal.Code != auction.Outbid {
			s.violate(Truthful, "a beaten bid was answered with %v", slow.refusal)
		}
	})
}

// They come faster than one block can be simulated, and no builder is in doubt until it has had a grant.
func TestFallingStakeOfManyBuildersThatGetsNoSecondOpinionKeepsNoBidOut(t *testing.T) {
	shape := storyShape()
	shape.slotDuration, shape.gloasFrom, shape.simulation = 6*time.Second, 1, 100*ms
	tellOn(t, shape, func(s story) {
		entry := s.follower(usEast)
		s.evenRuns = true
		s.playDissent(dissent{builders: 1000, beat: 60 * ms, descending: true, entry: entry, rivalsAt: entry, rivalsBeat: 500 * ms, rivalsStake: true})
	})
}
