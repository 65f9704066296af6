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
	// slower is how much longer the rival says that its gap is.
	slower time.Duration
	// upload is how slow this region's uploads are.
	upload lateness
	// These change what happens from the middle of the burst on.
	rivalStops, rivalDies, valuesStop, valuesJump, offersStop bool
	replaceable, falseClaim                                   bool
}

const contestMiddle = 600 * ms

// grants returns when this region launched in the second half, from the middle.
func (c contest) grants() (times []time.Duration) {
	own, rival := roster.RelayID(1), roster.RelayID(0)
	if c.first {
		own, rival = rival, own
	}
	r := newRelayOf(host.New(rostertest.Voters(1, 1, 1), own, 12*time.Second, 1, start))
	r.scheduler.gauge.uploads = latest{c.upload, c.upload, c.upload}
	valid := func(from roster.RelayID, wei time.Duration) {
		r.hear(from, &message.Valid{Bid: auction.Bid{Key: onSale, Rank: rank(uint64(wei), 1)}, Gap: 20*ms + c.slower, Floor: 100*ms + time.Duration(from)*ms})
	}
	if valid(own, 1); c.rivalDies {
		r.rivalDiesAt = r.Now + contestMiddle + 15*ms
	}
	if c.falseClaim {
		r.hear(2, &message.Want{Key: onSale, Rank: rank(1e9, 9)})
	}
	for at := time.Duration(0); at < 2*contestMiddle; at += ms {
		late, wei := at >= contestMiddle, 1000+at/ms
		if at%(25*ms) == 0 && (!late || !c.rivalStops) {
			valid(rival, wei-(r.Peers.RoundTrip(2)/2+c.lag)/ms)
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
			r.hear(2, &message.Sent{Key: onSale, Rank: rank(uint64(wei), 1), Bytes: 1_000_000, Done: true})
		}
	}
	return times
}

func TestARegionYieldsToABetterPlacedOneThatKeepsUp(t *testing.T) {
	assert.Empty(t, contest{lag: 30 * ms}.grants())
	assert.Greater(t, len(contest{lag: 30 * ms, first: true}.grants()), 30, "or each would wait for the other")
	assert.Greater(t, len(contest{lag: 100 * ms}.grants()), 30, "the rival's builders are weaker")
	assert.Greater(t, len(contest{lag: 30 * ms, slower: 60 * ms}.grants()), 30, "the rival's machines are starved")
	assert.Empty(t, contest{lag: 30 * ms, slower: 30 * ms, upload: lateness(50 * ms)}.grants())
	assert.NotEmpty(t, contest{lag: 30 * ms, slower: 40 * ms, upload: lateness(50 * ms)}.grants(), "its gaps are wide enough for two")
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
			r.wait(longestBet)
			r.scheduler.race = race{ceiling: auction.Wei(1).Big(), heardAt: r.Now}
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
		r.hear(rival, &message.Valid{Bid: auction.Bid{Key: onSale, Sequence: 1}, Floor: 100 * ms})
	}
	assert.InDelta(t, 2*untimed(unknownBytes), r.waitAfter(unknownBytes), float64(ms))
}

func TestARegionYieldsFromTheOpeningOfABurstToARivalThatHasLatelyKeptUp(t *testing.T) {
	grants := func(rivalsWei uint64, since time.Duration, launches int) (n int) {
		r := newRelayOf(host.New(rostertest.Voters(1, 1, 1), 1, 12*time.Second, 1, start))
		want := func(wei uint64) {
			r.hear(2, &message.Want{Key: onSale, Rank: rank(wei, byte(wei)), Valid: true, Streaming: wei > 100_000})
			if r.wait(ms); r.granted() != nil {
				n, r.scheduler.list = n+1, nil
			}
		}
		r.hear(1, &message.Valid{Bid: auction.Bid{Key: onSale}, Floor: 120 * ms})
		want(100_000)
		r.wait(300 * ms)
		r.hear(0, &message.Valid{Bid: auction.Bid{Key: onSale, Rank: rank(rivalsWei, 1)}, Floor: 100 * ms})
		for range launches {
			r.hear(1, &message.Valid{Bid: auction.Bid{Key: onSale}, Floor: 120 * ms})
		}
		r.wait(since)
		for wei := range uint64(100) {
			want(100_100 + wei)
		}
		return n
	}
	assert.Equal(t, 1, grants(100_001, 200*ms, 0), "only the bid before the burst")
	assert.Greater(t, grants(99_000, 200*ms, 0), 50, "its builders are weaker")
	assert.Greater(t, grants(100_001, 2*time.Second, 0), 50, "it may have none")
	assert.Greater(t, grants(100_001, 200*ms, leadingRun), 50, "this region has led since")
}
