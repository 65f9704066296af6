package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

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

func TestBlocksThatHangHoldUpNoListedBuilderAtASlowSimulator(t *testing.T) {
	var breach error
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.simulation = 700 * ms
		key, entry := s.open(1), s.follower(usEast)
		s.runFor(200 * ms)
		first := s.newBid(key, 1, 1)
		s.offer(first, entry)
		s.runFor(fairLimit)
		require.True(t, first.acked(), "with no flood there is time enough")
		s.pour(&flood{sender: senders[0], relays: []*relay{entry}, gap: 30 * ms, addresses: 1, networks: 1, keys: hostileBuilders, flaws: []*auction.Refusal{hangs}, bytes: sharedBytes}, key, 0, s.now+fairLimit)
		s.runFor(100 * ms)
		honest := s.newBid(key, 1e6, 1)
		s.offer(honest, entry)
		if s.runFor(fairLimit); !honest.acked() {
			breach = fmt.Errorf("%v was not saved in %v", honest, fairLimit)
		}
	})
	knownbug.Expect(t, "Y10", breach)
}
