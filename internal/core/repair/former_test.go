package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (n *network) progress(id roster.RelayID) repair.Progress {
	return n.voters[id].machine.Progress(n.now)
}

// replace gives voter 0's seat to a new relay 3, in a network of three regions. Relay 0 may stay on as a follower.
func (n *network) replace(stays bool) {
	members := []roster.Member{{ID: 3, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}}
	if stays {
		members = append(members, roster.Member{ID: 0})
	}
	next, err := roster.New(members)
	require.NoError(n.t, err)
	n.former, n.roster, n.voters = []repair.Former{{Roster: n.roster, Until: n.closed}}, next, append(n.voters, &voter{})
	for id := range roster.RelayID(4) {
		n.start(id)
	}
}

func TestARemovedVoterIsASource(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addSavedBids(200)
	n.replace(false)
	n.wipe(1)
	assert.False(t, n.progress(2).Whole)
	n.settle()
	n.requireSafe()
	assert.True(t, n.progress(2).Whole)
}

func TestASilentFormerVoterIsWaitedForOnlyIfItMayHaveALastCopy(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		n := newNetwork(t, 1, 1, 1, 1)
		n.addSavedBids(200)
		n.replace(false)
		if n.voters[0].machine = nil; wiped {
			n.wipe(1)
		}
		n.run(2 * repair.GoneAfter)
		assert.Equal(t, wiped, n.progress(2).Pending > 0)
		assert.Equal(t, repair.Progress{Pending: n.progress(2).Pending, CaughtUp: true, Whole: !wiped, AwaitsLeaver: wiped}, n.progress(2))
		if wiped {
			n.start(0)
			n.settle()
		}
		n.requireSafe()
	}
}

// Nothing tells a removed voter that is long away from one that is gone for good.
func TestARemovedVoterWithALastCopyIsNeverGivenUp(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addBid(5, 0, 1)
	n.replace(false)
	n.voters[0].machine = nil
	n.wipe(1)
	n.run(61 * time.Minute)
	assert.Equal(t, repair.Progress{Pending: 1, CaughtUp: true, AwaitsLeaver: true}, n.progress(2))
	n.start(0)
	n.settle()
	n.requireSafe()
}

func TestASilentVoterIsNotGivenUpWhileARefillNeedsIt(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addBid(5, 0, 1)
	n.voters[0].machine = nil
	n.wipe(1)
	n.run(2 * repair.GoneAfter)
	assert.Equal(t, repair.Progress{Pending: 1, CaughtUp: true}, n.progress(1))
	assert.Equal(t, repair.Refilling, n.voters[1].machine.WholeFrom())
	n.start(0)
	n.settle()
	n.requireSafe()
}

func TestAFollowerThatReturnsWithBidsHandsThemOver(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.replace(true)
	n.settle()
	for _, v := range n.voters {
		v.machine.SetPast(n.now, repair.Past{})
	}
	n.messages = 0
	n.start(0)
	n.settle()
	assert.Zero(t, n.messages, "it has none")

	for slot := range auction.Slot(100) {
		n.addBid(slot, 0)
	}
	n.start(0)
	n.settle()
	n.requireSafe()
}

func TestARemovedRelayGivesNoOrders(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.replace(false)
	m := n.voters[1].machine
	m.Receive(n.now, 0, repair.Message{Query: &repair.Query{Slots: repair.AllSlots}})
	m.Receive(n.now, 0, repair.Message{Order: &repair.Order{From: 2, Refs: make([]auction.Ref, 1)}})
	assert.Zero(t, m.Effects())
	assert.False(t, m.Serves(0))
}

func TestASilentVoterIsPendingUntilItsCopiesAreReplaced(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addSavedBids(50)
	n.voters[0].machine = nil
	n.run(15 * time.Second)
	assert.Positive(t, n.progress(1).Pending)
	assert.Positive(t, n.progress(2).Pending)
	n.settle()
	n.requireSafe()
}

