package proofs

import (
	"math/big"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

//go:generate sh -c "go run generate.go > lanes_amd64.s"

const lanes, limbs, limbBits, limbMask = 8, 8, 52, 1<<52 - 1

// fp8 is eight elements of Fp, by limb and then by lane, each times 2^416. They need not be reduced.
// Factors below 2^16·p give a product below 2p, and nothing here passes 2^8·p.
type fp8 [limbs][lanes]uint64

//go:noescape
func mul(z, x, y *fp8)

//go:noescape
func square(z, x *fp8)

// mul2 sets z to a·b + c·d.
//
//go:noescape
func mul2(z, a, b, c, d *fp8)

//go:noescape
func add(z, x, y *fp8)

// sub sets z to x - y + 128p, so y must be at most 128p.
//
//go:noescape
func sub(z, x, y *fp8)

//go:noescape
func times(z, x *fp8, small uint64)

func spread(n *big.Int) (z fp8) {
	for i := range z {
		limb := new(big.Int).And(new(big.Int).Rsh(n, uint(i*limbBits)), big.NewInt(limbMask)).Uint64()
		z[i] = [lanes]uint64(slices.Repeat([]uint64{limb}, lanes))
	}
	return z
}

func constant(n *big.Int) fp8 {
	return spread(n.Mod(n.Lsh(n, limbs*limbBits), fp.Modulus()))
}

var (
	zero, plainOne       = fp8{}, spread(big.NewInt(1))
	one, minusOne, four  = constant(big.NewInt(1)), constant(big.NewInt(-1)), constant(big.NewInt(4))
	entering             = constant(new(big.Int).Lsh(big.NewInt(1), limbs*limbBits))
	modulus, halfModulus = spread(fp.Modulus()), spread(new(big.Int).Rsh(fp.Modulus(), 1))
	rootExponent         = new(big.Int).Rsh(new(big.Int).Add(fp.Modulus(), big.NewInt(1)), 2)
	// Multiplying x by cubeRoot multiplies a point of the subgroup by seed² - 1.
	cubeRoot = func() fp8 {
		_, _, g, _ := bls.Generators()
		factor := new(big.Int).SetUint64(seed)
		image := new(bls.G1Affine).ScalarMultiplication(&g, factor.Sub(factor.Mul(factor, factor), big.NewInt(1)))
		return constant(image.X.Div(&image.X, &g.X).BigInt(new(big.Int)))
	}()
)

// seed is the curve's parameter, without its sign.
const seed uint64 = 0xd201000000010000

func (x *fp8) compare(y *fp8, lane int) int64 {
	for i := limbs - 1; i > 0; i-- {
		if x[i][lane] != y[i][lane] {
			return int64(x[i][lane] - y[i][lane])
		}
	}
	return int64(x[0][lane] - y[0][lane])
}

func (x *fp8) take(y *fp8, lane int) {
	for i := range x {
		x[i][lane] = y[i][lane]
	}
}

// plain returns the numbers themselves, from 0 to p inclusive.
func (x *fp8) plain() (z fp8) {
	mul(&z, x, &plainOne)
	return z
}

func (x *fp8) allZero() bool {
	z := x.plain()
	for lane := range lanes {
		if z.compare(&zero, lane) != 0 && z.compare(&modulus, lane) != 0 {
			return false
		}
	}
	return true
}

func (x *fp8) elements() (e [lanes]fp.Element) {
	z := x.plain()
	for lane := range e {
		n := new(big.Int)
		for i := limbs - 1; i >= 0; i-- {
			n.Lsh(n, limbBits).Add(n, new(big.Int).SetUint64(z[i][lane]))
		}
		e[lane].SetBigInt(n)
	}
	return e
}
