package eth

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestBlobsThatNoHelperVouchesForAreCheckedHere(t *testing.T) {
	var blobs []payload.Piece
	var hashes []common.Hash
	for i := range runtime.GOMAXPROCS(0) + 1 {
		data := make([]byte, Fulu.BlobPieceSize())
		data[0], data[1] = byte(i), byte(i>>8)
		blobs, hashes = append(blobs, payload.NewPiece(data)), append(hashes, common.Hash(VersionedHash(submission.BlobPiece(data).Commitment())))
	}
	var checkedHere atomic.Int32
	checker := newBlobChecker(func(Fork, auction.PublicKey, submission.BlobPiece) error {
		checkedHere.Add(1)
		return errors.New("bad proof")
	})
	allButSecond := func(_ auction.Slot, blob payload.Piece) bool { return blob.Name != blobs[1].Name }

	unproven, err := checker.match(1, blobs, hashes)
	require.NoError(t, err)
	require.ErrorContains(t, checker.prove(Fulu, 1, auction.PublicKey{}, unproven, allButSecond), "blob 1: bad proof")
	require.EqualValues(t, 1, checkedHere.Load())
}

func TestABlobThatCouldNotBeCheckedIsNotCalledInvalid(t *testing.T) {
	checker := newBlobChecker(func(Fork, auction.PublicKey, submission.BlobPiece) error { return kzg.ErrNoTime })
	blob := payload.NewPiece([]byte("a blob"))
	require.Equal(t, BlobsUnchecked, checker.prove(Fulu, 1, auction.PublicKey{}, NewBlobs{0: blob}, nil))
	require.True(t, checker.isNew(1, blob))
}
