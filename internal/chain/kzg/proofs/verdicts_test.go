package proofs

import (
	"math/big"
	"math/rand/v2"
	"sync"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"
)

func shift(encoded []byte, by bls.G1Jac) {
	points, _ := portable{}.decode(encoded)
	sum := new(bls.G1Affine).FromJacobian(points[0].AddAssign(&by)).Bytes()
	copy(encoded, sum[:])
}

// multiple is right outside the subgroup too, which the library's is not.
func multiple(p bls.G1Jac, n *big.Int) (q bls.G1Jac) {
	for bit := n.BitLen() - 1; bit >= 0; bit-- {
		if q.DoubleAssign(); n.Bit(bit) == 1 {
			q.AddAssign(&p)
		}
	}
	return q
}

// stray returns a point whose order is a prime of the cofactor.
func stray(order uint64) (p bls.G1Jac) {
	for n := uint64(1); p.Z.IsZero(); n++ {
		p = multiple(multiple(bls.GeneratePointNotInG1(fp.NewElement(n)), fr.Modulus()), new(big.Int).SetUint64(0xd201000000010001/order))
	}
	return p
}

var shifts = sync.OnceValue(func() []bls.G1Jac {
	generator, _, _, _ := bls.Generators()
	return []bls.G1Jac{generator, generator, stray(3), stray(3), stray(11), stray(10177), stray(859267), stray(52437899)}
})

const kindsOfChange = 14

// spoil changes one or two blobs. Several kinds of change would cancel out in a sum with no weights.
func spoil(b, other Blob, kind uint8, random *rand.Rand) {
	cell, by := random.IntN(cells), shifts()[random.IntN(len(shifts()))]
	back := *new(bls.G1Jac).Neg(&by)
	changes := [kindsOfChange]func(){
		func() {},
		func() { b.Data[random.IntN(len(b.Data))] ^= 1 << random.IntN(8) },
		func() { fr.Modulus().FillBytes(b.Data[cell*fr.Bytes:][:fr.Bytes]) },
		func() { shift(b.Commitment, by) },
		func() { shift(b.proof(cell), by) },
		func() { shift(b.proof(cell), by); shift(other.proof(cell), back) },
		func() { shift(b.proof(cell), by); shift(b.proof(cell+8), back) },
		func() { shift(b.Commitment, by); shift(other.Commitment, back) },
		func() { shift(b.proof(0), by); shift(b.proof(1), by); shift(b.proof(2), back); shift(b.proof(3), back) },
		func() { b.proof(cell)[0] ^= byte(random.IntN(8)) << 5 },
		func() { b.proof(cell)[random.IntN(pointSize)] ^= 1 << random.IntN(8) },
		func() { copy(b.proof(cell), other.proof(cell+1)) },
		func() { clear(b.proof(cell)); b.proof(cell)[0] = byte(random.IntN(8)) << 5 },
		func() { // the same x, past the field
			flags := b.proof(cell)[0] & 0xe0
			b.proof(cell)[0] &= 0x1f
			new(big.Int).Add(new(big.Int).SetBytes(b.proof(cell)), fp.Modulus()).FillBytes(b.proof(cell))[0] |= flags
		},
	}
	changes[kind%kindsOfChange]()
}

func FuzzCellsHaveTheLibrarysVerdict(f *testing.F) {
	for n := range 6 * kindsOfChange {
		f.Add(uint64(n), uint8(n), []uint8{0, 0, 1, 2, 4, 8}[n/kindsOfChange], []byte{})
	}
	f.Fuzz(func(t *testing.T, seed uint64, kind, more uint8, point []byte) {
		random, batch := rand.New(rand.NewPCG(seed, 0)), make([]Blob, 1+more%10)
		for i := range batch {
			batch[i] = goodBlobs()[random.IntN(len(goodBlobs()))].clone()
		}
		b, other := batch[random.IntN(len(batch))], batch[random.IntN(len(batch))]
		if spoil(b, other, kind, random); kind%kindsOfChange == 0 {
			copy(b.proof(random.IntN(cells)), point)
		}
		want := libraryAccepts(b, other)
		for name, v := range verifiers() {
			require.Equal(t, want, v.Cells(batch...) == nil, name)
		}
	})
}

func FuzzWholeHasTheLibrarysVerdict(f *testing.F) {
	var good []Blob
	for _, b := range goodBlobs() {
		good = append(good, proveWhole(b))
	}
	for n := range 6 * kindsOfChange {
		f.Add(uint64(n), uint8(n), []byte{})
	}
	f.Fuzz(func(t *testing.T, seed uint64, kind uint8, point []byte) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := good[random.IntN(len(good))].clone()
		if spoil(b, good[random.IntN(len(good))].clone(), kind, random); kind%kindsOfChange == 0 {
			copy(b.Proofs, point)
		}
		for name, v := range verifiers() {
			require.Equal(t, libraryAcceptsWhole(b), v.Whole(b) == nil, name)
		}
	})
}

// A pairing cannot see a point of small order, so only the subgroup's check refuses these.
func TestEveryPointsSubgroupIsChecked(t *testing.T) {
	for name, v := range verifiers() {
		for cell := 0; cell <= cells; cell += map[string]int{"wide": 1, "portable": 16}[name] {
			b := goodBlobs()[0].clone()
			shift(map[bool][]byte{false: b.proof(cell), true: b.Commitment}[cell == cells], shifts()[2+cell%6])
			require.ErrorIs(t, v.Cells(goodBlobs()[1], b), ErrSubgroup, "%s, cell %d", name, cell)
		}
	}
}
