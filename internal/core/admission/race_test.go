package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

// contest is a burst in which a region's bids rise by one wei a millisecond, while a rival region launches every 25 ms.
type contest struct {
	// first makes this the better-placed region, and lag is how much older than the link explains the rival's values are.
	first bool
	lag   time.Duration
	// slower is how much longer the rival says that its launches take.
	slower time.Duration
	// These change what happens from the middle of the burst on.
	rivalStops, rivalDies, valuesStop, valuesJump, offersStop bool
	// unproven has none of the rival's launches turn out to be valid.
	replaceable, falseClaim, unproven bool
}

const contestMiddle = 600 * ms

// grants returns when this region launched in the second half, from the middle.
func (c contest) grants() (times []time.Duration) {
	r, floor := newRelay(), betterPlaced
	if c.first {
		floor = worsePlaced
	}
	launch := func(wei time.Duration) {
		r.hear(rivalScheduler, &message.Launches{Launched: message.Ask{Key: onSale, Rank: rank(uint64(wei), 1)}, Floor: floor, Delay: usualDelay + c.slower})
		if !c.unproven { // its verdict takes 100 ms
			r.bar = rank(uint64(wei-100), 1)
		}
	}
	if r.scheduler.words[2].Floor = worsePlaced; c.rivalDies {
		r.rivalDiesAt = r.Now + contestMiddle + 15*ms
	}
	if c.falseClaim {
		r.hear(2, &message.Want{Key: onSale, Rank: rank(1e9, 9)})
	}
	for at := time.Duration(0); at < 2*contestMiddle; at += ms {
		late, wei := at >= contestMiddle, 1000+at/ms
		if at%(25*ms) == 0 && (!late || !c.rivalStops) {
			launch(wei - (r.Peers.RoundTrip(1)/2+c.lag)/ms)
		}
		switch {
		case late && (c.valuesStop || c.offersStop):
			wei = 1000 + contestMiddle/ms
		case late && c.valuesJump:
			wei += 5000
		}
		r.hear(2, &message.Want{Key: onSale, Rank: rank(uint64(wei), byte(at/ms)*byte(oneIf(wei != 1000+contestMiddle/ms))), Replaceable: c.replaceable, Valid: true})
		if c.offersStop && at == contestMiddle {
			r.hear(2, &message.Lull{Key: onSale})
		}
		if r.wait(ms); r.granted() != nil {
			if late {
				times = append(times, at-contestMiddle)
			}
			r.scheduler.list = nil
			r.scheduler.add(r.Now, 0, usualDelay, 1_000_000) // the one before was stored as usual
			r.hear(2, &message.Sent{Key: onSale, Rank: rank(uint64(wei), 1), Bytes: 1_000_000, Done: true})
		}
	}
	return times
}

func TestARegionYieldsToABetterPlacedOneThatKeepsUp(t *testing.T) {
	assert.Empty(t, contest{lag: 30 * ms}.grants())
	assert.Greater(t, len(contest{lag: 30 * ms, first: true}.grants()), 30, "or each would wait for the other")
	assert.Greater(t, len(contest{lag: 100 * ms}.grants()), 30, "the rival's builders are weaker")
	assert.Greater(t, len(contest{lag: 30 * ms, slower: 100 * ms}.grants()), 30, "the rival's machines are starved")
	assert.Empty(t, contest{lag: 30 * ms, slower: 60 * ms}.grants(), "the region that launches for all is the busiest")
	assert.Greater(t, len(contest{lag: 30 * ms, unproven: true}.grants()), 30, "the rival's bids are never sold")
	assert.Empty(t, contest{lag: 30 * ms, falseClaim: true}.grants())
	assert.NotEmpty(t, contest{lag: 30 * ms, replaceable: true}.grants(), "a higher bid does not stand in for one that may outlast it")
}

func TestARegionStopsYielding(t *testing.T) {
	for name, c := range map[string]struct {
		contest
		within time.Duration
	}{
		"when its rival falls silent":  {contest{rivalStops: true}, 50 * ms},
		"when its rival misses a beat": {contest{rivalStops: true, rivalDies: true}, 15 * ms},
		"when its bid stands unbeaten": {contest{valuesStop: true}, 50 * ms},
		"at once when its bid jumps":   {contest{valuesJump: true}, ms},
		"at once when the offers stop": {contest{offersStop: true}, ms},
	} {
		t.Run(name, func(t *testing.T) {
			c.lag = 30 * ms
			if times := c.grants(); assert.NotEmpty(t, times) {
				assert.LessOrEqual(t, times[0], c.within)
			}
		})
	}
	assert.Greater(t, len(contest{lag: 30 * ms, valuesJump: true}.grants()), 30, "news from before the jump does not renew the bet")
}

