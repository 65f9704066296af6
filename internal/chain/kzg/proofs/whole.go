package proofs

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/fft"
)

// Whole checks that s·proof = z·proof + commitment - p(z), for the blob's polynomial p and a challenge z.
func (v *verifier[P]) Whole(blob Blob) error {
	if !blob.hasSizes(1) {
		return ErrEncoding
	}
	points, err := v.points(slices.Concat(blob.Proofs, blob.Commitment, ceremony[:pointSize]))
	if err != nil {
		return err
	}
	p, ok := foldValues([]Blob{blob}, fr.Vector{fr.One()})
	if !ok {
		return ErrEncoding
	}
	v.domain.FFTInverse(p, fft.DIT, fft.WithNbTasks(1))
	z, y := challenge(blob), fr.Element{}
	for _, coefficient := range slices.Backward(p) {
		y.Mul(&y, &z).Add(&y, &coefficient)
	}
	proof := v.curve.total(points, fr.Vector{fr.One(), {}, {}})
	return v.checkProduct(proof, &v.s, v.curve.total(points, fr.Vector{z, fr.One(), *y.Neg(&y)}))
}

func challenge(blob Blob) (z fr.Element) {
	var degree [16]byte
	binary.BigEndian.PutUint64(degree[8:], valuesPerBlob)
	digest := sha256.Sum256(slices.Concat([]byte("FSBLOBVERIFY_V1_"), degree[:], blob.Data, blob.Commitment))
	return *z.SetBytes(digest[:])
}
