package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABuilderIsBlamedOnlyIfItsBlockIsStillNotImportedWhenItsSlotEnds(t *testing.T) {
	for _, valid := range []bool{true, false} {
		tell(t, func(s story) {
			signed, asked := s.blockToSend(), s.follower(usEast)
			importedAt := s.now + 2500*ms
			signed.importedBy = func(r *relay) bool { return valid && r != asked && s.now > importedAt }
			s.deliver(signed, asked, true)
			s.runFor(6 * time.Second)
			require.Equal(t, valid, s.counts["checked: blame"] == 0)
		})
	}
}

func TestABuilderWhoseBlockWasNotImportedCannotBlankTheNextAuction(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.importedBy = only()
		s.deliver(signed, s.follower(usEast), true)
		s.runFor(1500 * ms)
		next := s.open(2)
		s.runFor(100 * ms)
		for _, r := range s.relays {
			again := s.newBid(next, 9, signed.bid.builder)
			s.offer(again, r)
			s.runWhile(func() bool { return !again.acked() && again.refusal == nil })
			require.NotNil(t, again.refusal, r)
			require.Equal(t, auction.BuilderNotAllowed, again.refusal.Code)
		}
		honest := s.newBid(next, 1, signed.bid.builder+1)
		s.offer(honest, s.follower(tokyo))
		s.runFor(time.Second)
		require.True(t, honest.acked())
	})
}
