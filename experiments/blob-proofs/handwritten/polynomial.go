package handwritten

import (
	"fmt"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/fft"
)

// polynomial is a list of coefficients, lowest first.
type polynomial []fr.Element

var blobDomain = sync.OnceValue(func() *fft.Domain { return fft.NewDomain(valuesPerBlob) })

// cellConstants holds the value that x^64 has all over each cell: the 128th
// roots of unity, in bit-reversed order.
var cellConstants = sync.OnceValue(func() []fr.Element {
	roots := make([]fr.Element, CellsPerBlob)
	fft.BuildExpTable(fft.NewDomain(CellsPerBlob).Generator, roots)
	fft.BitReverse(roots)
	return roots
})

// interpolate returns the polynomial whose values a blob lists, at the roots of
// unity in bit-reversed order.
func interpolate(blob []byte) (polynomial, error) {
	if len(blob) != valuesPerBlob*fr.Bytes {
		return nil, fmt.Errorf("the blob has %d bytes", len(blob))
	}
	p := make(polynomial, valuesPerBlob)
	for i := range p {
		if err := p[i].SetBytesCanonical(blob[i*fr.Bytes:][:fr.Bytes]); err != nil {
			return nil, fmt.Errorf("value %d of the blob: %w", i, err)
		}
	}
	blobDomain().FFTInverse(p, fft.DIT, fft.WithNbTasks(1))
	return p, nil
}

func (p polynomial) at(x fr.Element) (value fr.Element) {
	for _, coefficient := range slices.Backward(p) {
		value.Mul(&value, &x).Add(&value, &coefficient)
	}
	return value
}

// sumOfRemainders returns the weighted sum, over the cells, of p modulo x^64 - h,
// where h is the cell's constant. Modulo that, x^(64j+i) is h^j·x^i, so the j-th
// run of 64 coefficients counts with the weighted sum of each h^j.
func (p polynomial) sumOfRemainders(weights fr.Vector) polynomial {
	sum, scaled := make(fr.Vector, valuesPerCell), make(fr.Vector, valuesPerCell)
	weights = slices.Clone(weights)
	for run := range slices.Chunk(p, valuesPerCell) {
		factor := weights.Sum()
		scaled.ScalarMul(fr.Vector(run), &factor)
		sum.Add(sum, scaled)
		weights.Mul(weights, cellConstants())
	}
	return polynomial(sum)
}
