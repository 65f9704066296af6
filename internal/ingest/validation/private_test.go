package validation

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// blobWork is what a bid's answer has waited for.
type blobWork struct{ checked, sent int }

func (w *world) workFor(t *testing.T, builder int, body ethtest.Body) (blobWork, *auction.Bid) {
	t.Helper()
	var checked atomic.Int32
	w.Validator.VerifyBlob = func(context.Context, eth.Fork, auction.PublicKey, submission.BlobPiece) error {
		checked.Add(1)
		return nil
	}
	w.left = 0
	upload, err := w.run(t, ethtest.NewBid(network, attributes, ethtest.Builder(builder), auction.Wei(100)).Submit(body), nil)
	require.NoError(t, err)
	return blobWork{int(checked.Load()), w.left / eth.Fulu.BlobPieceSize()}, upload.Bid
}

func TestABidTakesNoLessWorkForARivalsHavingItsBlob(t *testing.T) {
	body := ethtest.NewBody(eth.Fulu, 1, 5000, 2)
	synctest.Test(t, func(t *testing.T) {
		here, peer := newWorld(t), newWorld(t)
		first, bid := here.workFor(t, 0, body)
		require.Equal(t, blobWork{2, 2}, first)
		peer.Validator.Learn(bid.Key.Slot, eth.BlobNames(bid)...)
		peer.Payloads.Use(func(c *courier.Courier) { c.Placed(bid.Key.Slot, holders.Relays(), eth.BlobNames(bid)...) })
		for _, w := range []*world{here, peer} {
			own, _ := w.workFor(t, 0, body)
			require.Zero(t, own)
			rivals, _ := w.workFor(t, 1, body)
			require.Equal(t, first, rivals)
		}
	})
}

func TestABlobIsCheckedAndSentOnceIfItIsShared(t *testing.T) {
	body := ethtest.NewBody(eth.Fulu, 1, 5000, 1)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Payloads.Use(func(c *courier.Courier) { c.Publish(attributes.Slot, body.Blobs[0].Piece) })
		w.workFor(t, 0, body)
		rivals, _ := w.workFor(t, 1, body)
		require.Zero(t, rivals)
	})
}