func TestAnIndexThatCannotBeReadStaysPending(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addSavedBids(200)
	n.voters[0].unlisted = true
	n.wipe(1)
	n.run(2 * repair.GoneAfter)
	assert.Positive(t, n.progress(1).Pending)
	assert.False(t, n.progress(1).Whole)
	n.voters[0].unlisted = false
	n.settle()
	n.requireSafe()
}

func TestACopyThatCannotBeReadIsNoCopyButIsTriedLast(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	second, last := n.addBid(5, 0, 1), n.addBid(6, 0)
	n.voters[0].unreadable, n.voters[0].stuck = []auction.Ref{second, last}, []auction.Ref{second, last}
	n.voters[0].machine.Damaged(repair.Span{First: 5, Last: 6})
	n.run(time.Minute)
	assert.Equal(t, 1, n.progress(0).Pending)
	assert.True(t, slices.Contains(n.voters[2].disk, second) || !slices.Contains(n.voters[0].unreadable, second))
	n.voters[0].stuck = nil
	n.settle()
	n.requireSafe()
}

func TestWhatOneVotersRetentionDeletesIsRestored(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addBid(5, 0, 1)
	n.voters[0].disk, n.voters[0].keepsFrom = nil, 6
	n.voters[0].machine.Expired(6)
	n.settle()
	n.requireSafe()
}

func TestBidsThatCannotBeRepairedHoldBackNoOthers(t *testing.T) {
	for _, bad := range []int{1, 100} {
		n := newNetwork(t, 1, 1, 1, 1)
		for range bad {
			n.voters[0].stuck = append(n.voters[0].stuck, n.addBid(900, 0, 1))
		}
		n.addBid(900, 0, 1)
		for slot := range auction.Slot(200) {
			n.addBid(slot, 0, 1)
		}
		n.wipe(1)
		n.run(time.Minute)
		assert.Equal(t, repair.Progress{Pending: bad, CaughtUp: true}, n.progress(1))
		n.bids = n.bids[bad:]
		n.requireSafe()

		n.bids, n.voters[0].stuck = n.voters[0].stuck, nil
		n.settle()
		n.requireSafe()
	}
}

func TestRepairIsNotWholeWhileAPageThatWasSetAsideIsUnderWay(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	for slot := range auction.Slot(200) {
		n.addBid(slot, 0, 1)
	}
	n.voters[0].unlisted = true
	n.replace(false)
	n.wipe(1)
	n.run(10 * time.Second)
	require.Equal(t, []bool{true, false}, []bool{n.progress(2).CaughtUp, n.progress(2).Whole})
	for n.voters[0].unlisted = false; !n.progress(2).Whole; n.run(step) {
		require.Less(t, n.now, 10*time.Minute)
	}
	n.requireSafe()
}

func TestADeadFormerVoterIsDoneWithoutOnceAnIntactOneIsBack(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addSavedBids(200)
	n.replace(false)
	n.voters[0].machine, n.voters[1].machine = nil, nil
	n.run(15 * time.Second)
	assert.False(t, n.progress(2).Whole)
	n.start(1)
	assert.Less(t, n.settle(), 30*time.Second)
	assert.True(t, n.progress(2).Whole)
	n.requireSafe()
}

func TestOnlyAnOperatorGivesUpAVoterThatMayHaveALastCopy(t *testing.T) {
	for _, removed := range []bool{false, true} {
		n := newNetwork(t, 1, 1, 1, 1)
		if removed {
			n.replace(false)
		}
		early := n.now
		n.run(15 * time.Second)
		n.start(1)
		n.settle()
		n.voters[0].machine = nil
		n.wipe(1)
		n.run(2 * repair.GoneAfter)
		m := n.voters[1].machine
		m.Waive(early, []roster.RelayID{0})
		require.Equal(t, []roster.RelayID{0}, m.WaitsFor(n.now), "it has run since")
		m.Waive(n.now, []roster.RelayID{0})
		assert.Empty(t, m.WaitsFor(n.now))
		assert.Equal(t, repair.Progress{CaughtUp: true, Whole: true}, n.progress(1))
	}
}

