// Package handwritten checks the proofs that come with a whole blob. It is unaudited.
//
// The usual libraries also make proofs, and spend seconds of every start on
// tables for that. Checking needs just 66 points of the ceremony, so a relay that
// has restarted takes blobs at once. The tests hold it to go-eth-kzg's verdicts.
package handwritten

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/consensys/gnark-crypto/ecc"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"golang.org/x/sync/errgroup"
)

const (
	// CellsPerBlob is how many cells a blob is extended to, each with a proof.
	CellsPerBlob = 128

	valuesPerBlob = 4096
	valuesPerCell = 64
	pointSize     = bls12381.SizeOfG1AffineCompressed
	// weightSize leaves wrong proofs a chance of 2^-128 of cancelling out.
	weightSize = 16
)

var errMismatch = errors.New("the proof does not match the blob and its commitment")

// claim is a blob with its commitment and proofs, all well formed.
type claim struct {
	blob       polynomial
	commitment bls12381.G1Affine
	proofs     []bls12381.G1Affine
}

// VerifyBlobProof is verify_blob_kzg_proof of EIP-4844.
//
// The proof commits to q, where p(x) - p(z) = q(x)·(x - z) for a challenge z.
// So s·q(s) must equal p(s) - p(z) + z·q(s).
func VerifyBlobProof(blob, commitment, proof []byte) error {
	c, err := parseClaim(blob, commitment, proof, 1, 1)
	if err != nil {
		return err
	}
	z := challenge(blob, commitment)
	var expected terms
	expected.add(c.commitment, fr.One())
	expected.subtractCommitmentTo(polynomial{c.blob.at(z)})
	expected.add(c.proofs[0], z)
	return checkProduct(c.proofs[0], ceremony().g2s, expected.sum(1))
}

// VerifyCellProofs is verify_cell_kzg_proof_batch of EIP-7594, for all the cells
// of one blob. It uses up to the given number of cores.
//
// A cell's proof commits to q, where p(x) - r(x) = q(x)·(x^64 - h) for the cell's
// constant h and remainder r. So s^64·q(s) must equal p(s) - r(s) + h·q(s). The
// equations are summed with random weights, for which no cell need be computed.
func VerifyCellProofs(blob, commitment, proofs []byte, cores int) error {
	c, err := parseClaim(blob, commitment, proofs, CellsPerBlob, cores)
	if err != nil {
		return err
	}
	weights := randomWeights()
	var quotients, expected terms
	expected.add(c.commitment, weights.Sum())
	expected.subtractCommitmentTo(c.blob.sumOfRemainders(weights))
	for cell, proof := range c.proofs {
		quotients.add(proof, weights[cell])
		expected.add(proof, *new(fr.Element).Mul(&weights[cell], &cellConstants()[cell]))
	}
	return checkProduct(quotients.sum(cores), ceremony().g2sToCell, expected.sum(cores))
}

func parseClaim(blob, commitment, proofs []byte, proofCount, cores int) (c claim, err error) {
	if len(commitment) != pointSize || len(proofs) != proofCount*pointSize {
		return c, fmt.Errorf("the commitment has %d bytes, and the proofs %d", len(commitment), len(proofs))
	}
	if c.blob, err = interpolate(blob); err != nil {
		return c, err
	}
	points, err := parsePoints(slices.Concat(commitment, proofs), cores)
	if err != nil {
		return c, err
	}
	c.commitment, c.proofs = points[0], points[1:]
	return c, nil
}

// parsePoints refuses any that is outside the subgroup. That is most of a check's work.
func parsePoints(encoded []byte, cores int) ([]bls12381.G1Affine, error) {
	points := make([]bls12381.G1Affine, len(encoded)/pointSize)
	var group errgroup.Group
	for share := range cores {
		group.Go(func() error {
			for i := share; i < len(points); i += cores {
				if _, err := points[i].SetBytes(encoded[i*pointSize:][:pointSize]); err != nil {
					return fmt.Errorf("a commitment or proof is not a valid point: %w", err)
				}
			}
			return nil
		})
	}
	return points, group.Wait()
}

func challenge(blob, commitment []byte) fr.Element {
	var degree [16]byte
	binary.BigEndian.PutUint64(degree[8:], valuesPerBlob)
	digest := sha256.Sum256(slices.Concat([]byte("FSBLOBVERIFY_V1_"), degree[:], blob, commitment))
	return *new(fr.Element).SetBytes(digest[:])
}

func randomWeights() fr.Vector {
	random := make([]byte, CellsPerBlob*weightSize)
	_, _ = rand.Read(random) // never fails
	weights := make(fr.Vector, CellsPerBlob)
	for i := range weights {
		weights[i].SetBytes(random[i*weightSize:][:weightSize])
	}
	return weights
}

// terms is a sum of multiples of points, which is cheaper to work out all at once.
type terms struct {
	points  []bls12381.G1Affine
	factors []fr.Element
}

func (t *terms) add(point bls12381.G1Affine, factor fr.Element) {
	t.points, t.factors = append(t.points, point), append(t.factors, factor)
}

func (t *terms) subtractCommitmentTo(p polynomial) {
	for i := range p {
		t.add(ceremony().g1[i], *new(fr.Element).Neg(&p[i]))
	}
}

func (t *terms) sum(cores int) (sum bls12381.G1Affine) {
	if _, err := sum.MultiExp(t.points, t.factors, ecc.MultiExpConfig{NbTasks: cores}); err != nil {
		panic(err) // each point has a factor
	}
	return sum
}

// checkProduct checks that a·b = product, for the numbers that the points hide.
func checkProduct(a bls12381.G1Affine, b bls12381.G2Affine, product bls12381.G1Affine) error {
	equal, err := bls12381.PairingCheck([]bls12381.G1Affine{a, *product.Neg(&product)}, []bls12381.G2Affine{b, ceremony().g2})
	if err == nil && !equal {
		return errMismatch
	}
	return err
}
