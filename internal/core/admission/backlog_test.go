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

func justOverloaded() *relay {
	r := newRelay()
	for wei := range uint64(8) {
		r.carry(1+wei, largeBid, 10*ms)
	}
	r.allLateBy(20 * ms)
	r.step(r.Tick)
	r.lateBy(0)
	return r
}

// Queues show only once the bids have left, so after each lull the regions together send more than the cores can take.
func TestRegionsTakeTurnsJustAfterAnOverload(t *testing.T) {
	r := justOverloaded()
	r.wait(longestRest)
	r.hear(3, &message.Valid{Bid: auction.Bid{Key: onSale, Rank: rank(20, 20)}})
	r.hear(4, &message.Valid{Bid: auction.Bid{Key: onSale, Rank: rank(21, 21)}})
	var breach error
	if waited := r.untilGranted(false); waited < 100*ms {
		breach = fmt.Errorf("a third large bid left %v after two others", waited)
	}
	knownbug.Expect(t, "S10", breach)
}

// A want does not say how large its bid is, so any bid waits out the rest that large ones have earned.
func TestABidIsGrantedSoonAfterAnOverloadHasEnded(t *testing.T) {
	r := justOverloaded()
	var breach error
	if waited := r.untilGranted(false); waited > time.Second {
		breach = fmt.Errorf("a bid had no grant for %v, with every core idle", waited)
	}
	knownbug.Expect(t, "Y8", breach)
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
