package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

// rivalScheduler is the only voter of the second region.
const rivalScheduler roster.RelayID = 3

// These are floors.
const betterPlaced, worsePlaced = time.Nanosecond, time.Hour

// word returns what the relay has last told other regions.
func (r *relay) word() message.Launches { return r.scheduler.words[r.Self.Region].Launches }

// despite has a neighbour want a bid while a rival keeps saying something, and returns how long it waits, up to a second.
func (r *relay) despite(word message.Launches, wei uint64) time.Duration {
	from := r.Now
	for ; r.Now < from+time.Second; r.wait(ms) {
		r.hear(rivalScheduler, &word)
		if r.want(2, wei); r.granted() != nil {
			break
		}
	}
	return r.Now - from
}

func waits(wei uint64, floor time.Duration) message.Launches {
	return message.Launches{Heavy: true, Floor: floor, Waiting: message.Ask{Key: onSale, Rank: rank(wei, byte(wei))}}
}

func TestNoBidIsGrantedBesideAnotherRegionsHeavyLaunch(t *testing.T) {
	r := newRelay()
	require.Equal(t, time.Second, r.despite(message.Launches{Unstored: time.Second, Heavy: true, Floor: worsePlaced}, 9))
	assert.InDelta(t, wordLife, r.untilGranted(true), float64(ms), "its scheduler has died")
}

func TestAnEmptyWindowGoesToTheBestPlacedRegionThatHasHeardOfNoBetterBid(t *testing.T) {
	r := newRelay()
	assert.Zero(t, r.despite(waits(8, worsePlaced), 9))
	assert.Greater(t, r.word().Unstored, slack)
	assert.Equal(t, time.Second, newRelay().despite(waits(10, worsePlaced), 9))
	assert.Equal(t, time.Second, newRelay().despite(waits(8, betterPlaced), 9), "until it has heard of this one's")
	assert.InDelta(t, r.Peers.RoundTrip(1), newRelay().despite(message.Launches{Heavy: true, Floor: betterPlaced}, 9), float64(5*ms))

	urgent := waits(8, worsePlaced)
	urgent.Waiting.Urgent = true
	assert.Equal(t, time.Second, newRelay().despite(urgent, 9), "the auction has no floor without it")
}

func TestRegionsWithUrgentBidsTakeTheWindowInTurn(t *testing.T) {
	r, wei := newRelay(), uint64(100)
	goes := func(rival message.Launches) bool {
		for from := r.Now; r.Now < from+time.Second; r.wait(ms) {
			r.hear(rivalScheduler, &rival)
			if r.hear(2, &message.Want{Key: onSale, Rank: rank(wei, byte(wei)), Urgent: true, Replaceable: true}); r.granted() != nil {
				r.hear(2, &message.Sent{Key: onSale, Rank: rank(wei, byte(wei)), Done: true})
				wei++
				return true
			}
		}
		return false
	}
	lower := waits(8, worsePlaced)
	assert.True(t, goes(lower))
	assert.True(t, goes(lower))
	lower.Waiting.Urgent = true
	assert.True(t, goes(lower))
	assert.False(t, goes(lower), "or the auction would never get its floor")
	assert.False(t, goes(message.Launches{Heavy: true, Unstored: time.Second, Floor: worsePlaced}))
	assert.True(t, goes(lower), "the rival has had its turn")
}

func TestARegionThatHasLeftTheWindowToAnotherStaysOut(t *testing.T) {
	r := newRelay()
	r.despite(waits(10, worsePlaced), 9)
	assert.Zero(t, r.word().Waiting)
	assert.Equal(t, time.Second, r.despite(waits(10, worsePlaced), 11), "the rival has heard that, and is about to go")
	assert.Zero(t, r.despite(message.Launches{Heavy: true, Floor: worsePlaced}, 11))
}

func TestAHeavyLaunchHasTheWindowUntilItIsStoredOrGivenUp(t *testing.T) {
	r := after(largeBid, 0, 600*ms)
	r.ship(1, 50, largeBid)
	require.True(t, r.word().Heavy)
	require.Greater(t, r.word().Unstored, slack)
	r.receipt(50, 0)
	r.receipt(50, 1)
	assert.Zero(t, r.word().Unstored)

	r = after(largeBid, 0, 600*ms)
	r.ship(1, 50, largeBid)
	r.wait(longestFlight)
	assert.Zero(t, r.word().Unstored, "a holder has died")
}

