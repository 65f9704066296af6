// Package kzg checks the proofs that come with a blob, with the audited c-kzg
// library. A check uses one core, and checks take the last core only while nothing else wants it.
package kzg

import (
	"context"
	"errors"
	"slices"
	"sync"

	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
)

// ErrNoTime says nothing about the blob.
var ErrNoTime = errors.New("the relay could not check blobs in time: it has just started, or is short of CPU")

var errMismatch = errors.New("the proof does not match the blob and its commitment")

var checks = sync.OnceValue(func() *lanes { return newLanes(cores.Count()) })

// Verify checks a piece that has its fork's length. It waits for the library and for a core until ctx ends.
func Verify(ctx context.Context, fork submission.Fork, piece submission.BlobPiece) error {
	if err := library.await(ctx); err != nil {
		return err
	}
	return checks().run(ctx, func() error { return verifyPiece(fork, piece) })
}

func verifyPiece(fork submission.Fork, piece submission.BlobPiece) error {
	verify := verifyCells
	if fork == submission.Electra {
		verify = verifyWhole
	}
	valid, err := verify((*ckzg.Blob)(piece.Blob()), ckzg.Bytes48(piece.Commitment()), piece.Proofs())
	if err == nil && !valid {
		return errMismatch
	}
	return err
}

// verifyWhole is verify_blob_kzg_proof of EIP-4844.
func verifyWhole(blob *ckzg.Blob, commitment ckzg.Bytes48, proof []byte) (bool, error) {
	return ckzg.VerifyBlobKZGProof(blob, commitment, ckzg.Bytes48(proof))
}

// verifyCells is verify_cell_kzg_proof_batch of EIP-7594, for every cell of the blob.
func verifyCells(blob *ckzg.Blob, commitment ckzg.Bytes48, flatProofs []byte) (bool, error) {
	cells, err := ckzg.ComputeCells(blob)
	if err != nil {
		return false, err
	}
	indices, proofs := make([]uint64, len(cells)), make([]ckzg.Bytes48, len(cells))
	for i := range cells {
		indices[i], proofs[i] = uint64(i), ckzg.Bytes48(flatProofs[i*submission.PointSize:])
	}
	return ckzg.VerifyCellKZGProofBatch(slices.Repeat([]ckzg.Bytes48{commitment}, len(cells)), indices, cells[:], proofs)
}
