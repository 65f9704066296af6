package validation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestABeatenBidWithNoRootIsOutbidOnlyOnceItIsRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const offeredAgain = auction.Code("offered again")
		network, start := ethtest.Network(eth.Fulu, time.Now(), 12*time.Second), time.Now()
		old := ethtest.Attributes(network, 100, ethtest.Hash("parent", 1), 0)
		twin, unknown := *old, *old
		twin.ParentRoot, unknown.ParentRoot = auction.Hash{1}, auction.Hash{2}
		roots := NewRoots(&Pipeline{Network: network, Announced: func(auction.Key) []*eth.Attributes {
			if time.Since(start) < 300*time.Millisecond {
				return []*eth.Attributes{old}
			}
			return []*eth.Attributes{old, &twin}
		}})
		settle := func(on *eth.Attributes, bytes int, stalls bool) auction.Code {
			s := ethtest.NewBid(network, on, ethtest.Builder(0), auction.Wei(1)).Submit(ethtest.NewBody(eth.Fulu, 1, bytes, 0))
			outcome := make(chan auction.Code, 1)
			offer := &ingest.Offer{Trace: s.Trace, Unasked: true, Answer: func(err error) { outcome <- err.(*auction.Refusal).Code }} //nolint:errorlint // None is wrapped.
			offer.Fetch = func(ctx context.Context, _ func(payload.Piece)) (payload.Payload, error) {
				if stalls {
					<-ctx.Done()
				}
				return s.Payload, ctx.Err()
			}
			roots.Settle(t.Context(), Job{Offer: offer, Arrived: time.Now()}, auction.UnneededOn(old.ParentRoot), func() { outcome <- offeredAgain })
			code := <-outcome
			require.Equal(t, code == offeredAgain, offer.ParentRoot == on.ParentRoot)
			return code
		}
		require.Equal(t, auction.Outbid, settle(old, 2000, false))
		require.Equal(t, offeredAgain, settle(&twin, 2000, false))
		require.Equal(t, auction.UnknownParent, settle(&unknown, 2000, false))
		require.Equal(t, auction.Outbid, settle(old, 5<<20, false))
		require.Equal(t, auction.NotNeeded, settle(old, 2000, false), "a second's reading has been done")
		time.Sleep(time.Second)
		require.Equal(t, auction.Outbid, settle(old, 2000, false))
		require.Equal(t, auction.NotNeeded, settle(old, 2000, true))
	})
}

func TestABeatenBidIsNeverUploaded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		answered, unneeded := make(chan error, 1), auction.UnneededOn(auction.Hash{1})
		offer := &ingest.Offer{Answer: func(err error) { answered <- err }, Fetch: func(context.Context, func(payload.Piece)) (payload.Payload, error) {
			t.Error("its payload was asked for")
			return nil, context.Canceled
		}}
		NewRoots(&Pipeline{Network: ethtest.Network(eth.Fulu, time.Now(), 12*time.Second)}).Settle(t.Context(), Job{Offer: offer}, unneeded, nil)
		require.Equal(t, unneeded, <-answered)
	})
}
