package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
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

func (r *relay) usualCost() time.Duration { return r.scheduler.pace().Gap }

func TestTheCostFollowsHowLateLaunchesAreStored(t *testing.T) {
	cost := func(upload, delay time.Duration) time.Duration { return after(1_000_000, upload, delay).usualCost() }
	part := func(delay time.Duration) time.Duration { return delay * costPercent / 100 }
	assert.InEpsilon(t, part(40*ms), cost(20*ms, 20*ms), 0.01)
	assert.InEpsilon(t, part(420*ms), cost(20*ms, 400*ms), 0.01, "no core is full, so it is a link or a disk")
	assert.InEpsilon(t, part(220*ms), cost(time.Second, 20*ms), 0.01, "slow uploads hold others back for no longer than one can")
	assert.InEpsilon(t, 735*ms, cost(20*ms, 1200*ms), 0.01)
	assert.Less(t, after(20_000, 0, time.Second).usualCost(), 100*ms, "fewer of such small bids would cure nothing")
	assert.Less(t, after(8_000_000, 0, 1200*ms).waitAfter(40_000_000), waitLimit)
}

func TestOneSlowBuilderOrTwoLateLaunchesLeaveTheCostAsItWas(t *testing.T) {
	r := after(1_000_000, 20*ms, 20*ms)
	usual := r.usualCost()
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(30, 30)})
	r.wait(150 * ms)
	r.carry(30, 1_000_000, 300*ms)
	r.carry(31, 1_000_000, 300*ms)
	assert.InEpsilon(t, usual, r.usualCost(), 0.01)
	r.carry(32, 1_000_000, 300*ms)
	assert.Greater(t, r.usualCost(), 5*usual)
}

func TestOneLateRegionIsNoQueue(t *testing.T) {
	r := newRelay()
	for wei := range uint64(8) {
		r.ship(1, 1+wei, 1_000_000)
		r.wait(r.Peers.RoundTrip(1) + 5*ms)
		r.receipt(1+wei, 1)
		r.wait(400 * ms)
		r.receipt(1+wei, 2)
	}
	assert.Less(t, r.usualCost(), 2*usualReceipt)
}

// fill has bids granted and leave until one waits for longer than a gap, and returns how many did.
func (r *relay) fill() (launched uint64) {
	for ; launched < 50; launched++ {
		for from := r.Now; r.granted() == nil; r.wait(ms) {
			if r.Now > from+2*r.usualCost() {
				return launched
			}
			r.want(1, 30+launched)
		}
		r.want(1, 30+launched)
		r.ship(1, 30+launched, 1_000_000)
	}
	return launched
}

