package handwritten

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	goethkzg "github.com/crate-crypto/go-eth-kzg"
	"github.com/stretchr/testify/require"
)

var library = sync.OnceValues(goethkzg.NewContext4096Secure)

type sample struct{ blob, commitment, proofs []byte }

func (s sample) clone() sample {
	return sample{bytes.Clone(s.blob), bytes.Clone(s.commitment), bytes.Clone(s.proofs)}
}

func (s sample) lastProof() []byte { return s.proofs[len(s.proofs)-pointSize:] }

// scheme is one kind of proof, as the library makes and checks it, and as this package checks it.
type scheme struct {
	prove   func(*goethkzg.Context, *goethkzg.Blob, goethkzg.KZGCommitment) ([]byte, error)
	library func(*goethkzg.Context, sample) error
	verify  func(sample) error
}

var schemes = map[string]scheme{
	"blob proof": {
		prove: func(ctx *goethkzg.Context, blob *goethkzg.Blob, commitment goethkzg.KZGCommitment) ([]byte, error) {
			proof, err := ctx.ComputeBlobKZGProof(blob, commitment, 0)
			return proof[:], err
		},
		library: func(ctx *goethkzg.Context, s sample) error {
			return ctx.VerifyBlobKZGProof((*goethkzg.Blob)(s.blob), goethkzg.KZGCommitment(s.commitment), goethkzg.KZGProof(s.proofs))
		},
		verify: func(s sample) error { return VerifyBlobProof(s.blob, s.commitment, s.proofs) },
	},
	"cell proofs": {
		prove: func(ctx *goethkzg.Context, blob *goethkzg.Blob, _ goethkzg.KZGCommitment) (encoded []byte, _ error) {
			_, proofs, err := ctx.ComputeCellsAndKZGProofs(blob, 0)
			for _, proof := range proofs {
				encoded = append(encoded, proof[:]...)
			}
			return encoded, err
		},
		library: libraryVerifiesCells,
		verify:  func(s sample) error { return VerifyCellProofs(s.blob, s.commitment, s.proofs, 2) },
	},
}

func libraryVerifiesCells(ctx *goethkzg.Context, s sample) error {
	cells, err := ctx.ComputeCells((*goethkzg.Blob)(s.blob), 1)
	if err != nil {
		return err
	}
	indices, proofs := make([]uint64, CellsPerBlob), make([]goethkzg.KZGProof, CellsPerBlob)
	for i := range indices {
		indices[i], proofs[i] = uint64(i), goethkzg.KZGProof(s.proofs[i*pointSize:])
	}
	commitments := slices.Repeat([]goethkzg.KZGCommitment{goethkzg.KZGCommitment(s.commitment)}, CellsPerBlob)
	return ctx.VerifyCellKZGProofBatch(commitments, indices, cells[:], proofs)
}

func (s scheme) sample(t testing.TB, blob []byte) (*goethkzg.Context, sample) {
	ctx, err := library()
	require.NoError(t, err)
	commitment, err := ctx.BlobToKZGCommitment((*goethkzg.Blob)(blob), 0)
	require.NoError(t, err)
	proofs, err := s.prove(ctx, (*goethkzg.Blob)(blob), commitment)
	require.NoError(t, err)
	return ctx, sample{blob, commitment[:], proofs}
}

