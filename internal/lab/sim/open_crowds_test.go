package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// askAmidNotices has every relay asked for the winners of many dates, while bids rise and nothing fails. It returns the first refusal.
func (s story) askAmidNotices(count int) (refusal error) {
	key := s.open(1)
	s.runFor(settleTime + time.Second)
	s.writeNotices(0, count, in(usEast, euNorth, tokyo))
	for i := range uint64(30) {
		s.offer(s.newBid(key, 1+i, 1), s.follower(usEast))
		s.poll(everyone, key, func(r *relay, a host.Answer) {
			if a.Refusal != nil && refusal == nil {
				refusal = fmt.Errorf("%v: %w", r, a.Refusal)
			}
		})
		s.runFor(20 * ms)
	}
	s.runFor(time.Second)
	s.violations = slices.DeleteFunc(s.violations, func(v Violation) bool { return refusal != nil && v.Property == Available })
	return refusal
}

func TestABurstOfNoticesStopsNoSale(t *testing.T) {
	t.Run("one page", func(t *testing.T) {
		tellInSlotsOf(t, 6*time.Second, func(s story) { require.NoError(t, s.askAmidNotices(300)) })
	})
	t.Run("ten pages", func(t *testing.T) {
		var breach error
		tellInSlotsOf(t, 6*time.Second, func(s story) {
			if err := s.askAmidNotices(3000); err != nil {
				breach = err
			}
		})
		knownbug.Expect(t, "N20", breach)
	})
}

func TestBlocksThatHangFromEverNewNetworksKeepNoUnlistedBuilderOut(t *testing.T) {
	var breach error
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.simulation = 100 * ms
		key, entry := s.open(1), s.follower(usEast)
		s.runFor(200 * ms)
		for n := range uint64(20) {
			b := s.newBid(key, 1e9+n, madeUpBuilders)
			b.flaw, b.wholeBody, b.sender, b.network = hangs, true, fmt.Sprint("hostile ", n), 1+n
			s.offer(b, entry)
			s.runFor(30 * ms)
		}
		honest := s.newBid(key, 1e6, unlistedBuilder)
		honest.wholeBody, honest.sender = true, "honest"
		s.offer(honest, entry)
		if s.runFor(fairLimit); !honest.acked() {
			breach = fmt.Errorf("%v was not saved in %v", honest, fairLimit)
		}
	})
	knownbug.Expect(t, "S8", breach)
}

func TestAThousandNoticesStopNoSale(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) { require.NoError(t, s.askAmidNotices(1000)) })
}
