package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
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
