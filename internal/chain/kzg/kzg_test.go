package kzg_test

import (
	"bytes"
	"crypto/sha256"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestOnlyABlobsOwnProofsPass(t *testing.T) {
	for _, fork := range []submission.Fork{submission.Electra, submission.Fulu} {
		valid, other := submission.BlobPiece(ethtest.NewBlob(fork, 1).Piece.Data), submission.BlobPiece(ethtest.NewBlob(fork, 2).Piece.Data)
		require.NoError(t, kzg.Verify(t.Context(), fork, auction.PublicKey{}, valid))
		last := len(valid.Proofs()) - submission.PointSize
		for name, forge := range map[string]func(submission.BlobPiece){
			"another commitment":     func(p submission.BlobPiece) { copy(p.Commitment(), other.Commitment()) },
			"another last proof":     func(p submission.BlobPiece) { copy(p.Proofs()[last:], other.Proofs()[last:]) },
			"not a point":            func(p submission.BlobPiece) { clear(p.Proofs()[last:]) },
			"another last value":     func(p submission.BlobPiece) { p[len(p)-1] ^= 1 },
			"a value over the order": func(p submission.BlobPiece) { p.Blob()[0] = 0xff },
		} {
			forged := bytes.Clone(valid)
			forge(forged)
			require.Error(t, kzg.Verify(t.Context(), fork, auction.PublicKey{}, forged), "%s: %s", fork, name)
		}
	}
}

// BenchmarkNineBlobs also reports how long a millisecond's urgent work takes meanwhile. Pin it to two cores.
func BenchmarkNineBlobs(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	cores.Claim(1)
	blob := ethtest.NewBlob(submission.Fulu, 1).Piece.Data
	require.NoError(b, kzg.Verify(b.Context(), submission.Fulu, auction.PublicKey{}, blob))
	var urgent []time.Duration
	for b.Loop() {
		var checks errgroup.Group
		for range 9 {
			checks.Go(func() error { return kzg.Verify(b.Context(), submission.Fulu, auction.PublicKey{}, blob) })
		}
		done := make(chan error, 1)
		go func() { done <- checks.Wait() }()
		for len(done) == 0 {
			const pause = 5 * time.Millisecond
			due := time.Now().Add(pause)
			time.Sleep(pause)
			for range 10 {
				sha256.Sum256(blob)
			}
			urgent = append(urgent, time.Since(due))
		}
		require.NoError(b, <-done)
	}
	slices.Sort(urgent)
	b.ReportMetric(urgent[len(urgent)/2].Seconds()*1000, "urgent-p50-ms")
	b.ReportMetric(urgent[len(urgent)*99/100].Seconds()*1000, "urgent-p99-ms")
}
