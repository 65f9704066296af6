package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The entry relay is cut off just after the copies have left, so their receipts are lost.
func TestABidThatMayBeStoredIsNotCalledReplaced(t *testing.T) {
	t.Parallel()
	for outage := 250 * ms; outage <= 650*ms; outage += 50 * ms {
		t.Run(outage.String(), func(t *testing.T) {
			tellInSlotsOf(t, 12*time.Second, func(s story) {
				key, entry := s.open(1), s.voters(usEast)[0]
				s.save(key, 1, usEast)
				s.store(key, 2, 2, entry)
				s.runFor(time.Second)
				high := s.sequence(s.newBid(key, 100, 2))
				s.offer(high, entry)
				s.runWhile(func() bool { return !slices.ContainsFunc(high.syncedAt, in(usEast).others) })
				s.cut(only(entry).others, only(entry), outage)
				s.cut(only(entry), only(entry).others, outage)
				s.runFor(200 * ms)
				s.replace(key, 10, 2, entry)
				s.runFor(4 * time.Second)
				require.True(t, high.refusal == nil || high.refusal.Code == auction.Unavailable, "it was answered %v", high.refusal)
			})
		})
	}
}
