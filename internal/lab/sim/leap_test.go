package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// leap has some clocks, and then some beacon nodes, go an hour ahead for a moment.
func (s story) leap(clocks, nodes group) { s.leapBy(time.Hour, clocks, nodes) }

func (s story) leapBy(ahead time.Duration, clocks, nodes group) {
	for _, r := range s.list(clocks) {
		s.stepClock(r, ahead, time.Second)
	}
	s.runFor(500 * ms)
	far := s.newKey(s.slotOnSale(s.now + ahead))
	for _, r := range s.list(nodes) {
		head := r.feed.head
		r.turnTo(far)
		r.feed.head = head
	}
	s.runFor(time.Second)
}

func (s story) checkInThePresent() {
	for _, r := range s.relays {
		if newest := r.process.node.Status(r.clocks()).Newest; newest > s.slotOnSale(s.now)+1 {
			s.violate(Progress, "%v is in slot %d", r, newest)
		}
	}
}

func TestNeitherMostClocksNorMostNodesTakeTheNetworkToAFarSlot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ clocks, nodes group }{
		"all clocks and one region's nodes": {everyone, in(usEast)},
		"all nodes":                         {only(), everyone},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.save(s.open(1), 1, usEast)
				s.leap(c.clocks, c.nodes)
				s.checkInThePresent()
			})
		})
	}
}

func TestMostClocksAndMostNodesTogetherDoNotEndEveryAuction(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		s.leap(everyone, everyone)
		s.checkInThePresent()
	})
}

func TestNoCheckpointCarriesAFarSlotPastThePace(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		s.after(550*ms, func() { stopping(crash).strike(s.world, everyone, ms) })
		s.leap(everyone, everyone)
		s.checkInThePresent()
	})
}

// The relays cannot tell this from having been down for an hour.
func TestALeapAsEveryRelayStartsEndsNoAuction(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		s.leap(everyone, everyone)
		s.runFor(clockMemory)
		b := s.newBid(s.open(s.slotOnSale(s.now)), 1, 1)
		s.offer(b, s.follower(tokyo))
		if s.runFor(time.Second); !b.acked() {
			require.Equal(t, auction.Unavailable, b.refusal.Code, "the slot is not over")
			breach = b.refusal
		}
	})
	knownbug.Expect(t, "N1", breach)
}

// The relays cannot tell this from right clocks, and nodes that are all far ahead.
func TestAnAuctionOpensThoughEveryClockIsFarBehindAtTheStart(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		s.runUntil(s.slotStart(7))
		for _, r := range s.relays {
			s.stepClock(r, -6*s.slotDuration, time.Hour)
			s.stop(r, crash, ms)
		}
		s.runFor(time.Second)
		key, r := s.open(s.slotOnSale(s.now)), s.follower(tokyo)
		if s.runFor(time.Second); r.process.node.Status(r.clocks()).Newest < key.Slot {
			breach = errors.New("it has not opened")
		}
	})
	knownbug.Expect(t, "N1", breach)
}

func TestARelayThatStartsWhileAllNodesAreFarAheadDoesNotFollowThem(t *testing.T) {
	tell(t, func(s story) {
		for _, r := range s.relays {
			s.stop(r, crash, ms)
		}
		s.runFor(time.Second)
		s.leap(only(), everyone)
		s.checkInThePresent()
	})
}
