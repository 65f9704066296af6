package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// slowSeconds offers a bid of stake in us-east, and returns how many second opinions it cost. Each takes longer than the first.
func (s story) slowSeconds(key auction.Key, lag time.Duration) (runs int) {
	const counted = "simulated: a second opinion"
	b, before := s.newBid(key, uint64(len(s.ledger.bids))+1, 1), s.counts[counted]
	b.staked = true
	s.offer(b, s.follower(usEast))
	s.runWhile(func() bool { return s.simulators[usEast].running == 0 })
	s.simulation += lag
	s.runWhile(func() bool { return !b.acked() && b.refusal == nil })
	s.runFor(50 * ms)
	s.simulation -= lag
	assert.Nil(s.t, b.refusal)
	return s.counts[counted] - before
}

func TestALateSecondOpinionCostsEachRegionOneRun(t *testing.T) {
	t.Parallel()
	s, key := nearSimulatedSlot(t, storyShape(), func(story) {})
	if runs := s.slowSeconds(key, 250*ms); runs >= len(s.regions) {
		s.violate(NoCollapse, "a late opinion was sought in %d runs", runs)
	}
	s.demandNoViolation()
}

func TestSimulatorsThatLagAreAskedForNoSpareOpinion(t *testing.T) {
	t.Parallel()
	s, key := nearSimulatedSlot(t, storyShape(), func(story) {})
	assert.Equal(t, 2, s.slowSeconds(key, 0))
	for range 4 {
		s.slowSeconds(key, 60*ms)
	}
	if runs := s.slowSeconds(key, 60*ms); runs != 1 {
		s.violate(NoCollapse, "simulators that lag gave %d second opinions", runs)
	}
	s.demandNoViolation()
}

// The blocks come as fast as one simulator can pass them, and the sound bids enter where their second opinions are asked.
func TestBlocksThatOneSimulatorPassesFillNoOther(t *testing.T) {
	sh := storyShape()
	sh.slotDuration, sh.gloasFrom, sh.simulation, sh.evenRuns = 6*time.Second, 1, 80*ms, true
	sh.regions = sh.regions[:3]
	tellOn(t, sh, func(s story) {
		s.playDissent(dissent{builders: 10, beat: 20 * ms, entry: s.follower(usEast), rivalsAt: s.follower(usWest), rivalsBeat: 90 * ms, rivalsStake: true})
	})
}

// Both builders have had a block refused, but only one goes on sending such blocks.
func TestOneBuildersRefusedBlocksDelayNoOthersSoundOne(t *testing.T) {
	t.Parallel()
	s, key := nearSimulatedSlot(t, storyShape(), func(story) {})
	offer := func(wei uint64, builder int, foolsOnly roster.Regions) *bid {
		b := s.newBid(key, wei, builder)
		b.staked, b.foolsOnly = true, foolsOnly
		s.offer(b, s.follower(usEast))
		return b
	}
	lax := roster.Regions(0).With(usEast)
	offer(100, 2, lax)
	for turn := range 60 {
		s.after(time.Duration(1+turn)*40*ms, func() { offer(uint64(200+turn), firstDissenter, lax) })
	}
	s.runFor(1200 * ms)
	sound := offer(50, 2, 0)
	s.runWhile(func() bool { return sound.passedBy == 0 && sound.refusal == nil })
	if s.runFor(100 * ms); !sound.isSeconded() {
		s.violate(BestSold, "a sound block had no second opinion 100 ms after its first")
	}
	s.demandNoViolation()
}
