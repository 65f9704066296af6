package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// In these stories the roster changes while a builder bids on its collateral.

func (s story) prepareChange() *membership.File {
	next := s.successor(0, 2, 5)
	s.installAt(next, 5)
	return next
}

// deliversWithout leaves the old roster a quorum, and the new one none.
func (s story) deliversWithout(away *relay, signed *block) {
	s.runUntil(s.slotStart(signed.Slot))
	s.partition(only(away, s.relays[5]), time.Minute)
	sale := s.deliver(signed, s.relays[4], false)
	if s.runFor(deliveryLimit); !sale.broadcast {
		s.violate(Delivered, "%v needs a quorum of two rosters", signed.bid)
	}
}

func TestAPledgedBlockIsDeliveredWithoutTheNextRostersQuorum(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			tellOfThree(t, func(s story) {
				next := s.prepareChange()
				b := s.pledge(s.open(1), 100, nil, s.relays[1])
				s.runFor(staleLimit)
				signed := s.signServed(b, s.relays[4])
				s.killAll(only(b.entry))
				if restart {
					for _, r := range s.named(s.roster.AllVoters()) {
						s.stop(r, crash, ms)
					}
				}
				s.runFor(10 * ms)
				s.installAt(next, 0, 2)
				s.deliversWithout(s.relays[2], signed)

				s.heal(everyone)
				s.passSlots(2)
				require.Same(t, next, s.latestRoster().File)
			})
		})
	}
}

// The bid was never pledged, but the one relay that knew it to have passed is dead.
func TestABlockThatMayHaveBeenPledgedIsDeliveredWithoutTheNextRostersQuorum(t *testing.T) {
	tellOfThree(t, func(s story) {
		s.gloasFrom = 1
		next, key, entry := s.prepareChange(), s.open(1), s.relays[2]
		s.runFor(staleLimit)
		b := s.newBid(key, 100, secured)
		entry.book = trust.Book{} // it has yet to hear of the collateral
		s.simulation = 260 * ms
		s.offer(b, entry)
		s.runFor(130 * ms)
		s.cut(only(entry), only(entry).others, time.Hour)
		s.runFor(250 * ms)
		signed := s.signServed(b, entry)
		s.killAll(only(entry))
		s.installAt(next, 0, 4)
		s.deliversWithout(s.relays[2], signed)
	})
}

// voteUntil has the change approved, and returns the first voter whose disk has got so far with it.
func (s story) voteUntil(reached func(paxos.State) bool) *relay {
	first := s.latestRoster().File
	there := func(r *relay) bool { return reached(r.recordOf(first).Paxos) }
	s.installAt(s.prepareChange(), 0, 2)
	s.runWhile(func() bool { return len(s.list(there)) == 0 })
	return s.list(there)[0]
}

func TestNoPledgeIsTakenWhileALostLeaderMayHaveAcceptedASuccessor(t *testing.T) {
	tellOfThree(t, func(s story) {
		key, first := s.open(1), s.latestRoster().File
		s.pledge(key, 1, nil, s.relays[4]) // so that the ballot takes a while
		leader := s.voteUntil(paxos.State.Begun)
		s.runUntil(s.slotStart(1))
		key = s.open(2)
		s.runWhile(func() bool { return leader.process.node.Yielding() == nil })
		s.partition(only(leader), s.slotStart(2)-300*ms-s.now)
		s.installAt(first, 2-leader.ID)
		s.runUntil(s.slotStart(2) - 900*ms)
		require.Nil(t, s.relays[4].process.node.Yielding())
		s.pledge(key, 100, hangs, s.relays[4])
		s.runFor(staleLimit)
		a := s.header(s.relays[4], key)
		if require.Nil(t, a.Refusal); a.Bid != nil {
			s.violate(Delivered, "a header was served whose payload needs a quorum of two rosters")
		}
	})
}

func TestPledgesResumeOnceAChangeIsGivenUp(t *testing.T) {
	tellOfThree(t, func(s story) {
		first := s.latestRoster().File
		s.pledge(s.open(1), 1, nil, s.relays[4])
		s.voteUntil(paxos.State.Begun)
		s.installAt(first, 0, 2)
		s.runUntil(s.slotStart(2) - time.Second)
		b := s.pledge(s.open(2), 100, hangs, s.relays[1])
		s.runFor(staleLimit)
		s.serves(s.relays[4], b)
		require.Same(t, first, s.latestRoster().File)
	})
}

// The builder tries in every slot, from just after the first change is agreed. The last quorum has no voter of the first roster.
func TestCollateralIsSpentOnceThoughTwoChangesReplaceAQuorum(t *testing.T) {
	tellOfThreeOn(t, shape{repairs: true}, func(s story) {
		try := func() {
			slot := s.slotOnSale(s.now)
			key := s.open(slot)
			s.runUntil(s.slotStart(slot) - 500*ms)
			b := s.pledge(key, 100, hangs, s.relays[1])
			s.runUntil(s.slotStart(slot))
			s.sellIfServed(b, s.relays[1])
			s.runFor(time.Second)
		}
		for _, voters := range [][]roster.RelayID{{1, 2, 4}, {1, 2, 5}} {
			next := s.successor(voters...)
			s.installAt(next, voters...)
			for range 8 {
				try()
			}
			require.Same(t, next, s.rosterOf(s.slotOnSale(s.now)).File)
		}
		s.partition(only(s.relays[1], s.relays[5]), time.Minute)
		s.spendAgain(s.slotOnSale(s.now), s.relays[1])
	})
}