func TestASilentVoterIsNoLongerNeededOnceTheRefillIsOver(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.voters[0].machine = nil
	n.wipe(1)
	n.start(2)
	n.run(2 * repair.GoneAfter)
	require.False(t, n.progress(2).Whole)
	n.voters[1].machine.Waive(n.now, []roster.RelayID{0})
	for range n.voters {
		n.progress(1)
		n.closeSlot()
		n.run(5 * time.Second)
	}
	assert.Equal(t, repair.Progress{CaughtUp: true, Whole: true}, n.progress(2))
}

// A removed voter that missed the change never learns the new voter's key.
func TestANewVoterTakesAnothersWordThatAFormerOneIsDrained(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addSavedBids(200)
	n.cut = func(from, to roster.RelayID) bool { return from == 0 && to == 3 || from == 3 && to == 0 }
	n.replace(false)
	n.wipe(1)
	for _, released := range []bool{false, true} {
		for range n.voters {
			n.closeSlot()
			n.run(10 * time.Second)
		}
		require.Equal(t, released, n.progress(3).Whole)
		require.True(t, n.progress(2).Whole)
		n.voters[3].machine.SetPast(n.now, repair.Past{}) // relay 2 has told it so
	}
	n.requireSafe()
}

// A voter that starts on an empty disk after the old roster has been retired must be told of that.
func TestAVoterWithAnUntracedPastEndsNoRefill(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addBid(5, 0, 1)
	n.replace(false)
	former := n.former
	n.voters[2].disk, n.former = nil, nil
	for id := roster.RelayID(1); id <= 3; id++ {
		n.wipe(id)
		n.voters[id].machine.SetPast(n.now, repair.Past{Untraced: true})
	}
	n.run(time.Minute)
	for id := roster.RelayID(1); id <= 3; id++ {
		assert.Equal(t, repair.Progress{Pending: 1, CaughtUp: true, AwaitsLeaver: true}, n.progress(id))
		assert.Equal(t, repair.Refilling, n.voters[id].machine.WholeFrom())
		n.voters[id].machine.SetPast(n.now, repair.Past{Former: former})
		assert.False(t, n.progress(id).Whole)
	}
	n.settle()
	n.requireSafe()
	assert.True(t, n.progress(3).Whole)
}

// Relay 0 is a voter of both rosters, and only the former one's bids depended on it.
func TestNoVoterIsWaitedForOnceAFormerRosterIsDrained(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.former, n.voters[0].machine = []repair.Former{{Roster: n.roster, Until: 10}}, nil
	n.voters[1].machine = repair.New(n.now, repair.Config{Self: 1, Term: repair.Term{Roster: n.roster}, Closed: n.closed, WholeFrom: 20})
	n.start(2)
	n.run(2 * repair.GoneAfter)
	require.False(t, n.progress(2).Whole)
	n.voters[2].machine.SetPast(n.now, repair.Past{})
	n.run(10 * time.Second)
	assert.Equal(t, repair.Progress{CaughtUp: true, Whole: true}, n.progress(2))
}

// Only relay 2 has the leaver as a peer.
func TestALeaversLastCopiesReachVotersThatAreStrangersToIt(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	for slot := range auction.Slot(300) {
		n.addBid(slot, 0, 1)
	}
	n.cut = func(from, to roster.RelayID) bool { return min(from, to) == 0 && max(from, to) != 2 }
	n.replace(false)
	n.former = nil
	n.wipe(1)
	n.wipe(3)
	n.run(15 * time.Second)
	n.requireSafe()
}

func TestAFollowerAuditsBeforeItDeletesAndALeaverDeletesNothing(t *testing.T) {
	for _, stays := range []bool{false, true} {
		n := newNetwork(t, 1, 1, 1, 1)
		n.replace(stays)
		n.settle()
		n.addBid(5, 0)
		m := n.voters[0].machine
		n.voters[0].keepsFrom = 6
		m.Expired(6)
		require.Zero(t, m.AuditedBelow())
		if n.run(10 * time.Second); stays {
			assert.Greater(t, m.AuditedBelow(), auction.Slot(5))
			n.requireSafe()
		}
	}
}
