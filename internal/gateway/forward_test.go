package gateway_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
)

func startPair(t *testing.T, config gateway.Config) (f *front, first, second *relay) {
	t.Helper()
	network := networkIn(eth.Electra)
	first, second = startRelay(t, network), startRelay(t, network)
	return startGateway(t, config, first, second), first, second
}

func TestABidOutlivesItsRelay(t *testing.T) {
	faults := map[string]func(*testing.T, *relay) error{
		"killed":      func(_ *testing.T, r *relay) error { r.link.kill(); return nil },
		"silent":      func(t *testing.T, r *relay) error { r.link.freeze(t); return nil },
		"stuck":       func(t *testing.T, _ *relay) error { <-t.Context().Done(); return nil },
		"unavailable": func(*testing.T, *relay) error { return auction.NoMajority },
		"overloaded":  func(*testing.T, *relay) error { return auction.Refuse(auction.Overloaded, "full") },
	}
	for name, fail := range faults {
		for moment, uploaded := range map[string]bool{" before the upload": false, " after the upload": true} {
			bubble.Run(t, name+moment, func(t *testing.T) {
				f, first, second := startPair(t, gateway.Config{PrivateBlobs: true})
				first.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
					if uploaded {
						_, _ = fetch(ctx, offer)
					}
					return fail(t, first)
				})
				f.requireSaved(t, smallBid(first.network), second)
				require.EqualValues(t, 1, first.offers.Load())
			})
		}
	}
}

func TestBidsAvoidASilentRelayUntilItIsBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, first, second := startPair(t, gateway.Config{})
		bid, thaw := smallBid(first.network), first.link.freeze(t)
		require.Eventually(t, func() bool { return f.problems() != "" }, soon, poll)
		f.requireSaved(t, bid, second)
		require.True(t, f.Status().Ready)
		thaw()
		require.Eventually(t, func() bool { return f.problems() == "" }, soon, poll)
		f.requireSaved(t, bid, first)
		require.EqualValues(t, 1, first.offers.Load())
	})
}

func TestABidWaitsForItsOnlyRelayToReconnect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		f := startGateway(t, gateway.Config{}, r)
		r.judgeWith(func(context.Context, *ingest.Offer) error {
			r.judgeWith(r.save)
			r.link.dropConnections()
			return outbid
		})
		f.requireSaved(t, smallBid(r.network), r)

		r.link.kill()
		f.bid(t, smallBid(r.network)).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		require.False(t, f.Status().Ready)
	})
}

func TestEachBidCanGoToSeveralRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, first, second := startPair(t, gateway.Config{SendTo: 2, PrivateBlobs: true})
		bid, answered := smallBid(first.network), make(chan struct{})
		second.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
			<-answered
			return second.save(ctx, offer)
		})
		f.requireSaved(t, bid, first)
		close(answered)
		require.Equal(t, bid.Payload.Root(), receive(t, second.saved).Root(), "the payload outlasts the request")

		first.refuseWith(auction.Refuse(auction.UnknownParent, "this relay's feed is late"))
		second.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
			time.Sleep(20 * time.Millisecond)
			return second.save(ctx, offer)
		})
		f.requireSaved(t, bid, second)

		first.refuseWith(auction.NoMajority)
		second.refuseWith(auction.Refuse(auction.Overloaded, "full"))
		f.bid(t, bid).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)

		first.refuseWith(outbid)
		second.link.freeze(t)
		f.bid(t, bid).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
	})
}

func TestABidThatARelayMayHaveSavedGetsNoFinalRefusal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		closed := auction.Refuse(auction.AuctionClosed, "the proposer has signed")
		f, first, second := startPair(t, gateway.Config{PrivateBlobs: true})
		// The gateway also turns to the second relay if the first is merely slow, so the order is fixed here.
		dead := make(chan struct{})
		first.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
			_ = first.save(ctx, offer)
			first.link.kill()
			close(dead)
			return nil
		})
		second.judgeWith(func(context.Context, *ingest.Offer) error {
			<-dead
			return closed
		})
		f.bid(t, smallBid(first.network)).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		f.bid(t, smallBid(first.network)).RequireRefusal(t, http.StatusBadRequest, auction.AuctionClosed)
	})
}

func TestListingMoreRelaysLosesNoBidOnASlowUplink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size, oneCopy, uploadLimit = 2 << 20, 1600 * time.Millisecond, 2 * time.Second
		network := networkIn(eth.Electra)
		relays := []*relay{startRelay(t, network), startRelay(t, network), startRelay(t, network)}
		f := startGateway(t, gateway.Config{PrivateBlobs: true}, relays...)
		uplink := make(chan struct{}, 1) // taken in turns
		for _, r := range relays {
			r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
				ctx, cancel := context.WithTimeout(ctx, uploadLimit)
				defer cancel()
				return r.save(ctx, offer)
			})
			r.link.pace.Store(new(func(bytes int) {
				uplink <- struct{}{}
				time.Sleep(oneCopy * time.Duration(bytes) / size)
				<-uplink
			}))
		}
		f.requireSaved(t, newBid(network, 100, ethtest.NewBody(eth.Electra, 1, size, 0)), relays[0])
	})
}

func TestBidsAvoidARelayThatHasLostItsPeers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, first, second := startPair(t, gateway.Config{PrivateBlobs: true})
		noticed := make(chan struct{})
		first.judgeWith(func(ctx context.Context, _ *ingest.Offer) error {
			select {
			case <-noticed:
			case <-ctx.Done():
			}
			return auction.NoMajority
		})
		f.requireSaved(t, smallBid(first.network), second)
		f.requireSaved(t, smallBid(first.network), second)
		close(noticed)
		require.Eventually(t, func() bool { return f.problems() == auction.NoMajority.Error() }, soon, poll, "an answer counts after its bid is saved elsewhere")
		f.requireSaved(t, smallBid(first.network), second)
		require.EqualValues(t, 1, first.offers.Load())
	})
}
