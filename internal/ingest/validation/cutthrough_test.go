package validation

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestAnUploadFansOutNoMoreBlobsThanABlockCanHave(t *testing.T) {
	w, body := newWorld(t), ethtest.NewBody(eth.Fulu, 1, 5000, 1)
	w.voters, w.check = []roster.RelayID{1, 2, 3}, func(roster.RelayID) error { return nil }
	s := submit(body)
	most := w.Network.MaxBlobs(s.Trace.Slot)
	for i := range byte(3 * most) {
		another := slices.Clone(body.Blobs[0].Piece.Data)
		another[len(another)/2] += 1 + i
		s.Payload = append(s.Payload, payload.NewPiece(another))
	}
	_, err := w.run(t, s, nil)
	require.Error(t, err)
	require.Len(t, w.asked, most)
}

func TestLittleOfAHugeUploadLeavesBeforeItIsChecked(t *testing.T) {
	w, s := newWorld(t), submit(ethtest.NewBody(eth.Fulu, 1, 2*uncheckedBytes, 0))
	upload, err := w.run(t, s, nil)
	require.NoError(t, err)
	w.requireHeld(t, upload, s)
	require.InDelta(t, uncheckedBytes, w.left, uncheckedBytes/10)
}

func TestABidWaitsOnceAndForASlotAtMostForItsBlobsCheck(t *testing.T) {
	w := newWorld(t)
	NewBlobs(entry, w.Validator, w.Payloads, peers{w}, nil) // which sets the patience
	var waits atomic.Int32
	w.Validator.VerifyBlob = func(ctx context.Context, _ eth.Fork, _ auction.PublicKey, _ submission.BlobPiece) error {
		waits.Add(1)
		deadline, bounded := ctx.Deadline()
		assert.True(t, bounded && time.Until(deadline) <= ownPatience)
		return kzg.ErrNoTime
	}
	_, err := w.run(t, submit(ethtest.NewBody(eth.Fulu, 1, 1000, 1)), nil)
	require.Equal(t, eth.BlobsUnchecked, err)
	require.EqualValues(t, 1, waits.Load())
}
