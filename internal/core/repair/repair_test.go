package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestWipingEveryVoterInTurnLosesNothing(t *testing.T) {
	for _, regions := range [][]int{{1, 1, 1}, {3, 3, 3}, {1, 3, 5, 3}, {3, 3, 3, 3, 3}} {
		for _, loss := range []float64{0, 0.1} {
			t.Run(fmt.Sprint(regions, loss), func(t *testing.T) {
				n := newNetwork(t, 1, regions...)
				n.addSavedBids(120)
				n.loss = loss
				for _, id := range n.roster.AllVoters() {
					n.wipe(id)
					n.settle()
					n.requireSafe()
				}
			})
		}
	}
}

func TestAWipeCostsOneCopyOfEachLostBid(t *testing.T) {
	n := newNetwork(t, 1, 7, 7, 7, 7, 7)
	for range 300 {
		n.addBid(999, 0, 1, 2, 3, 7, 8, 9, 10, 14, 15, 16, 17)
	}
	n.wipe(7)
	took := n.settle()
	t.Log("fake time to restore 300 bids:", took)
	assert.Less(t, took, 4*time.Second)
	assert.Len(t, n.sent, 300)
	n.requireSafe()
}

func TestAnIntactRestartCopiesNothing(t *testing.T) {
	n := newNetwork(t, 1, 3, 3, 3)
	n.addSavedBids(200)
	n.voters[4].machine = nil
	n.start(0)
	n.run(1500 * time.Millisecond)
	n.start(4)
	n.settle()
	assert.Empty(t, n.sent)
}

func TestAClosedSlotIsAuditedEvenWhenItsAuditorIsDown(t *testing.T) {
	n := newNetwork(t, 1, 3, 3, 3)
	n.voters[2].machine = nil
	n.run(5 * time.Second)
	for range n.voters {
		n.addBid(n.closed+1, 0)
		n.closeSlot()
		n.settle()
		n.requireSafe()
	}
	assert.Len(t, n.sent, 3*len(n.bids))
}

func TestIdleVotersSayLittle(t *testing.T) {
	n := newNetwork(t, 1, 3, 3, 3)
	n.settle()
	n.messages = 0
	n.run(time.Minute)
	assert.LessOrEqual(t, n.messages, 9*8*12, "a hello and its reply to each peer every 10 s")
}

func TestSlotsAreAuditedAgainOnceAFastClockIsPutRight(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	for _, v := range n.voters {
		v.machine.Closed(n.now, n.closed+100)
	}
	n.run(5 * time.Second)
	n.closeSlot()
	n.addBid(n.closed+1, 0)
	n.closeSlot()
	n.settle()
	n.requireSafe()
}

func TestBidsOfAnOpenAuctionGetTimeToArriveUnaided(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	ref := n.addBid(n.closed+1, 0)
	n.start(2)
	n.run(300 * time.Millisecond)
	n.voters[1].disk = append(n.voters[1].disk, ref)
	n.addBid(n.closed+1, 0)
	n.settle()
	assert.Empty(t, n.sent)
}

func TestDamageAndRollbackHeal(t *testing.T) {
	n := newNetwork(t, 1, 3, 3, 3)
	n.addSavedBids(200)
	n.voters[1].disk = n.voters[1].disk[:20]
	n.start(1)
	n.voters[5].disk = n.voters[5].disk[1:]
	n.voters[5].machine.Damaged(repair.AllSlots)
	n.settle()
	n.requireSafe()
}

func TestAVoterThatStaysAwayIsReplaced(t *testing.T) {
	n := newNetwork(t, 1, 3, 3, 3)
	n.addSavedBids(100)
	n.voters[0].machine = nil
	n.run(repair.GoneAfter - 2*time.Second)
	assert.Empty(t, n.sent)
	n.run(4 * time.Second)
	n.settle()
	n.requireSafe()
}

func TestAVoterThatIsCutOffStaysPending(t *testing.T) {
	n := newNetwork(t, 1, 3, 3, 3)
	n.addSavedBids(50)
	healthy := n.cut
	n.cut = func(from, to roster.RelayID) bool { return (from < 3) != (to < 3) }
	n.wipe(0)
	n.run(30 * time.Second)
	assert.Positive(t, n.voters[0].machine.Progress(n.now).Pending)
	assert.Empty(t, n.sent)
	n.cut = healthy
	n.settle()
	n.requireSafe()
}

func TestSlotsAuditedWithoutAVoterAreAuditedAgainOnItsReturn(t *testing.T) {
	n := newNetwork(t, 1, 3, 3, 3)
	healthy := n.cut
	n.cut = func(_, to roster.RelayID) bool { return to == 8 }
	n.addBid(n.closed+1, 8)
	n.closeSlot()
	n.run(repair.GoneAfter / 2)
	assert.Empty(t, n.sent)
	n.cut = healthy
	n.run(3 * time.Second)
	n.settle()
	n.requireSafe()
}

func TestCopiesGoAroundFullDisksAndBrokenLinks(t *testing.T) {
	for wiped := range roster.RelayID(2) {
		n := newNetwork(t, 1, 3, 3, 3)
		n.addBid(5, 0, 1, 3, 4)
		n.voters[wiped].full = true
		n.cut = func(from, to roster.RelayID) bool { return to == 2 && from != wiped }
		n.wipe(wiped)
		n.settle()
		n.requireSafe()
		assert.Empty(t, n.voters[wiped].disk)
	}
}

func TestABidWithNowhereToGoStaysPending(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addBid(5, 0, 1)
	n.voters[1].full, n.voters[2].full = true, true
	n.wipe(1)
	n.run(10 * time.Second)
	assert.Equal(t, 1, n.voters[1].machine.Progress(n.now).Pending)
	n.voters[2].full = false
	n.settle()
	n.requireSafe()
}

func TestExpiredBidsAreNotBroughtBack(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addBid(5, 0)
	kept := n.addBid(6, 0)
	n.voters[1].keepsFrom, n.voters[2].keepsFrom = 6, 7
	n.start(0)
	n.settle()
	assert.Equal(t, []sent{{auditor: 0, to: 1, ref: kept}}, n.sent)
}

func TestEveryLastCopyIsRepairedBeforeThePagesOfOtherBids(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1, 1, 1)
	var last []auction.Ref
	for slot := range auction.Slot(300) {
		if n.addBid(slot, 1, 2, 3); slot%50 == 0 {
			last = append(last, n.addBid(slot, 0, 1, 2))
		}
	}
	n.voters[0].machine = nil
	n.run(repair.GoneAfter / 2)
	n.wipe(1)
	n.settle()
	n.requireSafe()
	for _, ref := range last {
		ahead := slices.IndexFunc(n.sent, func(s sent) bool { return s.ref == ref })
		assert.Less(t, ahead, len(last)+40, "only those of the last page may travel beside them")
	}
}

func TestARunReplaysFromItsSeed(t *testing.T) {
	run := func() []sent {
		n := newNetwork(t, 7, 3, 3, 3, 3, 3)
		n.addSavedBids(100)
		n.loss = 0.05
		n.wipe(3)
		n.wipe(9)
		n.settle()
		n.requireSafe()
		return n.sent
	}
	assert.True(t, slices.Equal(run(), run()))
}
