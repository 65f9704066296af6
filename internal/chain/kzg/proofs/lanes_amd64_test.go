package proofs

import (
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

func needLanes(t *testing.T) {
	t.Helper()
	if verifiers()["wide"] == nil {
		t.Skip("this processor has no AVX-512 IFMA")
	}
}

func TestTheAssemblyIsWhatItsGeneratorPrints(t *testing.T) {
	require.Equal(t, string(must(exec.CommandContext(t.Context(), "go", "run", "generate.go").Output())), string(must(os.ReadFile("lanes_amd64.s"))))
}

func timesP(n int64) *big.Int { return new(big.Int).Mul(fp.Modulus(), big.NewInt(n)) }

// extremes are at most n·p. Each is beside a multiple of p, or has limbs that carry or borrow, as random ones almost never do.
func extremes(random *rand.Rand, n int64) (x fp8) {
	for lane := range lanes {
		number := timesP([]int64{0, 1, 2, n}[random.IntN(4)])
		number.Add(number, big.NewInt(random.Int64N(3)-1))
		if random.IntN(3) > 0 {
			top := spread(timesP(n))[limbs-1][0]
			number.SetUint64([]uint64{0, top - 1, random.Uint64N(top)}[random.IntN(3)])
			for range limbs - 1 {
				number.Lsh(number, limbBits).Add(number, big.NewInt([]int64{0, 1, limbMask, random.Int64N(limbMask)}[random.IntN(4)]))
			}
		}
		x.take(new(spread(number.Mod(number, new(big.Int).Add(timesP(n), big.NewInt(1))))), lane)
	}
	return x
}

func (x *fp8) number(lane int) *big.Int {
	n := new(big.Int)
	for i := limbs - 1; i >= 0; i-- {
		if x[i][lane] > limbMask {
			panic("a multiplication would drop this limb's high bits")
		}
		n.Lsh(n, limbBits).Add(n, new(big.Int).SetUint64(x[i][lane]))
	}
	return n
}

func TestTheLanesAreExactUpToTheirBounds(t *testing.T) {
	needLanes(t)
	random, p := rand.New(rand.NewPCG(1, 2)), fp.Modulus()
	for range 2000 {
		a, b, c, d := extremes(random, 1<<16), extremes(random, 1<<16), extremes(random, 1<<16), extremes(random, 1<<16)
		small := extremes(random, 128)
		product, squared, products, sum, difference, scaled := a, a, a, a, a, a // callers write over an input
		mul(&product, &product, &b)
		square(&squared, &squared)
		mul2(&products, &products, &b, &c, &d)
		add(&sum, &sum, &b)
		sub(&difference, &difference, &small)
		times(&scaled, &scaled, 36)
		plain := a.plain()
		for lane := range lanes {
			a, b, ab := a.number(lane), b.number(lane), new(big.Int).Mul(a.number(lane), b.number(lane))
			reduced := func(name string, got *fp8, want *big.Int) {
				rest := new(big.Int).Lsh(got.number(lane), limbs*limbBits)
				require.Zero(t, rest.Sub(rest, want).Mod(rest, p).Sign(), "%s of %x and %x", name, a, b)
				require.Negative(t, got.number(lane).Cmp(timesP(2)), "%s of %x and %x", name, a, b)
			}
			reduced("mul", &product, ab)
			reduced("square", &squared, new(big.Int).Mul(a, a))
			reduced("mul2", &products, new(big.Int).Add(ab, new(big.Int).Mul(c.number(lane), d.number(lane))))
			reduced("plain", &plain, a)
			require.LessOrEqual(t, plain.number(lane).Cmp(p), 0)
			require.Zero(t, sum.number(lane).Cmp(new(big.Int).Add(a, b)))
			require.Zero(t, difference.number(lane).Cmp(new(big.Int).Sub(new(big.Int).Add(a, timesP(128)), small.number(lane))))
			require.Zero(t, scaled.number(lane).Cmp(new(big.Int).Mul(a, big.NewInt(36))))
		}
	}
}

func TestOnlyMultiplesOfTheModulusAreZero(t *testing.T) {
	needLanes(t)
	for n := range int64(256) {
		x := spread(timesP(n))
		require.True(t, x.allZero(), n)
		x[n/lanes%limbs][n%lanes] ^= 1
		require.False(t, x.allZero(), n)
	}
}

func TestTheWideCurve(t *testing.T) {
	needLanes(t)
	checkCurve(t, wide{}, func(p *point8, lane int) (affine bls.G1Affine) {
		x, y, z := p.x.elements()[lane], p.y.elements()[lane], p.z.elements()[lane]
		if y.IsZero() {
			panic("(0, 0, 0) would pass for infinity, and swallow every sum")
		}
		affine.X.Div(&x, &z)
		affine.Y.Div(&y, &z)
		return affine
	})
}
