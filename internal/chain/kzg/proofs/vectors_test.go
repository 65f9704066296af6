package proofs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// vector is one of the consensus specification's. An output of null means malformed input.
type vector[Output any] struct {
	Input struct {
		Blob, Commitment, Proof    string
		Commitments, Cells, Proofs []string
		Indices                    []int `yaml:"cell_indices"`
	}
	Output Output
}

func vectors[Output any](t *testing.T, function string) map[string]vector[Output] {
	t.Helper()
	all := map[string]vector[Output]{}
	for _, file := range must(filepath.Glob(libraryDir() + "/tests/" + function + "/kzg-mainnet/*/data.yaml")) {
		var v vector[Output]
		require.NoError(t, yaml.Unmarshal(must(os.ReadFile(file)), &v))
		all[strings.TrimPrefix(filepath.Base(filepath.Dir(file)), function+"_case_")] = v
	}
	require.NotEmpty(t, all)
	return all
}

func unhex(texts ...string) (joined []byte) {
	for _, text := range texts {
		joined = append(joined, common.FromHex(text)...)
	}
	return joined
}

func requireCells(t *testing.T, name string, valid bool, blobs ...Blob) {
	t.Helper()
	for kind, v := range verifiers() {
		require.Equal(t, valid, v.Cells(blobs...) == nil, "%s: %s", kind, name)
	}
}

func TestTheVectorsOfWholeBlobs(t *testing.T) {
	for name, c := range vectors[bool](t, "verify_blob_kzg_proof") {
		for kind, v := range verifiers() {
			require.Equal(t, c.Output, v.Whole(Blob{unhex(c.Input.Blob), unhex(c.Input.Commitment), unhex(c.Input.Proof)}) == nil, "%s: %s", kind, name)
		}
	}
}

func TestTheVectorsThatMakeCellProofs(t *testing.T) {
	commitments := map[string]string{}
	for _, c := range vectors[string](t, "blob_to_kzg_commitment") {
		commitments[c.Input.Blob] = c.Output
	}
	var all []Blob
	for name, c := range vectors[[][]string](t, "compute_cells_and_kzg_proofs") {
		b := goodBlobs()[3].clone()
		if b.Data = unhex(c.Input.Blob); c.Output != nil {
			b.Commitment, b.Proofs = unhex(commitments[c.Input.Blob]), unhex(c.Output[1]...)
			all = append(all, b)
		}
		requireCells(t, name, c.Output != nil, b)
	}
	require.Greater(t, len(all), 1)
	requireCells(t, "all together", true, all...)
}

// Most of these have only some cells of a blob, so each cell's claim is put into the whole blob that has its commitment.
func TestTheVectorsThatCheckCellProofs(t *testing.T) {
	cases, whole := vectors[*bool](t, "verify_cell_kzg_proof_batch"), map[string]Blob{}
	for name, c := range cases {
		if in := c.Input; len(in.Indices) == cells && slices.IsSorted(in.Indices) {
			whole[in.Commitments[0]] = Blob{unhex(in.Cells[:cells/2]...), unhex(in.Commitments[0]), unhex(in.Proofs...)}
			requireCells(t, name, *c.Output, whole[in.Commitments[0]])
		}
	}
	refused := 0
	for name, c := range cases {
		in := c.Input
		if len(in.Commitments) != 1 || len(in.Proofs) != 1 || len(in.Cells) != 1 || len(in.Indices) != 1 || in.Indices[0] >= cells/2 {
			continue
		}
		b, known := whole[in.Commitments[0]]
		if !known {
			b = goodBlobs()[0]
		}
		b, at, cellSize := b.clone(), in.Indices[0], len(b.Data)/(cells/2)
		b.Commitment = unhex(in.Commitments...)
		b.Proofs = slices.Replace(b.Proofs, at*pointSize, (at+1)*pointSize, unhex(in.Proofs...)...)
		b.Data = slices.Replace(b.Data, at*cellSize, (at+1)*cellSize, unhex(in.Cells...)...)
		valid := c.Output != nil && *c.Output
		if requireCells(t, name, valid, b); !valid {
			refused++
		}
	}
	require.GreaterOrEqual(t, len(whole), 5)
	require.GreaterOrEqual(t, refused, 10)
}
