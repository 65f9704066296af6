package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestNoHeaderIsSignedWhileTheQuorumNeedsVotersThatCannotWrite(t *testing.T) {
	tell(t, func(s story) {
		for _, r := range s.list(in(usWest, tokyo)) {
			s.failDisk(r, time.Hour)
		}
		b := s.bidEarly()
		ask := func() (answer host.Answer) {
			s.query(s.follower(usEast), headers.Query{Key: b.Key, ToSign: true}, func(a host.Answer) { answer = a })
			s.runFor(200 * ms)
			return answer
		}
		s.runFor(staleLimit)
		require.NotNil(t, ask().Bid)

		s.killAll(in(euWest))
		s.runUntil(s.slotStart(2))
		answer := ask()
		require.NotNil(t, answer.Refusal)
		require.Contains(t, answer.Refusal.Detail, "too few voters can write")
	})
}

// A node may announce the next slot as this one begins, and a proposer may ask a second later.
func TestASlotIsSoldWhileEveryDiskIsStuckOnTheNext(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		r, b := s.follower(usEast), s.save(s.open(1), 9, usEast)
		s.runUntil(s.slotStart(1))
		toEach((*world).failDisk)(s.world, everyone, time.Hour)
		next := s.keyOn(2, b.Key.Parent, s.chain.on[b.Key])
		s.reorg(next)
		s.runFor(settleTime + 50*ms)
		var own, later host.Answer
		s.query(r, headers.Query{Key: b.Key, ToSign: true}, func(a host.Answer) { own = a })
		s.query(r, headers.Query{Key: next, ToSign: true}, func(a host.Answer) { later = a })
		s.runFor(190 * ms)
		if own.Bid == nil {
			s.violate(Sold, "%v refused a slot that every voter has recorded: %v", r, own.Refusal)
		}
		require.ErrorContains(t, later.Refusal, "too few voters can write")
		d := s.deliver(s.sign(b), r, true)
		s.runFor(deliveryLimit)
		require.True(t, d.broadcast)
	})
}

func TestHeadersAreSignedASecondAfterSlowDisksHaveRecovered(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		s.runUntil(s.slotStart(1) - ms)
		for _, r := range s.relays {
			s.slowDisk(r, 300*ms)
			r.disk.syncTime = 2 * time.Second
		}
		s.runUntil(s.slotStart(1))
		key := s.open(2)
		s.runFor(1300 * ms)
		s.query(s.follower(usEast), headers.Query{Key: key, ToSign: true}, func(a host.Answer) {
			if a.Refusal != nil {
				require.Contains(t, a.Refusal.Detail, "too few voters can write")
				breach = a.Refusal
			}
		})
		s.runFor(200 * ms)
	})
	knownbug.Expect(t, "R10", breach)
}
