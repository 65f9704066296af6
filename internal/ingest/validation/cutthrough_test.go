package validation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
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
