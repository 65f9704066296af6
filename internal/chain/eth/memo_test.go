package eth

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestConcurrentBidsShareOneProofCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checks atomic.Int32
		finish := make(chan struct{})
		checker := newBlobChecker(func(Fork, auction.PublicKey, submission.BlobPiece) error {
			checks.Add(1)
			<-finish
			return nil
		})
		blob := payload.NewPiece(make([]byte, Fulu.BlobPieceSize()))
		bid := func() { assert.NoError(t, checker.prove(Fulu, 1, auction.PublicKey{}, NewBlobs{0: blob}, nil)) }

		var bids sync.WaitGroup
		for range 8 {
			bids.Go(bid)
		}
		synctest.Wait()
		close(finish)
		bids.Wait()
		bid()
		assert.EqualValues(t, 1, checks.Load())
	})
}

func TestMemoIsBoundedAndForgetsOldSlots(t *testing.T) {
	m := newMemo[int](4)
	for i := range 11 {
		m.put(auction.Hash{byte(i)}, i, auction.Slot(i))
		assert.LessOrEqual(t, len(m.entries), 4)
	}
	m.forget(10)
	value, found := m.get(auction.Hash{10})
	assert.True(t, found)
	assert.Equal(t, 10, value)
	assert.Len(t, m.entries, 1)
}
