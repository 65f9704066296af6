package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const largeBid = 3_000_000

// carry has a bid leave, and be stored so much later than the links explain.
func (r *relay) carry(wei uint64, bytes int, delay time.Duration) {
	r.ship(1, wei, bytes)
	r.receipt(wei, 0)
	r.wait(r.Peers.RoundTrip(1) + delay)
	r.receipt(wei, 1)
}

// after returns a relay that has carried some bids alike.
func after(bytes int, upload, delay time.Duration) *relay {
	r := newRelay()
	for wei := range uint64(24) {
		r.hear(1, &message.Sent{Key: onSale, Rank: rank(1+wei, byte(1+wei))})
		r.wait(upload)
		r.carry(1+wei, bytes, delay)
	}
	return r
}

func (r *relay) waitAfter(bytes int) time.Duration {
	r.ship(1, 50, bytes)
	return r.untilGranted(true)
}

func TestTheGapFollowsHowLateLaunchesAreStored(t *testing.T) {
	gap := func(upload, delay time.Duration) time.Duration {
		return after(1_000_000, upload, delay).scheduler.usualGap()
	}
	assert.InEpsilon(t, 30*ms, gap(20*ms, 20*ms), 0.01)
	assert.InEpsilon(t, 315*ms, gap(20*ms, 400*ms), 0.01, "no core is full, so it is a link or a disk")
	assert.InEpsilon(t, 165*ms, gap(time.Second, 20*ms), 0.01, "slow uploads hold others back for no longer than one can")
	assert.InEpsilon(t, 770*ms, gap(20*ms, 1200*ms), 0.01)
	assert.Less(t, after(20_000, 0, time.Second).scheduler.usualGap(), 100*ms, "fewer of such small bids would cure nothing")
	assert.Less(t, after(8_000_000, 0, 1200*ms).waitAfter(40_000_000), waitLimit)
}

func TestOneSlowBuilderOrOneLateLaunchLeavesTheGapAsItWas(t *testing.T) {
	r := after(1_000_000, 20*ms, 20*ms)
	usual := r.scheduler.usualGap()
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(30, 30)})
	r.wait(150 * ms)
	r.carry(30, 1_000_000, 300*ms)
	assert.InEpsilon(t, usual, r.scheduler.usualGap(), 0.01)
	r.carry(31, 1_000_000, 300*ms)
	assert.Greater(t, r.scheduler.usualGap(), 5*usual)
}

// The receipts that would tell of a queue are in it.
func TestLaunchesSlowDownWhileNoneIsStoredAndNeverStop(t *testing.T) {
	r := after(1_000_000, 0, 40*ms)
	var waits []time.Duration
	for from := r.Now; r.Now < from+6*time.Second; {
		r.ship(2, 30+uint64(len(waits)), 1_000_000)
		waits = append(waits, r.untilGranted(true))
	}
	assert.Less(t, len(waits), 22, "at the first gap there would be 200: %v", waits)
	assert.Less(t, waits[len(waits)-1], time.Second)
}

func TestABidIsGrantedSoonAfterAnOverloadHasEnded(t *testing.T) {
	r := after(largeBid, 0, 10*ms)
	r.Peers.Heard(3, &message.State{Asked: r.Stamp(), Presence: slices.Repeat([]message.Presence{{Voters: [7]message.Abilities{message.Full}}}, 3)}, r.Now)
	for _, late := range []time.Duration{20 * ms, 0} {
		for range 1000 {
			r.Peers.Woke(r.Now, r.Now-late)
		}
		r.step(r.Tick)
	}
	assert.Zero(t, r.untilGranted(false), "every core is idle again")

	r = after(largeBid, 0, 1200*ms)
	assert.Zero(t, r.untilGranted(false), "the last large bid has been stored")
	r.hear(2, &message.Sent{Key: onSale, Returned: true})
	r.carry(30, 20_000, 5*ms)
	r.carry(31, 20_000, 5*ms)
	assert.Less(t, r.waitAfter(1_000_000), 20*ms, "two prompt launches are enough")
}

