package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

func TestEachAcknowledgedBidForOneBlockCanBeReadBack(t *testing.T) {
	tell(t, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.runFor(time.Second)
		first := s.save(key, 1000, usEast)
		second := s.rebid(first, 2000, first.builder)
		require.Empty(t, s.answerTo(second, entry))
		read := func(nth int) host.Answer {
			var answer *host.Answer
			s.follower(tokyo).process.ask(&request{what: "read back", answered: func(a host.Answer) { answer = &a }}, func(id host.RequestID) node.Event {
				return node.ReadBack{Request: id, Slot: key.Slot, BlockHash: first.Rank.BlockHash, Builder: first.Rank.Builder, Nth: nth}
			})
			s.runWhile(func() bool { return answer == nil })
			return *answer
		}
		for _, afterLast := range []auction.Code{auction.UnknownBid, auction.Unavailable} {
			for i, b := range []*bid{second, first} {
				require.Equal(t, b.ID, read(1+i).Bid.ID)
				require.NotNil(t, s.follower(tokyo).process.payload(b.Ref()))
			}
			require.Equal(t, afterLast, codeOf(read(3)))
			s.killAll(only(s.voters(usEast)[0]))
		}
	})
}