func TestALaunchHasItsRoomUntilItIsStoredOrPassed(t *testing.T) {
	for name, free := range map[string]func(*relay){
		"stored": func(r *relay) { r.receipt(30, 0); r.receipt(30, 1) },
		"passed": func(r *relay) { r.store(30) },
	} {
		t.Run(name, func(t *testing.T) {
			r := after(1_000_000, 0, 100*ms)
			assert.EqualValues(t, (r.Peers.RoundTrip(1)+slack)/r.usualCost(), r.fill())
			free(r)
			assert.NotEmpty(t, r.granted())
		})
	}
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

func TestEveryRegionsLaunchesTakeRoomButWorsePlacedOnesDoNotFillTheWindow(t *testing.T) {
	room := func(floor time.Duration, rivals ...roster.RelayID) uint64 {
		r := after(1_000_000, 0, 40*ms)
		for _, rival := range rivals {
			r.hear(rival, &message.Launches{Unstored: time.Second, Floor: floor})
			r.scheduler.words[r.Roster.RegionOf(rival)].at += time.Hour // it keeps saying so
		}
		return r.fill()
	}
	assert.EqualValues(t, 1, room(betterPlaced, 3), "one launch is always allowed")
	assert.Greater(t, room(worsePlaced, 3, 4), room(0)*2/3)
	assert.Less(t, room(worsePlaced, 3), room(0))
}

func TestARegionThatLaunchesLittleGoesByABetterPlacedOnesDelay(t *testing.T) {
	cost := func(floor time.Duration) time.Duration {
		r := after(1_000_000, 0, 20*ms)
		r.wait(wordLife)
		r.hear(rivalScheduler, &message.Launches{Unstored: ms, Floor: floor, Delay: 100 * ms})
		return r.usualCost()
	}
	assert.InEpsilon(t, 5*cost(worsePlaced), cost(betterPlaced), 0.01)
}

func TestARegionWhoseOwnLaunchIsPromptDoesNotGoByAnothersDelay(t *testing.T) {
	r := after(1_000_000, 0, 20*ms)
	usual, slow := r.usualCost(), &message.Launches{Unstored: ms, Floor: betterPlaced, Delay: 200 * ms}
	r.hear(rivalScheduler, slow)
	assert.Equal(t, usual, r.usualCost(), "the rival has a distant builder, or starved machines")
	r.carry(30, 1_000_000, 300*ms)
	r.hear(rivalScheduler, slow)
	assert.InEpsilon(t, 10*usual, r.usualCost(), 0.01, "one late launch bears the rival out")
}

func TestALaunchOfARelayThatIsGoneIsSoonGivenUp(t *testing.T) {
	waited := func(gone bool) time.Duration {
		r := after(1_000_000, 0, 300*ms)
		r.ship(1, 50, 1_000_000)
		for range 2 {
			if gone {
				r.Peers.Pulled(1, true, r.Now)
			}
			r.wait(lostAfter / 2)
		}
		require.Equal(t, gone, r.Peers.Cut(1))
		return r.untilGranted(true)
	}
	assert.Greater(t, waited(false), 400*ms)
	assert.Zero(t, waited(true))
}

func TestFurtherCopiesSpendFromTheWindow(t *testing.T) {
	r := after(1_000_000, 0, 100*ms)
	spend := func() (may bool) {
		r.step(func() { may = r.Spend(1_000_000, 2) })
		return may
	}
	assert.True(t, spend())
	assert.Zero(t, r.untilGranted(true), "a copy round a stalled holder brakes no launch")
	r.hear(2, &message.Sent{Key: onSale, Returned: true})
	copies := 0
	for ; copies < 100 && spend(); copies++ {
	}
	assert.Less(t, copies, 20)
	assert.Positive(t, r.untilGranted(true))
	assert.False(t, spend(), "the best waiting bid goes first")
	r.wait(longestFlight)
	assert.True(t, spend())
}

func TestNothingNewIsSaidBesideAnOlderRelease(t *testing.T) {
	r := newRelay()
	r.Level = level.Oldest
	r.want(1, 5)
	r.step(func() { assert.True(t, r.Spend(1_000_000, 100)) })
	assert.Zero(t, r.word())
	assert.Zero(t, r.scheduler.further)
	assert.Equal(t, []roster.RelayID{1}, r.granted())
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
	usual := r.usualCost()
	for wei := range uint64(3) {
		r.carry(30+wei, largeBid, 20*ms)
		r.hear(2, &message.Sent{Key: onSale, Rank: rank(40+wei, 1), Bytes: largeBid})
	}
	r.wait(2 * lostAfter)
	assert.Zero(t, r.next())
	assert.InEpsilon(t, usual, r.usualCost(), 0.01)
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
}

// A holder that is new to a slot is sent a whole payload, as the others were at its start.
func TestASizeStaysTriedThoughLaunchesShrink(t *testing.T) {
	var d delays
	for bytes := largeBid; bytes > largeBid/8; bytes = bytes * 2 / 3 {
		d.add(start, 0, 5*ms, bytes)
	}
	assert.Greater(t, d.tried(start), largeBid)
	d.add(start+delayMemory, 0, 5*ms, largeBid/8)
	assert.Less(t, d.tried(start+delayMemory), largeBid)
}

func TestARegionThatWasCutOffIsNotCrowded(t *testing.T) {
	r := newRelay()
	r.silent = 0b110
	for wei := range uint64(24) {
		r.carry(1+wei, 1_000_000, 500*ms)
	}
	assert.False(t, r.scheduler.pace().Crowded)
}
