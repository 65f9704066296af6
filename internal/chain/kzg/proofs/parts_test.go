package proofs

import (
	"math/big"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
	"github.com/stretchr/testify/require"
)

func affine(p bls.G1Jac) bls.G1Affine { return *new(bls.G1Affine).FromJacobian(&p) }

func hide(n fr.Element) bls.G1Affine {
	return *new(bls.G1Affine).ScalarMultiplicationBase(n.BigInt(new(big.Int)))
}

func compress(p bls.G1Affine) []byte { return new(p.Bytes())[:] }

func numbers(small ...int64) (v fr.Vector) {
	for _, n := range small {
		v = append(v, *new(fr.Element).SetInt64(n))
	}
	return v
}

func TestThePortableCurve(t *testing.T) {
	checkCurve(t, portable{}, func(p *bls.G1Jac, _ int) bls.G1Affine { return affine(*p) })
}

// checkCurve tries the cases that a builder can choose, or that random weights almost never reach.
func checkCurve[P any](t *testing.T, c curve[P], read func(p *P, lane int) bls.G1Affine) {
	t.Helper()
	v := newVerifier(c)
	t.Run("encodings", func(t *testing.T) { checkEncodings(t, v, read) })
	t.Run("pairs", func(t *testing.T) { checkPairs(t, c, read) })
	t.Run("sums", func(t *testing.T) { checkSums(t, v, read) })
}

// A wrong point fails the pairing anyway, so a verdict on a whole blob does not show that it was malformed.
func checkEncodings[P any](t *testing.T, v *verifier[P], read func(*P, int) bls.G1Affine) {
	t.Helper()
	var xs []*big.Int
	for n := range int64(6) {
		x := new(hide(numbers(n)[0])).X.BigInt(new(big.Int))
		xs = append(xs, x, new(big.Int).Add(x, fp.Modulus()), big.NewInt(n), new(big.Int).Sub(fp.Modulus(), big.NewInt(n)), new(big.Int).Lsh(big.NewInt(1), uint(375+n)))
	}
	for _, x := range xs {
		for flags := range byte(8) {
			raw := x.FillBytes(make([]byte, pointSize))
			raw[0] |= flags << 5
			_, malformed := ckzg.VerifyKZGProof(ckzg.Bytes48(raw), ckzg.Bytes32{}, ckzg.Bytes32{}, ckzg.Bytes48(raw))
			for at := range 2*v.curve.lanes() + 1 {
				points, err := v.points(slices.Concat(ceremony[:at*pointSize], raw))
				if require.Equal(t, malformed == nil, err == nil, "%x at %d", raw, at); err == nil {
					require.Equal(t, raw, compress(read(&points[at/v.curve.lanes()], at%v.curve.lanes())))
				}
			}
			_, onCurve := portable{}.decode(raw)
			_, decoded := v.curve.decode(raw)
			require.Equal(t, onCurve, decoded, "%x", raw)
		}
	}
}

func checkPairs[P any](t *testing.T, c curve[P], read func(*P, int) bls.G1Affine) {
	t.Helper()
	all := []bls.G1Jac{{}}
	for _, p := range shifts() {
		all = append(all, p, *new(bls.G1Jac).Neg(&p), *new(p).AddAssign(&shifts()[0]))
	}
	decode := func(p bls.G1Jac) *P {
		points, ok := c.decode(compress(affine(p)))
		require.True(t, ok)
		return &points[0]
	}
	for _, p := range all {
		for _, q := range all {
			got, want := decode(p), *new(p).AddAssign(&q)
			c.add(got, decode(q))
			require.Equal(t, affine(want), read(got, 0))
			require.Equal(t, new(multiple(want, fr.Modulus())).Z.IsZero(), c.inSubgroup(got))
			c.double(got)
			require.Equal(t, affine(*want.DoubleAssign()), read(got, 0))
		}
	}
}

func checkSums[P any](t *testing.T, v *verifier[P], read func(*P, int) bls.G1Affine) {
	t.Helper()
	cases := []fr.Vector{numbers(0, 0, 0, 0), numbers(1, 1, 1, 1), numbers(1, -1, 1, -1), numbers(0, 2, 0, -2), numbers(1, 1<<62, 3, 4), numbers(-1, -2, -3, 0)}
	for _, hidden := range cases {
		var each, runs []byte
		for _, n := range hidden {
			each, runs = append(each, compress(hide(n))...), append(runs, slices.Repeat(compress(hide(n)), v.curve.lanes())...)
		}
		for _, weights := range cases {
			want := hide(hidden.InnerProduct(weights))
			require.Equal(t, want, v.curve.total(must(v.points(each)), weights))
			require.Equal(t, want, read(&v.fold(must(v.points(runs)), weights)[0], v.curve.lanes()-1))
		}
	}
}

// gnark-crypto's pairing has no case for infinity, and leans on 1/0 being 0.
func TestInfinityOnOneSideDoesNotSatisfyThePairing(t *testing.T) {
	v := newVerifier(portable{})
	for _, a := range numbers(0, 1, -1) {
		for _, product := range numbers(0, 1, -1) {
			require.Equal(t, a == product, v.checkProduct(hide(a), &v.one, hide(product)) == nil)
		}
	}
}

// Weights that were fixed or short would give every other test the same verdicts.
func TestWeightsAreNewAndUseAllTheirBits(t *testing.T) {
	seen, bits := map[fr.Element]bool{}, new(big.Int)
	for _, weight := range slices.Concat(randomWeights(cells), randomWeights(cells)) {
		seen[weight] = true
		bits.Or(bits, weight.BigInt(new(big.Int)))
	}
	require.Len(t, seen, 2*cells)
	require.Equal(t, slices.Repeat([]byte{0xff}, 16), bits.Bytes())
}

func TestBlobsThatHaveSwappedAPartAreRefused(t *testing.T) {
	a, b, c := goodBlobs()[0], goodBlobs()[1], goodBlobs()[2]
	for name, pair := range map[string][]Blob{
		"values":      {{b.Data, a.Commitment, a.Proofs}, {a.Data, b.Commitment, b.Proofs}},
		"commitments": {{a.Data, b.Commitment, a.Proofs}, {b.Data, a.Commitment, b.Proofs}},
		"proofs":      {{a.Data, a.Commitment, b.Proofs}, {b.Data, b.Commitment, a.Proofs}},
	} {
		requireCells(t, name, false, pair...)
		requireCells(t, name, false, c, pair[0], pair[1])
	}
}

// The proofs are right for the reduced value, so only the check of its range refuses this.
func TestAValueThatIsRightOnlyOnceReducedIsRefused(t *testing.T) {
	for _, at := range []int{0, valuesPerBlob - 1} {
		zeros := goodBlobs()[3].clone()
		fr.Modulus().FillBytes(zeros.Data[at*fr.Bytes:][:fr.Bytes])
		for name, v := range verifiers() {
			require.ErrorIs(t, v.Cells(goodBlobs()[0], zeros), ErrEncoding, name)
			require.ErrorIs(t, v.Whole(Blob{zeros.Data, zeros.Commitment, zeros.proof(0)}), ErrEncoding, name)
		}
	}
}
