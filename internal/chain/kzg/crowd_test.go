package kzg

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/chain/kzg/proofs"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// noZeros refuses a batch with a blob of 0.
type noZeros struct{ proofs.Verifier }

func (noZeros) Cells(blobs ...proofs.Blob) error {
	defer runtime.Gosched() // so that a blob could join a batch that has been read
	if slices.ContainsFunc(blobs, func(b proofs.Blob) bool { return b.Data[0] == 0 }) {
		return proofs.ErrMismatch
	}
	return nil
}

func TestEachOfACrowdGetsItsOwnVerdictWhileOthersGiveUp(t *testing.T) {
	b := newBatcher(noZeros{}, newLanes(3, 4))
	var callers sync.WaitGroup
	for caller := range 64 {
		callers.Go(func() {
			for n := caller; n < caller+100; n++ {
				ctx, cancel := context.WithCancel(t.Context())
				givesUp, blob := n%3 == 0, byte(n%11)
				if givesUp {
					go cancel()
				}
				err := b.check(ctx, auction.PublicKey{byte(caller % 2)}, proofs.Blob{Data: []byte{blob}})
				if cancel(); !givesUp || !errors.Is(err, ErrNoTime) {
					assert.Equal(t, map[byte]error{0: proofs.ErrMismatch}[blob], err)
				}
			}
		})
	}
	callers.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	assert.Empty(t, b.open)
}
