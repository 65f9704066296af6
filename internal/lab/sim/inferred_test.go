package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Relays that have seen one root of a parent hash go, and missed the next, take any root that they cannot place for gone too.
func TestNoLowerBidIsServedThanOneOnARootThatIsOnlySupposedGone(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		first := s.open(1)
		s.runFor(settleTime)
		for _, r := range s.list(in(usEast, usWest)) {
			s.breakStream(r, 300*ms)
		}
		right := s.rivalOf(first)
		s.reorg(right)
		s.runFor(100 * ms)
		wrong := s.keyOn(1, right.Parent, parent{chainBlock: s.chain.on[right].chainBlock, named: auction.Hash{0xff}, wrong: true})
		tellTokyo := func(key auction.Key) {
			for _, r := range s.list(in(tokyo)) {
				r.tell(news{opened: key})
			}
		}
		tellTokyo(wrong)
		s.runFor(50 * ms)
		s.save(wrong, 9, tokyo)
		tellTokyo(right)
		s.runFor(staleLimit)
		s.save(right, 5, euWest)
		s.runFor(staleLimit)
		for _, r := range s.relays {
			require.NotNil(t, s.header(r, right).Refusal, "%v", r)
		}
	})
}
