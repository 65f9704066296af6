// Package blobproofs compares three ways to check the cell proofs of one Fulu blob.
package blobproofs

import (
	"crypto/rand"
	"os/exec"
	"slices"
	"strings"
	"testing"

	goethkzg "github.com/crate-crypto/go-eth-kzg"
	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/experiments/blob-proofs/handwritten"
)

const cells = goethkzg.CellsPerExtBlob

func loadC(b *testing.B) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/c-kzg-4844/v2").Output()
	require.NoError(b, err)
	require.NoError(b, ckzg.LoadTrustedSetupFile(strings.TrimSpace(string(dir))+"/src/trusted_setup.txt", 0))
}

func BenchmarkLoad(b *testing.B) {
	b.Run("go-eth-kzg", func(b *testing.B) {
		for b.Loop() {
			_, err := goethkzg.NewContext4096Secure()
			require.NoError(b, err)
		}
	})
	b.Run("c-kzg", func(b *testing.B) {
		for b.Loop() {
			loadC(b)
			ckzg.FreeTrustedSetup()
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	library, err := goethkzg.NewContext4096Secure()
	require.NoError(b, err)
	loadC(b)
	defer ckzg.FreeTrustedSetup()

	var blob goethkzg.Blob
	for value := range slices.Chunk(blob[:], 32) {
		rand.Read(value[1:])
	}
	commitment, err := library.BlobToKZGCommitment(&blob, 0)
	require.NoError(b, err)
	_, proofs, err := library.ComputeCellsAndKZGProofs(&blob, 0)
	require.NoError(b, err)
	var indices []uint64
	var flatProofs []byte
	var cProofs []ckzg.Bytes48
	for i, proof := range proofs {
		indices, flatProofs, cProofs = append(indices, uint64(i)), append(flatProofs, proof[:]...), append(cProofs, ckzg.Bytes48(proof))
	}

	b.Run("go-eth-kzg", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			extended, err := library.ComputeCells(&blob, 1)
			require.NoError(b, err)
			require.NoError(b, library.VerifyCellKZGProofBatch(slices.Repeat([]goethkzg.KZGCommitment{commitment}, cells), indices, extended[:], proofs[:]))
		}
	})
	b.Run("c-kzg", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			extended, err := ckzg.ComputeCells((*ckzg.Blob)(&blob))
			require.NoError(b, err)
			valid, err := ckzg.VerifyCellKZGProofBatch(slices.Repeat([]ckzg.Bytes48{ckzg.Bytes48(commitment)}, cells), indices, extended[:], cProofs)
			require.True(b, valid, err)
		}
	})
	b.Run("handwritten", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			require.NoError(b, handwritten.VerifyCellProofs(blob[:], commitment[:], flatProofs, 1))
		}
	})
}