func TestHeavyLaunchesGoOneAtATimeBesideAnOlderRelease(t *testing.T) {
	const rival roster.RelayID = 0 // it is the better placed
	olderRelay := func() *relay {
		r := newRelayOf(host.New(rostertest.Voters(1, 1, 1), 1, 12*time.Second, 1, start))
		r.Level = level.Oldest
		return r
	}
	despite := func(way message.Way) time.Duration {
		r := olderRelay()
		for ; r.Now < start+time.Second; r.wait(ms) {
			r.hear(rival, &way)
			if r.want(2, 9); r.granted() != nil {
				break
			}
		}
		return r.Now - start
	}
	assert.Equal(t, time.Second, despite(message.Way{Heavy: true, Holds: true}))
	assert.Equal(t, time.Second, despite(message.Way{Heavy: true, Ask: waits(10, 0).Waiting}))
	assert.Equal(t, 2*wordLife, despite(message.Way{Heavy: true, Ask: waits(8, 0).Waiting}), "v0.7.0 goes on asking while it waits for a better bid")

	r := olderRelay()
	r.Peers.Heard(rival, &message.State{Asked: r.Stamp(), Presence: []message.Presence{{Voters: [7]message.Abilities{message.Answers}}}}, r.Now)
	said := func() (last message.Message) {
		for _, send := range r.sent {
			if slices.Contains(send.To, rival) {
				last = send.Message
			}
		}
		return last
	}
	r.byteTime = 160
	r.ship(1, 5, 1000)
	assert.Nil(t, said())
	r.ship(1, 6, largeBid)
	assert.Equal(t, &message.Way{Holds: true, Heavy: true}, said())
	r.wait(wantRefresh)
	r.want(2, 9)
	assert.Equal(t, &message.Way{Holds: true, Heavy: true, Ask: waits(9, 0).Waiting}, said())
}

func TestAnOlderReleaseHasTimeToAskBetweenHeavyLaunches(t *testing.T) {
	r := after(largeBid, 0, 600*ms)
	r.Level = level.Oldest
	r.ship(1, 50, largeBid)
	for range 50 {
		r.want(2, 99)
		r.wait(10 * ms)
	}
	require.Nil(t, r.granted())
	asked := r.Stamp()
	r.wait(80 * ms)
	r.Peers.Heard(rivalScheduler, &message.State{Asked: asked, Presence: slices.Repeat([]message.Presence{{Voters: [7]message.Abilities{message.Answers}}}, 3)}, r.Now)
	r.want(2, 99)
	r.receipt(50, 0)
	r.receipt(50, 1)
	require.Positive(t, r.Peers.Reach(r.Now))
	assert.Greater(t, r.untilGranted(true), 2*r.Peers.Reach(r.Now), "v0.7.0 does not ask while another region holds the way")
}

func TestOneStragglerMakesNoBidHeavy(t *testing.T) {
	r := after(unknownBytes, 0, 20*ms)
	for wei := range uint64(4) {
		r.carry(25+wei, unknownBytes, 300*ms)
	}
	assert.Greater(t, r.scheduler.pace().Light, largeBid, "a burst's own queue passes")
	r.carry(30, unknownBytes, 600*ms)
	assert.Greater(t, r.scheduler.pace().Light, largeBid)
	r.carry(31, unknownBytes, 600*ms)
	r.carry(32, unknownBytes, 600*ms)
	assert.Less(t, r.scheduler.pace().Light, unknownBytes, "a queue delays every launch")
}

func TestOnlySlowCopiesMakeABidHeavy(t *testing.T) {
	light := func(upload, copies time.Duration) int {
		return after(unknownBytes, upload, copies).scheduler.pace().Light
	}
	assert.Greater(t, light(300*ms, 10*ms), largeBid, "its builder is far away")
	assert.Less(t, light(100*ms, 100*ms), unknownBytes, "copies begin with the upload")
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

func TestABidThatTurnsOutHeavyLeavesOnlyAlone(t *testing.T) {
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
			assert.Equal(t, c.heavy, r.scheduler.list[len(r.scheduler.list)-1].alone)
		})
	}
}

func TestSlowUploadsHoldTheRegionNoLongerThoughSeveralBuildersHaveThem(t *testing.T) {
	waited := func(builders ...byte) time.Duration {
		r := newRelay()
		for _, bytes := range []int{0, 1_000_000} {
			for n, builder := range builders {
				r.hear(roster.RelayID(n), &message.Sent{Key: onSale, Rank: rank(uint64(1+n), builder), Bytes: bytes})
			}
			r.wait(70 * ms)
		}
		return 140*ms + r.untilGranted(true)
	}
	assert.Equal(t, 140*ms, waited(1), "a lone upload that has stalled is passed over at once")
	assert.Equal(t, uploadHold, waited(1, 1))
	assert.Equal(t, uploadHold, waited(1, 2))
}

func TestARelayTakesNoFourthUploadWhileThreeFlow(t *testing.T) {
	waited := func(at roster.RelayID, builders byte, eachStall int) time.Duration {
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
	assert.GreaterOrEqual(t, waited(2, 3, 200_000), time.Second)
	assert.Less(t, waited(2, 2, 200_000), 250*ms, "two builders may be slow by themselves")
	assert.Less(t, waited(1, 3, 200_000), 250*ms, "another relay has an interface of its own")
	assert.Less(t, waited(2, 3, 1_000), 250*ms, "a trickle fills none")
}

func TestGrantsSayThatCopiesAreLateWhileLaunchesAreHeavy(t *testing.T) {
	r := newRelay()
	require.False(t, r.scheduler.pace().Late)
	r.hear(rivalScheduler, new(waits(10, worsePlaced)))
	assert.True(t, r.scheduler.pace().Late)
}