func randomBlob() []byte {
	blob := make([]byte, valuesPerBlob*fr.Bytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(blob)
	for value := range slices.Chunk(blob, fr.Bytes) {
		value[0] &= 0x3f
	}
	return blob
}

// blobs has the edge cases too: a constant blob's proofs are all infinite, and so is an empty one's commitment.
var blobs = map[string][]byte{
	"random":   randomBlob(),
	"empty":    make([]byte, valuesPerBlob*fr.Bytes),
	"constant": bytes.Repeat(new(fr.Element).SetInt64(-1).Marshal(), valuesPerBlob),
}

// shift adds a point to an encoded one.
func shift(encoded []byte, by bls12381.G1Affine) {
	var point bls12381.G1Affine
	mustSet(&point, encoded)
	sum := point.Add(&point, &by).Bytes()
	copy(encoded, sum[:])
}

// strayPoint has an order that divides the cofactor, so that pairings are blind to it.
func strayPoint() (stray bls12381.G1Affine) {
	outside := bls12381.GeneratePointNotInG1(fp.NewElement(5))
	var multiple bls12381.G1Jac
	for bit, order := fr.Bits-1, fr.Modulus(); bit >= 0; bit-- {
		if multiple.DoubleAssign(); order.Bit(bit) == 1 {
			multiple.AddAssign(&outside)
		}
	}
	return *stray.FromJacobian(&multiple)
}

var forgeries = map[string]func(sample){
	"first value":                     func(s sample) { s.blob[fr.Bytes-1] ^= 1 },
	"last value":                      func(s sample) { s.blob[len(s.blob)-1] ^= 1 },
	"value past the field":            func(s sample) { fr.Modulus().FillBytes(s.blob[:fr.Bytes]) },
	"commitment":                      func(s sample) { shift(s.commitment, ceremony().g1[0]) },
	"first proof":                     func(s sample) { shift(s.proofs, ceremony().g1[0]) },
	"last proof":                      func(s sample) { shift(s.lastProof(), ceremony().g1[0]) },
	"proof outside the subgroup":      func(s sample) { shift(s.lastProof(), strayPoint()) },
	"commitment outside the subgroup": func(s sample) { shift(s.commitment, strayPoint()) },
	"uncompressed proof":              func(s sample) { s.proofs[0] &= 0x1f },
	"infinity with stray bits":        func(s sample) { s.proofs[0], s.proofs[1] = 0xc0, 1 },
}

func TestVerdictsAreTheLibrarys(t *testing.T) {
	for name, scheme := range schemes {
		for kind, blob := range blobs {
			t.Run(name+" of a blob that is "+kind, func(t *testing.T) {
				ctx, good := scheme.sample(t, blob)
				require.NoError(t, scheme.verify(good))
				for forgery, forge := range forgeries {
					bad := good.clone()
					forge(bad)
					require.Error(t, scheme.library(ctx, bad), forgery)
					require.Error(t, scheme.verify(bad), forgery)
				}
				require.Error(t, scheme.verify(sample{good.blob[1:], good.commitment, good.proofs}))
				require.Error(t, scheme.verify(sample{good.blob, good.commitment[1:], good.proofs}))
				require.Error(t, scheme.verify(sample{good.blob, good.commitment, good.proofs[pointSize:]}))
			})
		}
	}
}

func TestEachCellNeedsItsOwnProof(t *testing.T) {
	scheme := schemes["cell proofs"]
	_, good := scheme.sample(t, randomBlob())
	proofs := slices.Collect(slices.Chunk(good.proofs, pointSize))
	for cell := 0; cell < CellsPerBlob; cell += 2 {
		swapped := slices.Clone(proofs)
		swapped[cell], swapped[cell+1] = swapped[cell+1], swapped[cell]
		require.ErrorIs(t, scheme.verify(sample{good.blob, good.commitment, slices.Concat(swapped...)}), errMismatch)
	}
}

// Errors that cancel out would pass if the weights were equal, or could be foreseen.
func TestWrongProofsDoNotCancelOut(t *testing.T) {
	scheme := schemes["cell proofs"]
	_, bad := scheme.sample(t, randomBlob())
	// The constants of cells 0 and 1 add up to zero, as do those of cells 2 and 3.
	plus := ceremony().g1[0]
	minus := *new(bls12381.G1Affine).Neg(&plus)
	for cell, by := range []bls12381.G1Affine{plus, plus, minus, minus} {
		shift(bad.proofs[cell*pointSize:], by)
	}
	require.ErrorIs(t, scheme.verify(bad), errMismatch)
}

// FuzzVerdicts makes one change to a good sample, which may leave it good.
func FuzzVerdicts(f *testing.F) {
	type subject struct {
		scheme scheme
		good   sample
	}
	var subjects []subject
	for _, name := range slices.Sorted(maps.Keys(schemes)) {
		for _, kind := range slices.Sorted(maps.Keys(blobs)) {
			_, good := schemes[name].sample(f, blobs[kind])
			subjects = append(subjects, subject{schemes[name], good})
		}
	}
	ctx, _ := library()
	f.Add(uint8(0), uint8(0), uint32(0), uint32(0))
	f.Fuzz(func(t *testing.T, which, how uint8, at, with uint32) {
		subject := subjects[int(which)%len(subjects)]
		s := subject.good.clone()
		points := append(slices.Collect(slices.Chunk(s.proofs, pointSize)), s.commitment)
		point, other := points[int(at)%len(points)], points[int(with)%len(points)]
		switch how % 5 {
		case 0:
			s.blob[int(at)%len(s.blob)] ^= byte(with)
		case 1:
			point[0] ^= byte(with) & 0xe0 // the flags: compressed, infinite, negated
		case 2:
			point[(with>>8)%pointSize] ^= byte(with)
		case 3:
			copy(point, other)
		case 4:
			clear(point)
			point[0] = 0xc0
		}
		theirs, ours := subject.scheme.library(ctx, s), subject.scheme.verify(s)
		require.Equal(t, theirs == nil, ours == nil, "the library says %v, and this package %v", theirs, ours)
	})
}

func BenchmarkVerify(b *testing.B) {
	for name, scheme := range schemes {
		ctx, good := scheme.sample(b, randomBlob())
		for by, verify := range map[string]func(sample) error{"here": scheme.verify, "library": func(s sample) error { return scheme.library(ctx, s) }} {
			b.Run(name+"/"+by, func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, verify(good))
				}
			})
		}
	}
}
