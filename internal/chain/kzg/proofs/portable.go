package proofs

import (
	"bytes"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// portable does all its arithmetic with gnark-crypto.
type portable struct{}

func (portable) lanes() int                   { return 1 }
func (portable) infinity() (p bls.G1Jac)      { return *p.FromAffine(&bls.G1Affine{}) }
func (portable) double(p *bls.G1Jac)          { p.DoubleAssign() }
func (portable) inSubgroup(p *bls.G1Jac) bool { return p.Z.IsZero() || p.IsInSubGroup() }

func (portable) add(sum, term *bls.G1Jac) {
	if term.Z.IsOne() {
		sum.AddMixed(&bls.G1Affine{X: term.X, Y: term.Y})
	} else {
		sum.AddAssign(term)
	}
}

func (portable) decode(compressed []byte) ([]bls.G1Jac, bool) {
	points, decoder := make([]bls.G1Jac, len(compressed)/pointSize), bls.NewDecoder(bytes.NewReader(compressed), bls.NoSubgroupChecks())
	var p bls.G1Affine
	for i := range points {
		if compressed[i*pointSize]&compressedFlag == 0 || decoder.Decode(&p) != nil {
			return nil, false
		}
		points[i].FromAffine(&p)
	}
	return points, true
}

func (portable) total(points []bls.G1Jac, factors []fr.Element) (sum bls.G1Affine) {
	if _, err := sum.MultiExp(bls.BatchJacobianToAffineG1(points), factors, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
		panic(err) // each point has a factor
	}
	return sum
}