func TestAnOldOverloadIsForgotten(t *testing.T) {
	r := after(largeBid, 0, 1200*ms)
	r.wait(delayMemory)
	assert.InDelta(t, untimed(unknownBytes), r.waitAfter(unknownBytes), float64(ms))
}

func TestBidsThatWaitOnlyForTheirSimulatorOrTheirBuilderSlowNothing(t *testing.T) {
	r := after(largeBid, 0, 20*ms)
	usual := r.scheduler.usualGap()
	for wei := range uint64(3) {
		r.carry(30+wei, largeBid, 20*ms)
		r.hear(2, &message.Sent{Key: onSale, Rank: rank(40+wei, 1), Bytes: largeBid})
	}
	r.wait(2 * lostAfter)
	assert.Zero(t, r.next())
	assert.InEpsilon(t, usual, r.scheduler.usualGap(), 0.01)
}

func TestGrantsTellOfQueuesUntilTheNextBurst(t *testing.T) {
	crowded := func(bytes int, delay, since time.Duration) bool {
		r := after(bytes, 0, delay)
		r.wait(since)
		r.want(2, 50)
		return r.sent[len(r.sent)-1].Message.(*message.Grant).Pace.Crowded
	}
	assert.False(t, crowded(100_000, 10*ms, lostAfter))
	assert.False(t, crowded(largeBid, 50*ms, lostAfter))
	assert.True(t, crowded(1_000_000, 100*ms, 12*time.Second))
	assert.False(t, crowded(200_000, 22*ms, lostAfter), "a holder hashes the whole payload, however little is new")
	assert.False(t, crowded(10_000, 200*ms, lostAfter), "only a fault delays such small bids")
	assert.False(t, crowded(1_000_000, 100*ms, 16*time.Second))
}

func TestASlowInterfaceHoldsTheNextLaunchBackBeforeAnyHasBeenTimed(t *testing.T) {
	r := newRelay()
	r.byteTime = 160 * time.Nanosecond
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(1, 1), Bytes: 4_000_000})
	assert.InDelta(t, 320*ms, r.untilGranted(true), float64(ms), "its builder has stalled, but two copies have yet to leave")
	assert.True(t, r.scheduler.pace().Crowded)
}

func TestALaunchFarLargerThanAnyThatWasTimedHasTheRegionToItself(t *testing.T) {
	waits := func(timed, bytes int, upload time.Duration) time.Duration {
		r := after(timed, ms, 5*ms)
		r.hear(1, &message.Sent{Key: onSale, Rank: rank(50, 50)})
		r.wait(upload)
		return upload + r.waitAfter(bytes)
	}
	assert.Less(t, waits(largeBid, largeBid, 60*ms), 70*ms)
	assert.Greater(t, waits(20_000, largeBid, 60*ms), 600*ms)
	assert.Less(t, waits(20_000, unknownBytes, 20*ms), 50*ms, "a quick upload shows room for a megabyte")
	assert.Greater(t, waits(20_000, unknownBytes, 100*ms), 600*ms)
}

// A holder that is new to a slot is sent a whole payload, as the others were at its start.
func TestASizeStaysTriedThoughLaunchesShrink(t *testing.T) {
	var g gauge
	for bytes := largeBid; bytes > largeBid/8; bytes = bytes * 2 / 3 {
		g.timeCopies(start, 5*ms, bytes)
	}
	assert.Zero(t, g.untried(start, largeBid))
	g.timeCopies(start+delayMemory, 5*ms, largeBid/8)
	assert.Positive(t, g.untried(start+delayMemory, largeBid))
}

func TestARegionThatWasCutOffIsNotCrowded(t *testing.T) {
	r := newRelay()
	r.silent = 0b110
	for wei := range uint64(24) {
		r.carry(1+wei, 1_000_000, 500*ms)
	}
	assert.False(t, r.scheduler.pace().Crowded)
}
