package proofs

import (
	"crypto/rand"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/fft"
)

const weightBytes = 16

// Cells checks, for each blob b and cell c, that (s^64 - h[c])·proof[b][c] = commitment[b] - remainder[b][c](s).
//
// The claims are summed with weights a[b]·r[c]. So the blobs are first folded into one, with one commitment and
// 128 proofs, and only that pays for an FFT, long multiplications and a pairing. The weights are drawn after the
// input is fixed, and the sum's error is a polynomial of degree 2 in them. So a false batch passes once in 2^127.
func (v *verifier[P]) Cells(blobs ...Blob) error {
	if len(blobs) == 0 {
		return nil
	}
	var proofBytes, commitmentBytes []byte
	for _, b := range blobs {
		if !b.hasSizes(cells) {
			return ErrEncoding
		}
		proofBytes, commitmentBytes = append(proofBytes, b.Proofs...), append(commitmentBytes, b.Commitment...)
	}
	points, err := v.points(append(proofBytes, commitmentBytes...))
	if err != nil {
		return err
	}
	a, r := randomWeights(len(blobs)), randomWeights(cells)
	a[0].SetOne() // which spares a lone blob the folding
	values, ok := foldValues(blobs, a)
	if !ok {
		return ErrEncoding
	}
	count := len(blobs) * cells / v.curve.lanes()
	proofs, commitments := v.fold(points[:count], a), points[count:]

	shifted, scaled := make(fr.Vector, cells), make(fr.Vector, len(a))
	shifted.Mul(r, v.h)
	scaled.ScalarMul(a, new(r.Sum()))
	product := v.curve.total(slices.Concat(proofs, v.powers, commitments), slices.Concat(shifted, v.negatedRemainder(values, r), scaled))
	return v.checkProduct(v.curve.total(proofs, r), &v.s64, product)
}

func randomWeights(n int) fr.Vector {
	weights, random := make(fr.Vector, n), make([]byte, n*weightBytes)
	_, _ = rand.Read(random) // never fails
	for i := range weights {
		weights[i].SetBytes(random[i*weightBytes:][:weightBytes])
	}
	return weights
}

// fold returns the weighted sum of equal runs of points, which it overwrites. It uses x·P + y·Q = (x-y)·P + y·(P+Q), as Bos and Coster do.
func (v *verifier[P]) fold(points []P, weights fr.Vector) []P {
	type term struct {
		weight *big.Int
		run    []P
	}
	var terms []term
	for run := range slices.Chunk(points, len(points)/len(weights)) {
		terms = append(terms, term{weights[len(terms)].BigInt(new(big.Int)), run})
	}
	add := func(sum, run []P) {
		for i := range sum {
			v.curve.add(&sum[i], &run[i])
		}
	}
	heavier := func(x, y term) int { return y.weight.Cmp(x.weight) }
	slices.SortFunc(terms, heavier)
	sum := slices.Repeat([]P{v.curve.infinity()}, len(terms[0].run))
	for top := terms[0]; top.weight.Sign() > 0; top = terms[0] {
		switch {
		case len(terms) > 1 && terms[1].weight.Sign() > 0 && top.weight.BitLen() <= terms[1].weight.BitLen()+1:
			top.weight.Sub(top.weight, terms[1].weight)
			add(terms[1].run, top.run)
		case top.weight.Bit(0) == 1:
			top.weight.SetBit(top.weight, 0, 0)
			add(sum, top.run)
		default:
			top.weight.Rsh(top.weight, 1)
			for i := range top.run {
				v.curve.double(&top.run[i])
			}
		}
		at, _ := slices.BinarySearchFunc(terms[1:], top, heavier)
		copy(terms, terms[1:at+1])
		terms[at] = top
	}
	return sum
}

// foldValues returns the weighted sum of the blobs, unless a value is past the field. Each value's words are
// taken as if they were in Montgomery's form, which divides it by 2^256, and the weight makes up for that.
func foldValues(blobs []Blob, weights fr.Vector) (fr.Vector, bool) {
	sum, values := make(fr.Vector, valuesPerBlob), make(fr.Vector, valuesPerBlob)
	modulus := string(fr.Modulus().Bytes())
	shift := new(fr.Element).SetBigInt(new(big.Int).Lsh(big.NewInt(1), 256))
	for b, blob := range blobs {
		for i := range values {
			raw, word := blob.Data[i*fr.Bytes:][:fr.Bytes], binary.BigEndian.Uint64
			if string(raw) >= modulus {
				return nil, false
			}
			values[i] = fr.Element{word(raw[24:]), word(raw[16:]), word(raw[8:]), word(raw)}
		}
		values.ScalarMul(values, new(fr.Element).Mul(&weights[b], shift))
		sum.Add(sum, values)
	}
	return sum, true
}

// negatedRemainder returns minus the weighted sum, over the cells, of a blob's polynomial modulo x^64 - h.
func (v *verifier[P]) negatedRemainder(values, weights fr.Vector) fr.Vector {
	v.domain.FFTInverse(values, fft.DIT, fft.WithNbTasks(1))
	sum, scaled := make(fr.Vector, valuesPerCell), make(fr.Vector, valuesPerCell)
	weights = slices.Clone(weights)
	for run := range slices.Chunk(values, valuesPerCell) {
		factor := weights.Sum()
		scaled.ScalarMul(run, &factor)
		sum.Sub(sum, scaled)
		weights.Mul(weights, v.h)
	}
	return sum
}
