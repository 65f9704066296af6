package kzg_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
)

func TestTheCeremonyIsTheLibrarys(t *testing.T) {
	dir, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/c-kzg-4844/v2").Output()
	require.NoError(t, err)
	text, err := os.ReadFile(strings.TrimSpace(string(dir)) + "/src/trusted_setup.txt")
	require.NoError(t, err)
	const counts = 2
	want, err := hex.DecodeString(strings.Join(strings.Fields(string(text))[counts:], ""))
	require.NoError(t, err)
	got, err := os.ReadFile("ceremony.bin")
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got))
}

func TestOnlyABlobsOwnProofsPass(t *testing.T) {
	for _, fork := range []submission.Fork{submission.Electra, submission.Fulu} {
		valid, other := submission.BlobPiece(ethtest.NewBlob(fork, 1).Piece.Data), submission.BlobPiece(ethtest.NewBlob(fork, 2).Piece.Data)
		require.NoError(t, kzg.Verify(fork, valid))
		require.True(t, kzg.Ready())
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
			require.Error(t, kzg.Verify(fork, forged), "%s: %s", fork, name)
		}
	}
}
