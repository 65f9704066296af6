package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// allLateBy has every voter's cores full, and this relay's timers so late.
func (r *relay) allLateBy(late time.Duration) {
	r.Peers.Heard(3, &message.State{Asked: r.Stamp(), Presence: slices.Repeat([]message.Presence{{Voters: [7]message.Abilities{message.Full}}}, 3)}, r.Now)
	r.lateBy(late)
}

func TestABacklogSpacesLargeBidsEvenOnceTheyAreStored(t *testing.T) {
	waits := func(bytes int, late time.Duration) time.Duration {
		r := newRelay()
		for wei := range uint64(8) {
			r.carry(1+wei, bytes, 10*ms)
		}
		r.wait(lostAfter)
		r.carry(9, bytes, 10*ms)
		r.allLateBy(late)
		return r.untilGranted(false)
	}
	assert.Less(t, waits(largeBid, 0), 100*ms)
	assert.Less(t, waits(20_000, 20*ms), 200*ms)
	assert.Greater(t, waits(largeBid, 20*ms), 2*time.Second)
	assert.Less(t, waits(largeBid, time.Second), waitLimit)
}

func TestAFirstBidThatTurnsOutSmallEndsTheRest(t *testing.T) {
	for _, sent := range []*message.Sent{{ID: auction.Hash{1}, Bytes: 20_000, Done: true}, {Returned: true}} {
		r := newRelay()
		r.allLateBy(20 * ms)
		r.want(1, 1)
		assert.NotEmpty(t, r.granted())
		sent.Key, sent.Rank = onSale, rank(1, 1)
		r.hear(1, sent)
		assert.Less(t, r.untilGranted(false), 200*ms)
	}
}

// afterAnOverload returns a scheduler whose large bids have filled every core, which are idle again.
func afterAnOverload(region roster.Region) *relay {
	r := newRelay()
	for wei := range uint64(8) {
		r.carry(1+wei, largeBid, 10*ms)
	}
	r.allLateBy(20 * ms)
	r.step(r.Tick)
	r.lateBy(0)
	r.Self.Region = region
	return r
}

// Queues show only once the bids have left, so in a lull the regions together would send more than the cores can take.
func TestRegionsTakeTurnsJustAfterAnOverload(t *testing.T) {
	for lull := 2500 * ms; lull < 3500*ms; lull += 37 * ms {
		var waits []time.Duration
		for region := range roster.Region(3) {
			r := afterAnOverload(region)
			r.wait(lull)
			assert.False(t, r.scheduler.lent)
			waits = append(waits, r.untilGranted(false))
		}
		slices.Sort(waits)
		assert.GreaterOrEqual(t, min(waits[1]-waits[0], waits[2]-waits[1]), 100*ms, "grants after %v", waits)
	}
}

func TestABidIsGrantedSoonAfterAnOverloadHasEnded(t *testing.T) {
	for region := range roster.Region(3) {
		assert.LessOrEqual(t, afterAnOverload(region).untilGranted(false), time.Second)
		r := afterAnOverload(region)
		r.wait(30 * time.Second)
		assert.Zero(t, r.untilGranted(false))
	}
}

// A scheduler cannot tell that its bid is the network's best, so that waits out a queue like any other.
func TestTheBestBidIsGrantedInTimeThoughTheCoresStayFull(t *testing.T) {
	r := afterAnOverload(0)
	r.allLateBy(20 * ms)
	var breach error
	if waited := r.untilGranted(false); waited > 1200*ms {
		breach = fmt.Errorf("the best bid had no grant for %v", waited)
	}
	knownbug.Expect(t, "S10", breach)
}

// Its window is empty, but shuts and opens with each swing of its timers.
func TestASchedulerThatIsNoLongerUsedStopsLending(t *testing.T) {
	r := newRelay()
	loansInSwings := func() (loans int) {
		for range 5 {
			for _, late := range []time.Duration{8 * ms, 0} {
				r.allLateBy(late)
				r.step(r.Tick)
				r.wait(100 * ms)
			}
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

func TestABidThatAnAuctionMayNeedKeepsNoTurn(t *testing.T) {
	for lull := time.Second; lull < 2*time.Second; lull += 37 * ms {
		r := afterAnOverload(0)
		r.wait(lull)
		r.hear(2, &message.Want{Key: onSale, Rank: rank(1, 1), Urgent: true})
		assert.NotEmpty(t, r.granted(), "an urgent bid")
		r.hear(2, &message.Sent{Key: onSale, Rank: rank(9, 1), Replaceable: true, Done: true})
		r.wait(uploadHold)
		r.hear(2, &message.Want{Key: onSale, Rank: rank(8, 1)})
		assert.NotEmpty(t, r.granted(), "a lowered bid")

		r = afterAnOverload(0)
		r.wait(lull)
		r.ship(1, 200, largeBid)
		r.wait(stuckAfter)
		assert.Zero(t, r.untilGranted(false), "a stuck relay's neighbour")
	}
}

func TestAShortQueueCostsNoTurn(t *testing.T) {
	r := afterAnOverload(0)
	r.allLateBy(3 * ms)
	assert.Positive(t, r.Peers.Queueing())
	assert.LessOrEqual(t, r.untilGranted(false), time.Second)
}
