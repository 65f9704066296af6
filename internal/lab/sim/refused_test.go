package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestARefusedReplacementEndsOnlyABidThatItLowers(t *testing.T) {
	for wei, ends := range map[uint64]bool{10: true, 99: true, 100: false, 200: false} {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			key := s.open(1)
			floor, winner := s.save(key, 50, euWest), s.store(key, 100, 2, s.follower(usEast))
			s.reorg(s.newKey(1))
			s.runFor(staleLimit)
			_, code := s.replace(key, wei, 2, s.follower(tokyo))
			require.Equal(t, auction.AbandonedParent, code)
			s.reorg(key)
			if ends {
				winner = floor
			}
			s.settleOn(key, winner)
			s.runFor(3 * time.Second)
			s.settleOn(key, winner)
		})
	}
}

func TestARefusedReplacementEndsAHigherBidThatLandsAfterIt(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, far := s.open(1), s.follower(tokyo)
		floor := s.save(key, 50, euWest)
		s.cut(only(far), only(far).others, 2*time.Second)
		s.store(key, 100, 2, s.follower(usEast))
		s.runFor(1200 * ms)
		for _, wei := range []uint64{10, 2000} {
			_, code := s.replace(key, wei, 2, far)
			require.Equal(t, auction.Unavailable, code)
		}
		s.runFor(2 * time.Second)
		s.settleOn(key, floor)
	})
}

func TestALoweringIsRefusedForGoodOnlyOnceAQuorumHasItsCut(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			key, entry := s.open(1), s.follower(tokyo)
			floor := s.save(key, 50, euWest)
			s.store(key, 100, 2, s.follower(usEast))
			s.reorg(s.newKey(1))
			if s.runFor(staleLimit); cutOff {
				s.cut(only(entry), only(entry).others, 5*time.Second)
				_, code := s.replace(key, 10, 2, entry)
				require.Equal(t, auction.Unavailable, code)
				return
			}
			_, code := s.replace(key, 10, 2, entry)
			require.Equal(t, auction.AbandonedParent, code)
			s.cut(only(entry), only(entry).others, 5*time.Second)
			s.reorg(key)
			s.runFor(staleLimit)
			s.serves(s.follower(euWest), floor)
		})
	}
}
