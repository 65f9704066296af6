package validation

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

// linkTo takes one neighbour's calls to the voter that checks its blobs.
type linkTo struct {
	peers
	voter *Blobs
	from  roster.RelayID
	bytes *atomic.Int64
}

func (l linkTo) Call(ctx context.Context, _ roster.RelayID, _ rpc.Method, request []byte) ([]byte, error) {
	l.bytes.Add(int64(len(request)))
	return l.voter.checkForNeighbour(ctx, l.from, request)
}

// askTogether has six neighbours ask one voter about a blob, and returns its answers and how many copies they sent it.
func askTogether(t *testing.T, voter *Blobs, blob payload.Piece) (answers []error, copies int) {
	var asks sync.WaitGroup
	var sent atomic.Int64
	answers = make([]error, 6)
	for i := range answers {
		neighbour := newWorld(t).Blobs
		neighbour.self = roster.RelayID(1 + i)
		neighbour.peers = linkTo{voter: voter, from: neighbour.self, bytes: &sent}
		asks.Go(func() {
			answers[i] = neighbour.ask(entry, blobRequest{attributes.Slot, holders, blob.Name}, blob, farPatience)
		})
	}
	asks.Wait()
	return answers, int(sent.Load()) / len(blob.Data)
}

func TestNeighboursSendTheirVoterABlobOnceAndAllHearItsVerdict(t *testing.T) {
	good := ethtest.NewBody(eth.Fulu, 1, 5000, 1).Blobs[0].Piece
	answers, copies := askTogether(t, newWorld(t).Blobs, good)
	assert.Equal(t, make([]error, 6), answers)
	assert.Equal(t, 1, copies)

	spoiled := slices.Clone(good.Data)
	spoiled[len(spoiled)-1] ^= 1
	answers, _ = askTogether(t, newWorld(t).Blobs, payload.NewPiece(spoiled))
	assert.NotContains(t, answers, nil)
}

func TestANeighbourThatNeverSendsABlobHoldsUpNobodyForLong(t *testing.T) {
	voter, blob := newWorld(t).Blobs, ethtest.NewBody(eth.Fulu, 1, 5000, 1).Blobs[0].Piece
	reply, err := voter.checkForNeighbour(t.Context(), 7, codec.Marshal(&blobRequest{Slot: attributes.Slot, Name: blob.Name}))
	require.NoError(t, err)
	require.Equal(t, sendIt, reply)
	answers, _ := askTogether(t, voter, blob)
	assert.Equal(t, make([]error, 6), answers)
}
