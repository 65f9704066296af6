// Package kzg checks the proofs that come with blobs, in batches. A batch uses one core.
package kzg

import (
	"context"
	"errors"
	"runtime"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg/proofs"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// ErrNoTime says nothing about the blob.
var ErrNoTime = errors.New("the relay could not check blobs in time: it is short of CPU")

var shared = sync.OnceValue(func() *batcher { return newBatcher(proofs.New(), newLanes(cores.Count(), runtime.GOMAXPROCS(0))) })

// Verify checks a builder's piece, which has its fork's length. It waits until ctx ends.
func Verify(ctx context.Context, fork submission.Fork, builder auction.PublicKey, piece submission.BlobPiece) error {
	b, blob := shared(), proofs.Blob{Data: piece.Blob(), Commitment: piece.Commitment(), Proofs: piece.Proofs()}
	if fork == submission.Electra {
		return b.lanes.run(ctx, func() error { return b.verifier.Whole(blob) })
	}
	return b.check(ctx, builder, blob)
}
