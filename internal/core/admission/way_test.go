package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// rivalScheduler is the only voter of the second region.
const rivalScheduler roster.RelayID = 3

// word returns what the relay has last told other regions of the way.
func (r *relay) word() message.Way { return r.scheduler.way.said[r.Self.Region] }

// despite has a neighbour want a bid while a rival keeps saying something, and returns how long it waits, up to a second.
func (r *relay) despite(word message.Way, wei uint64) time.Duration {
	from := r.Now
	for ; r.Now < from+time.Second; r.wait(ms) {
		r.hear(rivalScheduler, &word)
		if r.want(2, wei); r.granted() != nil {
			break
		}
	}
	return r.Now - from
}

func asks(wei uint64) message.Way {
	return message.Way{Heavy: true, Ask: message.Ask{Key: onSale, Rank: rank(wei, byte(wei))}}
}

func TestNoBidIsGrantedWhileAnotherRegionHasTheWay(t *testing.T) {
	r := newRelay()
	require.Equal(t, time.Second, r.despite(message.Way{Holds: true, Heavy: true}, 9))
	assert.InDelta(t, wayLife, r.untilGranted(true), float64(ms), "its scheduler has died")
}

func TestTheRegionWithTheBestAskGetsTheWay(t *testing.T) {
	assert.Equal(t, time.Second, newRelay().despite(asks(10), 9))
	r := newRelay()
	assert.Less(t, r.despite(asks(8), 9), heavyAfter)
	assert.True(t, r.word().Holds)

	urgent := asks(8)
	urgent.Ask.Urgent = true
	assert.Equal(t, time.Second, newRelay().despite(urgent, 9), "the auction has no floor without it")
}

func TestAnAskKeepsItsRankUntilThatIsBeaten(t *testing.T) {
	r := newRelay()
	r.despite(asks(10), 9)
	assert.Equal(t, time.Second, r.despite(asks(10), 11), "the rival has heard only of 9, and is about to go")
	r.bar = rank(10, 10)
	assert.Less(t, r.despite(asks(10), 11), heavyAfter)
}

func TestAHeavyLaunchKeepsTheWayUntilItIsStoredOrOverdue(t *testing.T) {
	r := after(largeBid, 0, 600*ms)
	r.ship(1, 50, largeBid)
	require.True(t, r.word().Holds)
	r.receipt(50, 0)
	r.receipt(50, 1)
	assert.False(t, r.word().Holds)

	r = after(largeBid, 0, 600*ms)
	r.ship(1, 50, largeBid)
	r.wait(longestGap)
	assert.False(t, r.word().Holds, "a holder has died")
}

func TestOneStragglerMakesNoBidHeavy(t *testing.T) {
	r := after(unknownBytes, 0, 20*ms)
	r.carry(30, unknownBytes, 600*ms)
	assert.Greater(t, r.scheduler.light(), largeBid)
	r.carry(32, unknownBytes, 600*ms)
	assert.Less(t, r.scheduler.light(), unknownBytes, "a queue delays every launch")
}

// upload has a listed builder's bid granted and uploaded in two halves, of which none may leave.
func (r *relay) upload(builder byte, bytes int, half time.Duration) host.RequestID {
	r.hear(0, &message.Loan{Open: true, Pace: r.scheduler.pace()})
	request := r.offer(listed(builder), uint64(builder))
	for _, kept := range []int{bytes / 2, bytes} {
		r.wait(half)
		r.step(func() { r.Left(request, 0, kept) })
	}
	r.step(func() { r.Validated(request, r.uploadOf(request, bytes), nil, 0) })
	return request
}

func TestABidThatTurnsOutHeavyLeavesOnlyWithTheWay(t *testing.T) {
	for name, c := range map[string]struct {
		byteTime, half time.Duration
		heavy          bool
	}{"a slow interface": {byteTime: 160, half: ms, heavy: true}, "a slow first upload": {half: 90 * ms, heavy: true}, "neither": {half: 10 * ms}} {
		t.Run(name, func(t *testing.T) {
			r := newRelay()
			r.byteTime = c.byteTime
			r.upload(5, 4_000_000, c.half)
			assert.LessOrEqual(t, r.jobs[0].Unchecked, fixedBytes)
			assert.Equal(t, c.heavy, r.word().Heavy)
			r.wait(time.Second)
			assert.Equal(t, []auction.Rank{rank(5, 5)}, r.started)
			assert.Equal(t, c.heavy, r.scheduler.list[len(r.scheduler.list)-1].hadWay)
		})
	}
}

func TestSlowUploadsHoldTheRegionNoLongerThoughSeveralBuildersHaveThem(t *testing.T) {
	waits := func(builders ...byte) time.Duration {
		r := newRelay()
		for _, bytes := range []int{0, 1_000_000} {
			for n, builder := range builders {
				r.hear(roster.RelayID(n), &message.Sent{Key: onSale, Rank: rank(uint64(1+n), builder), Bytes: bytes})
			}
			r.wait(70 * ms)
		}
		return 140*ms + r.untilGranted(true)
	}
	assert.Equal(t, 140*ms, waits(1), "a lone upload that has stalled is passed over at once")
	assert.Equal(t, uploadHold, waits(1, 1))
	assert.Equal(t, uploadHold, waits(1, 2))
}

func TestARelayTakesNoFourthUploadWhileThreeFlow(t *testing.T) {
	waits := func(at roster.RelayID, builders byte, eachStall int) time.Duration {
		r := newRelay()
		for n := 1; r.Now < start+time.Second; n++ {
			for builder := range builders {
				r.hear(at, &message.Sent{Key: onSale, Rank: rank(uint64(1+builder), builder), Kept: n * eachStall})
			}
			if r.want(2, uint64(100+n)); r.granted() != nil {
				break
			}
			r.wait(stall)
		}
		return r.Now - start
	}
	assert.GreaterOrEqual(t, waits(2, 3, 200_000), time.Second)
	assert.Less(t, waits(2, 2, 200_000), 250*ms, "two builders may be slow by themselves")
	assert.Less(t, waits(1, 3, 200_000), 250*ms, "another relay has an interface of its own")
	assert.Less(t, waits(2, 3, 1_000), 250*ms, "a trickle fills none")
}

func TestGrantsSayThatCopiesAreLateWhileTheyNeedTheWay(t *testing.T) {
	r := newRelay()
	require.False(t, r.scheduler.pace().Late)
	r.hear(rivalScheduler, new(asks(10)))
	assert.True(t, r.scheduler.pace().Late)
}
