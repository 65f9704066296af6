package validation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

func TestAVoterPassesABlobOnOnceAndGivesEveryNeighbourItsVerdict(t *testing.T) {
	good := ethtest.NewBody(eth.Fulu, 1, 5000, 1).Blobs[0].Piece
	spoiled := slices.Clone(good.Data)
	spoiled[len(spoiled)-1] ^= 1
	for valid, blob := range map[bool]payload.Piece{true: good, false: payload.NewPiece(spoiled)} {
		voter := newWorld(t)
		voter.Payloads.Use(func(c *courier.Courier) { c.Publish(attributes.Slot, blob) })
		for neighbour := range roster.RelayID(3) {
			_, err := voter.Blobs.check(t.Context(), 5+neighbour, blobRequest{Slot: attributes.Slot, Name: blob.Name, Route: holders})
			assert.Equal(t, valid, err == nil)
		}
		assert.InDelta(t, 2*len(blob.Data), voter.bytesSent(), 1000)
	}
}

func TestABlobSentAheadIsLeftToItsVoter(t *testing.T) {
	blob := ethtest.NewBody(eth.Fulu, 1, 5000, 1).Blobs[0].Piece
	for answer, stillNew := range map[error]bool{nil: false, errDown: true} {
		w := newWorld(t)
		w.voters, w.check = []roster.RelayID{1}, func(roster.RelayID) error { return answer }
		w.Blobs.Ahead(attributes.Slot, auction.PublicKey{}, blob)
		assert.Equal(t, stillNew, w.Validator.IsNewBlob(attributes.Slot, blob))
		assert.Zero(t, w.bytesSent())
	}
}

func TestABlobThatANeighbourSharedIsLentAndNeitherCheckedNorSentAgain(t *testing.T) {
	s := submit(ethtest.NewBody(eth.Fulu, 1, 5000, 1))
	w, blob := newWorld(t), s.Payload[len(s.Payload)-1]
	w.Payloads.Use(func(c *courier.Courier) { c.Complete(attributes.Slot, auction.PublicKey{1}, payload.Payload{blob}) })
	_, err := w.Blobs.hearShared(t.Context(), 1, blobRequest{Slot: attributes.Slot, Name: blob.Name, Route: holders})
	require.NoError(t, err)
	w.Payloads.Use(func(c *courier.Courier) { assert.True(t, c.Lend(attributes.Slot, s.Trace.Builder, blob.Name)) })
	_, err = w.run(t, s, nil)
	require.NoError(t, err)
	assert.Empty(t, w.staged)
	assert.Less(t, w.bytesSent(), len(blob.Data))
}

func TestAVoterWithNoTimeSendsNothingAhead(t *testing.T) {
	blob, w := ethtest.NewBody(eth.Fulu, 1, 5000, 1).Blobs[0].Piece, newWorld(t)
	w.Payloads.Use(func(c *courier.Courier) {
		c.Publish(attributes.Slot, blob)
		c.TakeAhead(time.Hour, attributes.Slot, auction.Hash{1}, 1, 21)
	})
	w.Blobs.Ahead(attributes.Slot, auction.PublicKey{}, blob)
	assert.True(t, w.Validator.IsNewBlob(attributes.Slot, blob))
	assert.Zero(t, w.bytesSent())
}
