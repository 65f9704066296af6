package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const largeBid, longestFlight = 3_000_000, 6 * time.Second

// lose has large bids go on being lost.
func (r *relay) lose(late time.Duration, whole bool) {
	r.loseOnce(late, whole)
	r.loseOnce(late, whole)
}

// loseOnce has five large bids leave and never be stored, while timers are so late.
func (r *relay) loseOnce(late time.Duration, whole bool) {
	for wei := range uint64(5) {
		r.hear(1, &message.Sent{Key: onSale, Rank: rank(1+wei, 1), Bytes: largeBid, Done: whole})
	}
	r.lateBy(late)
	r.lateBy(0) // so that only the losses count
	r.wait(r.scheduler.flightLimit() + ms)
	r.load()
}

func (r *relay) lateBy(late time.Duration) {
	for range 1000 {
		r.Peers.Woke(r.Now, r.Now-late)
	}
}

func (r *relay) waitAfterALargeBid() time.Duration {
	r.ship(1, 10, largeBid)
	return r.untilGranted(false)
}

func TestARegionWhoseLargeBidsAreLostToFullCoresSendsFewer(t *testing.T) {
	waits := func(late time.Duration, whole bool, since time.Duration) time.Duration {
		r := newRelay()
		r.lose(late, whole)
		r.wait(since)
		return r.waitAfterALargeBid()
	}
	assert.InDelta(t, longestFlight, waits(5*ms, true, 0), float64(ms))
	assert.Less(t, waits(0, true, 0), lostAfter, "the cores were not the cause")
	assert.Less(t, waits(5*ms, false, 0), lostAfter, "only a builder says when its upload ends")
	assert.Less(t, waits(5*ms, true, delayMemory), lostAfter)
}

func TestAShutWindowLetsNoBidSlipPastAnUploadWhoseBytesAreLate(t *testing.T) {
	r := newRelay()
	r.lose(5*ms, true)
	assert.False(t, r.scheduler.lent)
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(10, 10)})
	assert.InDelta(t, mostDelayWhenFull, r.untilGranted(false), float64(ms))
}

func TestAShutWindowOpensOnceLargeBidsAreStoredQuickly(t *testing.T) {
	r := newRelay()
	r.lose(5*ms, true)
	assert.Equal(t, longestFlight, r.scheduler.flightLimit())
	for wei := range uint64(5) {
		r.carry(6+wei, largeBid, 10*ms)
	}
	r.ship(1, 20, largeBid)
	assert.Less(t, r.untilGranted(false), 375*ms)
}

func TestOneRoundOfLossesShutsAWindowThatIsAlreadyNarrow(t *testing.T) {
	r := newRelay()
	r.scheduler.delay, r.scheduler.measuredAt = 400*ms, r.Now
	r.loseOnce(5*ms, true)
	assert.Equal(t, longestFlight, r.scheduler.flightLimit())
}

// A pause loses every bid in flight, and makes timers late.
func TestOneStallDoesNotShutTheWindow(t *testing.T) {
	r := newRelay()
	r.loseOnce(5*ms, true)
	r.wait(2 * lostAfter)
	r.loseOnce(5*ms, true)
	assert.Less(t, r.waitAfterALargeBid(), lostAfter)
}

func TestBidsThatWaitOnlyForTheirSimulatorDoNotShutTheWindow(t *testing.T) {
	r := newRelay()
	r.loseOnce(5*ms, true)
	id := auction.Hash{1}
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(9, 1), ID: id, Bytes: largeBid, Done: true})
	for region := range r.Roster.Regions() {
		r.scheduler.held(message.Write{ID: id, Entry: 1}, region)
	}
	r.lateBy(5 * ms)
	r.lateBy(0)
	r.wait(r.scheduler.flightLimit() + ms)
	r.load()
	assert.Equal(t, lostAfter, r.scheduler.flightLimit())
}

// carry has a bid leave, and be stored so much later than the links explain.
func (r *relay) carry(wei uint64, bytes int, delay time.Duration) {
	r.ship(1, wei, bytes)
	r.receipt(wei, 0)
	r.wait(r.Peers.RoundTrip(1) + delay)
	r.receipt(wei, 1)
}

func TestTheWindowFollowsTheDelay(t *testing.T) {
	bytes := largeBid
	windows := func(upload, delay, late time.Duration) float64 {
		r := newRelay()
		for wei := range uint64(12) {
			r.hear(1, &message.Sent{Key: onSale, Rank: rank(1+wei, byte(1+wei))})
			r.wait(upload)
			r.lateBy(late)
			r.lateBy(0)
			r.carry(1+wei, bytes, delay)
		}
		return float64(windowAt(r.scheduler.foreseen())) / windowBytes
	}
	assert.InEpsilon(t, 2, windows(0, usualDelay/2, 0), 0.01)
	assert.InEpsilon(t, 2, windows(time.Second, usualDelay/2, 0), 0.01, "a builder's slow upload narrows nothing")
	assert.InEpsilon(t, 4, windows(0, 0, 0), 0.01)
	assert.InEpsilon(t, 0.5, windows(0, 10*usualDelay, 0), 0.01, "slow syncs alone")
	assert.InEpsilon(t, 0.1, windows(0, 10*usualDelay, 5*ms), 0.01)
	bytes = 1000
	assert.InEpsilon(t, 1, windows(0, 0, 0), 0.01, "small bids show no room for large ones")
}

func TestLateTimersHoldBidsBackOnlyIfManyVotersHaveFullCores(t *testing.T) {
	waits := func(late time.Duration, others message.Abilities, rising bool) time.Duration {
		r := newRelay()
		for wei := range uint64(8) {
			r.carry(1+wei, 20_000, 30*ms)
		}
		r.wait(lostAfter)
		r.lateBy(late)
		r.Peers.Heard(3, &message.State{Asked: r.Stamp(), Presence: slices.Repeat([]message.Presence{{Voters: [7]message.Abilities{others}}}, 3)}, r.Now)
		r.ship(1, 9, 20_000)
		return r.untilGranted(rising)
	}
	assert.Less(t, waits(usualLateness, message.Full, true), 10*ms)
	assert.Less(t, waits(8*ms, message.Answers, true), 10*ms, "a noisy host")
	assert.Greater(t, waits(3*ms, message.Full, true), 400*ms, "full cores")
	assert.Equal(t, mostStretch/haste, waits(8*ms, message.Full, false), "the last bid of a burst")
}

func TestGrantsTellOfLargeBidsAndOfQueuesForAMinute(t *testing.T) {
	told := func(bytes int, delay, since time.Duration) message.Room {
		r := newRelay()
		for wei := range uint64(20) {
			r.carry(1+wei, bytes, delay)
		}
		r.wait(since)
		r.want(2, 50)
		return r.sent[len(r.sent)-1].Message.(*message.Grant).Room
	}
	assert.Equal(t, message.Ample, told(100_000, 10*ms, lostAfter))
	assert.Equal(t, message.Scarce, told(largeBid, 10*ms, lostAfter))
	assert.Equal(t, message.NoRoom, told(100_000, 50*ms, lostAfter))
	assert.Equal(t, message.Ample, told(10_000, 200*ms, lostAfter), "only a fault delays such small bids")
	assert.Equal(t, message.Ample, told(largeBid, 50*ms, delayMemory))
}
