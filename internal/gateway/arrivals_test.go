package gateway_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// lastSecond is a gateway that makes bids firm from a second before their slot, and its one relay.
type lastSecond struct {
	*front
	relay *relay
	// sequences has the one with which the relay was last offered each value.
	sequences sync.Map
}

func startLastSecond(t *testing.T, network *eth.Network) *lastSecond {
	l := &lastSecond{relay: startRelay(t, network)}
	l.relay.judgeWith(func(_ context.Context, offer *ingest.Offer) error {
		l.sequences.Store(offer.Trace.Value, offer.Sequence)
		return outbid
	})
	l.front = startGateway(t, gateway.Config{FirmBefore: time.Second}, l.relay)
	return l
}

func slotBefore() *eth.Network {
	return ethtest.Network(eth.Electra, time.Now().Add(-(slot-1)*12*time.Second), 12*time.Second)
}

func (l *lastSecond) sleepUntil(before time.Duration) {
	time.Sleep(time.Until(l.relay.network.SlotStart(slot).Add(-before)))
}

func (l *lastSecond) isFirm(t *testing.T, before time.Duration, parent, wei uint64, sequence string) bool {
	attributes := ethtest.Attributes(l.relay.network, slot, ethtest.Hash("parent", parent), 0)
	bid := ethtest.NewBid(l.relay.network, attributes, ethtest.Builder(0), auction.Wei(wei)).Submit(ethtest.NewBody(eth.Electra, 1, 1<<10, 0))
	l.sleepUntil(before)
	reply := l.Post(t, wholebody.Path+"?cancellations=1", withHeader(webtest.SendSSZ, wholebody.SequenceHeader, sequence), bid.SSZ())
	require.Equal(t, http.StatusAccepted, reply.Status, "it is outbid, or replaced by one that woke first: %s", reply.Body)
	offered, _ := l.sequences.Load(auction.Wei(wei))
	return offered == uint64(0)
}

func TestABidThatWaitsOutAnOutageIsNotMadeFirmByIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := startLastSecond(t, slotBefore())
		l.sleepUntil(1600 * time.Millisecond)
		thaw := l.relay.link.freeze(t)
		l.relay.link.dropConnections()
		var bids sync.WaitGroup
		var lowered, retried, last bool
		bids.Go(func() { lowered = l.isFirm(t, 1350*time.Millisecond, 1, 10, "2") })
		bids.Go(func() { retried = l.isFirm(t, 950*time.Millisecond, 1, 100, "1") })
		bids.Go(func() { last = l.isFirm(t, 900*time.Millisecond, 1, 20, "3") })
		l.sleepUntil(800 * time.Millisecond)
		thaw()
		bids.Wait()
		require.False(t, lowered, "it came before the last second")
		require.False(t, retried, "its replacement came before the last second")
		require.True(t, last)
	})
}

func TestAReplacedBidIsNeverFirmWhateverCameBetween(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := startLastSecond(t, slotBefore())
		require.False(t, l.isFirm(t, 4*time.Second, 1, 10, "5"))
		require.False(t, l.isFirm(t, 3*time.Second, 1, 90, "1"))
		require.False(t, l.isFirm(t, 2*time.Second, 2, 11, "6"))
		require.False(t, l.isFirm(t, 900*time.Millisecond, 1, 100, "4"))
		require.True(t, l.isFirm(t, 800*time.Millisecond, 3, 12, "2"), "each parent has its own count")
		require.True(t, l.isFirm(t, 700*time.Millisecond, 1, 14, "8"))
		require.True(t, l.isFirm(t, 600*time.Millisecond, 1, 13, "7"), "a firm bid replaces nothing")
	})
}

func TestBidsAreFirmInTimeAfterSlotsHaveShortened(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := ethtest.Network(eth.Electra, time.Now().Add(-36*time.Second), 12*time.Second)
		network.SlotLengths = []auction.Retiming{{From: 2, Length: 6 * time.Second}, {From: 4, Length: 3 * time.Second}}
		l := startLastSecond(t, network)
		require.False(t, l.isFirm(t, 1100*time.Millisecond, 1, 10, "1"))
		require.True(t, l.isFirm(t, 900*time.Millisecond, 1, 11, "2"))
	})
}