func TestARelayTellsOfALullOnlyAfterAStreamOfOffers(t *testing.T) {
	lullsAfter := func(offers int, spacing time.Duration) (lulls int) {
		r := newRelayOf(host.New(rostertest.Voters(3, 1, 1), 1, 12*time.Second, 1, start))
		r.Peers.Heard(0, &message.State{Asked: r.Stamp(), Abilities: message.Answers}, r.Now)
		r.Peers.Refresh(message.Answers, r.Now)
		for n := range offers {
			r.offer(listed(1), uint64(1+n))
			r.wait(spacing)
		}
		r.wait(lullAfter)
		for _, send := range r.sent {
			if _, is := send.Message.(*message.Lull); is {
				lulls++
			}
		}
		return lulls
	}
	assert.Equal(t, 1, lullsAfter(100, ms))
	assert.Zero(t, lullsAfter(5, ms))
	assert.Zero(t, lullsAfter(50, 5*ms))
}

// A scheduler that has been replaced sees no flights, and so is always calm.
func TestASchedulerThatIsNoLongerUsedStopsLending(t *testing.T) {
	r := newRelay()
	loansInSwings := func() (loans int) {
		for range 5 {
			r.wait(time.Second)
			r.scheduler.race.streamUntil = r.Now + stand
			r.step(r.Tick)
		}
		for _, send := range r.sent {
			if loan, ok := send.Message.(*message.Loan); ok && loan.Open {
				loans++
			}
		}
		r.sent = nil
		return loans
	}
	r.ship(1, 1, 1000)
	assert.Equal(t, 1, loansInSwings())
	assert.Zero(t, loansInSwings())
	r.ship(1, 2, 1000)
	assert.Equal(t, 1, loansInSwings())
}

func TestRegionsThatLaunchReplaceableBidsShareTheNetwork(t *testing.T) {
	r := newRelay()
	for _, rival := range []roster.RelayID{3, 4} {
		r.hear(rival, &message.Launches{Unstored: ms, Replaceable: true, Floor: worsePlaced})
	}
	assert.InDelta(t, 2*untimed(unknownBytes), r.waitAfter(unknownBytes), float64(ms))
}

func TestARegionYieldsFromTheOpeningOfABurstToARivalThatHasLatelyKeptUp(t *testing.T) {
	grants := func(rivalsWei uint64, since time.Duration) (n int) {
		r := newRelay()
		r.scheduler.words[1].Floor, r.scheduler.words[2].Floor = betterPlaced, worsePlaced
		want := func(wei uint64) {
			r.hear(2, &message.Want{Key: onSale, Rank: rank(wei, byte(wei)), Valid: true, Streaming: wei > 100_000})
			if r.wait(ms); r.granted() != nil {
				n, r.scheduler.list = n+1, nil
			}
		}
		want(100_000)
		r.wait(300 * ms)
		r.bar = rank(100_000, 0)
		r.hear(rivalScheduler, &message.Valid{Bid: auction.Bid{Key: onSale, Rank: rank(rivalsWei, 1)}})
		r.wait(since)
		for wei := range uint64(100) {
			want(100_100 + wei)
		}
		return n
	}
	assert.Equal(t, 1, grants(100_001, 200*ms), "only the bid before the burst")
	assert.Greater(t, grants(99_000, 200*ms), 50, "its builders are weaker")
	assert.Greater(t, grants(100_001, 2*time.Second), 50, "it may have none")
}

func TestABidWaitsForABetterLaunchElsewhereFromItsGrantButNotForLong(t *testing.T) {
	launched := func(wei uint64) message.Launches {
		return message.Launches{Launched: message.Ask{Key: onSale, Rank: rank(wei, 1)}, Floor: worsePlaced}
	}
	assert.Zero(t, newRelay().despite(launched(8), 9))
	assert.Equal(t, 2*stand, newRelay().despite(launched(10), 9))
}

func TestALaunchIsToldAtItsGrantAndTakenBackIfItFails(t *testing.T) {
	r := newRelay()
	r.want(1, 5)
	assert.Equal(t, rank(5, 5), r.word().Launched.Rank)
	assert.Equal(t, untimed(unknownBytes), r.word().Unstored)
	r.hear(1, &message.Sent{Key: onSale, Returned: true})
	assert.Zero(t, r.word().Launched)
}

func TestABuilderWhoseLaunchHasFailedHoldsNoOtherRegionBack(t *testing.T) {
	r := newRelay()
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(900, 7)})
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(900, 7), Done: true, Returned: true})
	r.hear(2, &message.Sent{Key: onSale, Rank: rank(901, 7)})
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(5, 5)})
	assert.Equal(t, rank(5, 5), r.word().Launched.Rank)
}
