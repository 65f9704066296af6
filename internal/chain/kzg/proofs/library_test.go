package proofs

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
	"github.com/stretchr/testify/require"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// libraryDir has c-kzg's module, with the ceremony and the specification's vectors.
var libraryDir = sync.OnceValue(func() string {
	list := exec.CommandContext(context.Background(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/c-kzg-4844/v2")
	return strings.TrimSpace(string(must(list.Output())))
})

// verifiers are those that this processor can run.
var verifiers = sync.OnceValue(func() map[string]Verifier {
	all := map[string]Verifier{"portable": newVerifier(portable{})}
	if v := newWide(); v != nil {
		all["wide"] = v
	}
	return all
})

func TestMain(m *testing.M) {
	must(0, ckzg.LoadTrustedSetupFile(libraryDir()+"/src/trusted_setup.txt", 0))
	m.Run()
}

func TestTheCeremonyIsTheLibrarys(t *testing.T) {
	const counts, inG2 = 2, 65
	points := strings.Fields(string(must(os.ReadFile(libraryDir() + "/src/trusted_setup.txt"))))[counts:]
	g2, g1 := points[valuesPerBlob:], points[valuesPerBlob+inG2:]
	require.Equal(t, strings.Join(g1[:valuesPerCell], "")+g2[1]+g2[valuesPerCell], hex.EncodeToString(ceremony))
}

func prove(data []byte) Blob {
	commitment := must(ckzg.BlobToKZGCommitment((*ckzg.Blob)(data)))
	_, proofs, err := ckzg.ComputeCellsAndKZGProofs((*ckzg.Blob)(data))
	b := must(Blob{Data: data, Commitment: commitment[:]}, err)
	for _, proof := range proofs {
		b.Proofs = append(b.Proofs, proof[:]...)
	}
	return b
}

func proveWhole(b Blob) Blob {
	proof := must(ckzg.ComputeBlobKZGProof((*ckzg.Blob)(b.Data), ckzg.Bytes48(b.Commitment)))
	return Blob{b.Data, b.Commitment, proof[:]}
}

// goodBlobs are three dense blobs, and two whose proofs are at infinity.
var goodBlobs = sync.OnceValue(func() (blobs []Blob) {
	for seed := range byte(3) {
		data := make([]byte, valuesPerBlob*fr.Bytes)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
		for value := range slices.Chunk(data, fr.Bytes) {
			value[0] %= 0x73
		}
		blobs = append(blobs, prove(data))
	}
	return append(blobs, prove(make([]byte, valuesPerBlob*fr.Bytes)), prove(bytes.Repeat(new(fr.Element).SetInt64(-1).Marshal(), valuesPerBlob)))
})

func libraryAccepts(blobs ...Blob) bool {
	var commitments, proofs []ckzg.Bytes48
	var indices []uint64
	var all []ckzg.Cell
	for _, b := range blobs {
		extended, err := ckzg.ComputeCells((*ckzg.Blob)(b.Data))
		if err != nil {
			return false
		}
		all = append(all, extended[:]...)
		for i := range cells {
			commitments, proofs = append(commitments, ckzg.Bytes48(b.Commitment)), append(proofs, ckzg.Bytes48(b.proof(i)))
			indices = append(indices, uint64(i))
		}
	}
	ok, err := ckzg.VerifyCellKZGProofBatch(commitments, indices, all, proofs)
	return ok && err == nil
}

func (b Blob) proof(cell int) []byte { return b.Proofs[cell*pointSize%len(b.Proofs):][:pointSize] }

func (b Blob) clone() Blob {
	return Blob{bytes.Clone(b.Data), bytes.Clone(b.Commitment), bytes.Clone(b.Proofs)}
}

func libraryAcceptsWhole(b Blob) bool {
	ok, err := ckzg.VerifyBlobKZGProof((*ckzg.Blob)(b.Data), ckzg.Bytes48(b.Commitment), ckzg.Bytes48(b.Proofs))
	return ok && err == nil
}

func BenchmarkCells(b *testing.B) {
	for _, count := range []int{1, 3, 8, 21} {
		blobs := slices.Repeat(goodBlobs()[:3], 7)[:count]
		each := func(name string, accepts func() bool) {
			b.Run(fmt.Sprint(count, "/", name), func(b *testing.B) {
				for b.Loop() {
					require.True(b, accepts())
				}
				b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*count), "ms/blob")
			})
		}
		each("c-kzg", func() bool { return libraryAccepts(blobs...) })
		for name, v := range verifiers() {
			each(name, func() bool { return v.Cells(blobs...) == nil })
		}
	}
}
