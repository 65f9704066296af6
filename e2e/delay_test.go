package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestADelayedHeaderIsOfALaterBid(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	parent := n.nextAuction().Final()
	start := n.eth.SlotStart(parent.Attributes.Slot)
	n.bid(t, usEast, parent, 100)
	sleepUntil(start)
	answers := make(chan answer)
	for _, relay := range []int{tokyo, euWest} {
		go func() { answers <- n.call(t, relay, headerPath(parent)+"?headerDelay=900", sszType, nil) }()
	}
	later := n.bid(t, usEast, parent, 200)
	owed := time.Since(start)+settleTime < 700*time.Millisecond // a busy machine may save it too late
	for range 2 {
		header, err := ethtest.ParseHeader((<-answers).body, true)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), 700*time.Millisecond)
		require.True(t, header.BlockHash() == later || !owed)
	}
}

func TestAClientThatConnectsAfterItsDateGetsOneWinnerWhileBidsRise(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	parent := n.nextAuction().Final()
	n.bid(t, usEast, parent, 100)
	date := time.Now()
	var asking sync.WaitGroup
	var winners [2]auction.Hash
	for i, relay := range []int{tokyo, euWest} {
		asking.Go(func() {
			sleepUntil(date.Add(600 * time.Millisecond))
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, n.Relays()[relay].URL+headerPath(parent), nil)
			request.Header = http.Header{"User-Agent": {"Nimbus/v26.12.1"}, "Accept": {sszType}, "Date-Milliseconds": {fmt.Sprint(date.UnixMilli())}, "X-Timeout-Ms": {"1500"}}
			a := n.do(t, request)
			if a.status == http.StatusServiceUnavailable && time.Since(date) > 700*time.Millisecond {
				return // a busy machine has made even its later moment too old
			}
			a.require(t, http.StatusOK)
			header, err := ethtest.ParseHeader(a.body, true)
			require.NoError(t, err)
			winners[i] = header.BlockHash()
		})
	}
	for value := uint64(101); time.Since(date) < 600*time.Millisecond; value++ {
		n.bid(t, usEast, parent, value)
	}
	asking.Wait()
	require.True(t, winners[0] == winners[1] || slices.Contains(winners[:], auction.Hash{}))
}
