package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// failAt has a relay that counts on no collateral find a block invalid.
func (s story) failAt(r *relay, b *bid) {
	s.simulation = 10 * ms
	s.offer(b, r)
	s.runWhile(func() bool { return b.refusal == nil })
	require.Same(s.t, reverts, b.refusal)
}

func (s story) pledgeSlowly(b *bid) {
	b.flaw, s.simulation = reverts, 1800*ms
	s.offer(b, s.follower(usEast))
	s.runWhile(func() bool { return b.pledge == nil })
}

func TestAFailedBidIsWithdrawnWhateverSequenceItsTwinHas(t *testing.T) {
	t.Parallel()
	for name, failsWith := range map[string]uint64{"firm": 0, "lower": 1, "higher": 3} {
		t.Run(name, func(t *testing.T) {
			tellOfCollateral(t, func(s story) {
				key, behind := s.open(1), s.follower(tokyo)
				floor, b := s.save(key, 50, euWest), s.newBid(key, 100, secured)
				behind.book.Merge(trust.ForfeitFor(b.Pledge(), "", "an earlier failure", reverts.Cause))
				for range 3 {
					s.sequence(b)
				}
				b.sequence = 2
				s.pledgeSlowly(b)
				b.sequence = failsWith
				s.failAt(behind, b)
				s.settleOn(key, floor)
			})
		})
	}
}

func TestAFailedBidIsWithdrawnByARelayThatHasNotHeardOfItsCollateral(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key, behind := s.open(1), s.follower(tokyo)
		floor, b := s.save(key, 50, euWest), s.newBid(key, 100, secured)
		behind.book = trust.Book{}
		s.pledgeSlowly(b)
		s.failAt(behind, b)
		s.settleOn(key, floor)
	})
}

func TestAFailedBidIsNotPledgedWhenItIsSentAgain(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key, behind := s.open(1), s.follower(tokyo)
		b := s.newBid(key, 100, secured)
		b.flaw, b.pledge = reverts, &pledge{offeredAt: s.now, failedAt: never}
		behind.book.Merge(trust.ForfeitFor(b.Pledge(), "", "an earlier failure", reverts.Cause))
		s.failAt(behind, b)
		next := s.sequence(s.newBid(key, 10, secured))
		s.offer(next, s.follower(euWest))
		s.runFor(900 * ms)
		s.simulation = 1800 * ms
		s.offer(s.sequence(b), s.follower(usEast))
		for end := s.now + time.Second; s.now < end; s.runFor(100 * ms) {
			require.NotEqual(t, auction.Unavailable, codeOf(s.header(s.follower(euWest), key)))
		}
	})
}

func TestAFirmBidIsPledgedAfterAReplaceableOne(t *testing.T) {
	t.Parallel()
	for name, flaw := range map[string]*auction.Refusal{"it passes": nil, "it fails": reverts} {
		t.Run(name, func(t *testing.T) {
			tellOfCollateral(t, func(s story) {
				key := s.open(1)
				first := s.sequence(s.newBid(key, 10, secured))
				s.offer(first, s.follower(euWest))
				s.runFor(600 * ms)
				firm := s.pledge(key, 100, flaw, s.follower(usEast))
				s.runFor(staleLimit)
				for region := range s.roster.Regions() {
					if served := s.header(s.follower(region), key); s.ledger.find(served.Bid) != firm {
						s.violate(Available, "a firm bid within collateral was not pledged, and %v was served", s.outcome(served))
					}
				}
				if s.runWhile(func() bool { return !firm.acked() && firm.refusal == nil }); flaw != nil {
					firm = first
				}
				s.settleOn(key, firm)
			})
		})
	}
}
