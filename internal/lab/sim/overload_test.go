package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// overload has twenty builders top each other with all-new payloads, from three seconds before a slot until it starts.
// A header is asked for beside every tenth bid.
func (s story) overload(key auction.Key, bytes int) (best *bid, slowestHeader time.Duration) {
	s.runUntil(s.slotStart(key.Slot) - 3*time.Second)
	for n := 0; s.now < s.slotStart(key.Slot); n++ {
		best = s.newBid(key, uint64(1000+n), honestBuilders+hostileBuilders+n%20)
		best.fill(bytes)
		s.offer(best, s.relays[n%20])
		if asked := s.now; n%10 == 0 {
			s.askHeader(pick(s.dice, s.relays...), key, &asked, func(a host.Answer) {
				if slowestHeader = max(slowestHeader, s.now-asked); a.Refusal != nil {
					slowestHeader = host.Forever
				}
			})
		}
		s.runFor(20 * ms)
	}
	return best, slowestHeader
}

// calm returns the longest that any of a slot's few small bids took to be saved. Voters sync a record as its auction opens, and again
// 1.7 s before it starts. No bid meets those, since jitter alone would decide whether it shared that sync or waited for the next.
func (s story) calm(slot auction.Slot) (slowest time.Duration) {
	s.runUntil(s.slotStart(slot) - 2500*ms)
	key := s.open(slot)
	s.runUntil(s.slotStart(slot) - 2*time.Second)
	var bids []*bid
	for n := range 16 {
		if s.runFor(100 * ms); n == 2 {
			continue
		}
		b := s.newBid(key, uint64(1+n), 1)
		b.fill(20_000)
		b.blobs, b.wholeBody = nil, false
		s.offer(b, s.follower(euWest))
		bids = append(bids, b)
	}
	s.runWhile(func() bool {
		return slices.ContainsFunc(bids, func(b *bid) bool { return !b.acked() && b.refusal == nil })
	})
	for _, b := range bids {
		if !b.acked() {
			return host.Forever
		}
		slowest = max(slowest, b.ackedAt-b.offeredAt)
	}
	return slowest
}

// sellUnder plays a calm slot, an overloaded one and a calm one. Headers must be prompt. It returns what else went wrong.
func sellUnder(t *testing.T, shortage Shortage, bytes int) (breach error) {
	t.Helper()
	shape := storyShape()
	shape.slotDuration, shape.costs = 6*time.Second, shortage.raise(fastMachines())
	tellAfter(t, shape, shortage.slowDisks, func(s story) {
		before := s.calm(1)
		key := s.open(2)
		best, slowestHeader := s.overload(key, bytes)
		assert.Less(t, slowestHeader, 200*ms)
		served := s.header(s.follower(tokyo), key)
		if served.Bid == nil {
			breach = errors.New("the slot has nothing to sell")
			return
		}
		age := s.now - s.ledger.find(served.Bid).offeredAt
		s.runWhile(func() bool { return !best.acked() && best.refusal == nil })
		switch after := s.calm(3); {
		case age > 2*time.Second:
			breach = fmt.Errorf("the proposer got a bid that was %v old", age)
		case !best.acked():
			breach = fmt.Errorf("the best bid was answered %w", best.refusal)
		case after > before*5/4:
			breach = fmt.Errorf("the next slot took %v over a bid, where the last took %v", after, before)
		}
	})
	return breach
}

func TestASlotSellsOnSlowDisksAndTheNextIsAsFastAsEver(t *testing.T) {
	t.Parallel()
	t.Run("they share 60 MB a second", func(t *testing.T) { assert.NoError(t, sellUnder(t, Shortage{VolumeMB: 60}, payloadBytes)) })
	t.Run("each sync takes 100 ms", func(t *testing.T) { assert.NoError(t, sellUnder(t, Shortage{Sync: 100 * ms}, payloadBytes)) })
}

func TestASlotSellsOnFullCoresOrInterfacesAndTheNextIsAsFastAsEver(t *testing.T) {
	t.Parallel()
	t.Run("too few cores", func(t *testing.T) { assert.NoError(t, sellUnder(t, Shortage{CoreShare: 8}, payloadBytes)) })
	t.Run("100 Mbit a second", func(t *testing.T) { assert.NoError(t, sellUnder(t, Shortage{Mbit: 100}, 1_000_000)) })
	t.Run("200 Mbit a second", func(t *testing.T) { assert.NoError(t, sellUnder(t, Shortage{Mbit: 200}, 2_000_000)) })
}

func TestASlotSellsThoughOneBidFillsAnInterfaceForLong(t *testing.T) {
	assert.NoError(t, sellUnder(t, Shortage{Mbit: 200}, 4_000_000))
}

// The interfaces are far slower than stated, and the last bid has to wait for another's second on them before it has its own.
func TestTheBestBidIsSavedThoughEachTakesASecondToCarry(t *testing.T) {
	knownbug.Expect(t, "S10", sellUnder(t, Shortage{Mbit: 200}, 9_000_000))
}
