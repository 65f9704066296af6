package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const largeBid = 3_000_000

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
	r.lateBy(0) // so that no rest counts
	r.wait(lostAfter + ms)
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
	assert.InDelta(t, largeBid*mostPrice, waits(5*ms, true, 0), float64(ms))
	assert.Less(t, waits(0, true, 0), lostAfter, "the cores were not the cause")
	assert.Less(t, waits(5*ms, false, 0), lostAfter, "only a builder says when its upload ends")
	assert.Less(t, waits(5*ms, true, priceMemory), lostAfter)
}

func TestARationLetsNoBidSlipPastAnUploadWhoseBytesAreLate(t *testing.T) {
	r := newRelay()
	r.lose(5*ms, true)
	assert.False(t, r.scheduler.lent)
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(10, 10)})
	assert.InDelta(t, windowBytes*mostPrice, r.untilGranted(false), float64(ms))
}

func TestARationEndsOnceLargeBidsAreStoredQuickly(t *testing.T) {
	r := newRelay()
	r.lose(5*ms, true)
	assert.Equal(t, mostPrice, r.scheduler.ration.priceAt(r.Now))
	for wei := range uint64(5) {
		r.ship(1, 6+wei, largeBid)
		r.store(6 + wei)
		r.wait(longestDebt)
	}
	r.ship(1, 20, largeBid)
	assert.Less(t, r.untilGranted(false), largeBid*leastPrice)
}

func TestOneRoundOfLossesTightensARationThatHasBegun(t *testing.T) {
	r := newRelay()
	r.scheduler.ration.price, r.scheduler.ration.priceEnds = leastPrice, r.Now+priceMemory
	r.loseOnce(5*ms, true)
	assert.Equal(t, mostPrice, r.scheduler.ration.priceAt(r.Now))
}

// A pause loses every bid in flight, and makes timers late.
func TestOneStallStartsNoRation(t *testing.T) {
	r := newRelay()
	r.loseOnce(5*ms, true)
	r.wait(2 * lostAfter)
	r.loseOnce(5*ms, true)
	assert.Less(t, r.waitAfterALargeBid(), lostAfter)
}

func TestBidsThatWaitOnlyForTheirSimulatorStartNoRation(t *testing.T) {
	r := newRelay()
	r.loseOnce(5*ms, true)
	id := auction.Hash{1}
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(9, 1), ID: id, Bytes: largeBid, Done: true})
	for region := range r.Roster.Regions() {
		r.scheduler.held(id, region)
	}
	r.lateBy(5 * ms)
	r.lateBy(0)
	r.wait(lostAfter + ms)
	r.load()
	assert.Zero(t, r.scheduler.ration.priceAt(r.Now))
}
