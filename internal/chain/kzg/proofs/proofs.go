// Package proofs checks the KZG proofs of whole blobs. It needs 66 points of the ceremony, and no tables.
//
// This is our own cryptography, on gnark-crypto's fields and pairing. Its tests hold it to
// c-kzg's verdicts and the specification's vectors. journal/blob-batches.md has the choice.
package proofs

import (
	_ "embed"
	"errors"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/fft"
)

const (
	cells         = 128
	valuesPerCell = 64
	valuesPerBlob = 4096
	pointSize     = bls.SizeOfG1AffineCompressed
)

// The flags in a point's first byte.
const compressedFlag, infiniteFlag, largerFlag = 0x80, 0x40, 0x20

// The reasons for which a check fails. None says which blob of a batch is at fault.
var (
	ErrEncoding = errors.New("a value or a point is malformed")
	ErrSubgroup = errors.New("a point is outside the subgroup")
	ErrMismatch = errors.New("the proof does not match the blob and its commitment")
)

// ceremony is from Ethereum's public KZG ceremony: 1, s, ..., s^63 in G1, and then s and s^64 in G2.
//
//go:embed ceremony.bin
var ceremony []byte

// Blob is a blob with its commitment and proofs, as a builder sends them.
type Blob struct{ Data, Commitment, Proofs []byte }

func (b Blob) hasSizes(proofs int) bool {
	return len(b.Data) == valuesPerBlob*fr.Bytes && len(b.Commitment) == pointSize && len(b.Proofs) == proofs*pointSize
}

// Verifier uses one core for each call, and is safe for concurrent use.
type Verifier interface {
	// Cells is EIP-7594's verify_cell_kzg_proof_batch, for every cell of every blob.
	Cells(blobs ...Blob) error
	// Whole is EIP-4844's verify_blob_kzg_proof.
	Whole(blob Blob) error
}

// New returns the fastest verifier that this processor can run.
func New() Verifier {
	if v := newWide(); v != nil {
		return v
	}
	return newVerifier(portable{})
}

// curve is arithmetic on all of E(Fp), with no exceptional cases. A P holds one point in each of its lanes.
type curve[P any] interface {
	lanes() int
	// decode fills any spare lanes with the point at infinity. It does not check the subgroup.
	decode(compressed []byte) ([]P, bool)
	infinity() P
	add(sum, term *P)
	double(p *P)
	inSubgroup(p *P) bool
	// total returns the sum over all lanes, each of which has a factor of its own.
	total(points []P, factors []fr.Element) bls.G1Affine
}

type lines = [2][len(bls.LoopCounter) - 1]bls.LineEvaluationAff

type verifier[P any] struct {
	curve  curve[P]
	powers []P
	// These are in G2.
	one, s, s64 lines
	domain      *fft.Domain
	// h is the value of x^64 on each cell.
	h fr.Vector
}

func newVerifier[P any](c curve[P]) *verifier[P] {
	var s, s64 bls.G2Affine
	powers, ok := c.decode(ceremony[:valuesPerCell*pointSize])
	_, first := s.SetBytes(ceremony[valuesPerCell*pointSize:])
	_, second := s64.SetBytes(ceremony[valuesPerCell*pointSize+bls.SizeOfG2AffineCompressed:])
	if !ok || first != nil || second != nil {
		panic("the ceremony's points are part of the program")
	}
	_, _, _, one := bls.Generators()
	v := &verifier[P]{
		curve: c, powers: powers, one: bls.PrecomputeLines(one), s: bls.PrecomputeLines(s), s64: bls.PrecomputeLines(s64),
		domain: fft.NewDomain(valuesPerBlob), h: make(fr.Vector, cells),
	}
	fft.BuildExpTable(fft.NewDomain(cells).Generator, v.h)
	fft.BitReverse(v.h)
	return v
}

// points decodes them, and checks the subgroup of each one by itself.
func (v *verifier[P]) points(compressed []byte) ([]P, error) {
	points, ok := v.curve.decode(compressed)
	if !ok {
		return nil, ErrEncoding
	}
	for i := range points {
		if !v.curve.inSubgroup(&points[i]) {
			return nil, ErrSubgroup
		}
	}
	return points, nil
}

// checkProduct checks that a·b = product, for the numbers that the points hide.
func (v *verifier[P]) checkProduct(a bls.G1Affine, b *lines, product bls.G1Affine) error {
	// The library writes to the lines, so it gets copies.
	if equal, err := bls.PairingCheckFixedQ([]bls.G1Affine{a, *product.Neg(&product)}, []lines{*b, v.one}); err != nil || !equal {
		return ErrMismatch
	}
	return nil
}
