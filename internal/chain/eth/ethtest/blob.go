package ethtest

import (
	"math/big"
	"math/bits"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Proving an arbitrary blob takes about 200 ms, after seconds of set-up. These
// blobs hold the values of a sparse polynomial instead,
//
//	p(x) = a·x^128 + b·x^64 + c·x + d,
//
// whose proofs have a closed form. They do not compress, their proofs all
// differ, and verifying them costs what it does for any blob.

const (
	valuesPerBlob = 4096
	cellsPerBlob  = 128
	valuesPerCell = 64
)

// Powers of the secret s of Ethereum's KZG ceremony, as the published points in G1.
var (
	s1   = point("ad3eb50121139aa34db1d545093ac9374ab7bca2c0f3bf28e27c8dcd8fc7cb42d25926fc0c97b336e9f0fb35e5a04c81")
	s64  = point("a9ef67304dc297ab5af778cf8afa849eeac27db4b6978963e97b95ef7a8d3264d0d07775f728c298a2b6daed2ecf5053")
	s128 = point("83dcae2568a0c518793c0f6e38b42f9ceb50673d100b556a17ec8bd9faeec84afe50b8d72422c6b2356959667bb8e2de")

	_, _, s0, _ = bls12381.Generators()
)

// Blob is a blob with valid proofs, and a transaction that pays for it.
type Blob struct {
	Piece       payload.Piece
	Transaction payload.Piece
}

// NewBlob takes a few milliseconds and needs no KZG set-up.
func NewBlob(fork eth.Fork, seed uint64) Blob {
	p := polynomial{c: scalar("c", seed), d: scalar("d", seed)}
	var proofs []bls12381.G1Affine
	if fork == eth.Electra {
		// With a = b = 0, the quotient (p(x) - p(z)) / (x - z) is c for any challenge z.
		proofs = append(proofs, *times(&s0, p.c))
	} else {
		p.a, p.b = scalar("a", seed), scalar("b", seed)
		proofs = p.cellProofs()
	}
	var data []byte
	for _, g1 := range slices.Insert(proofs, 0, p.commitment()) {
		compressed := g1.Bytes()
		data = append(data, compressed[:]...)
	}
	versionedHash := eth.VersionedHash(data[:bls12381.SizeOfG1AffineCompressed])
	return Blob{
		Piece:       payload.NewPiece(p.appendValues(data)),
		Transaction: pieceOf(&types.BlobTx{Gas: 21_000, BlobHashes: []common.Hash{common.Hash(versionedHash)}}),
	}
}

type polynomial struct{ a, b, c, d fr.Element }

func (p *polynomial) commitment() bls12381.G1Affine {
	sum := times(&s128, p.a)
	return *sum.Add(sum, times(&s64, p.b)).Add(sum, times(&s1, p.c)).Add(sum, times(&s0, p.d))
}

// cellProofs commits to each cell's quotient. On cell k, x^64 is a constant h,
// and dividing p by x^64 - h gives a·x^64 + (a·h + b).
func (p *polynomial) cellProofs() []bls12381.G1Affine {
	constants := make([]fr.Element, cellsPerBlob)
	for k := range constants {
		constants[k].Mul(&p.a, &cellRoots()[k]).Add(&constants[k], &p.b)
	}
	proofs, leading := bls12381.BatchScalarMultiplicationG1(&s0, constants), times(&s64, p.a)
	for k := range proofs {
		proofs[k].Add(&proofs[k], leading)
	}
	return proofs
}

func (p *polynomial) appendValues(dst []byte) []byte {
	dst = slices.Grow(dst, valuesPerBlob*fr.Bytes)
	for i, x := range blobRoots() {
		h := &cellRoots()[i/valuesPerCell]
		var value fr.Element
		value.Mul(&p.a, h).Add(&value, &p.b).Mul(&value, h).Add(&value, x.Mul(&x, &p.c)).Add(&value, &p.d)
		encoded := value.Bytes()
		dst = append(dst, encoded[:]...)
	}
	return dst
}

var (
	blobRoots = sync.OnceValue(func() []fr.Element { return rootsOfUnity(valuesPerBlob) })
	cellRoots = sync.OnceValue(func() []fr.Element { return rootsOfUnity(cellsPerBlob) })
)

// rootsOfUnity lists the n-th roots of unity in bit-reversed order, as EIP-4844 does.
func rootsOfUnity(n uint16) []fr.Element {
	const primitiveRoot = 7
	var root fr.Element
	root.Exp(fr.NewElement(primitiveRoot), new(big.Int).Div(fr.Modulus(), big.NewInt(int64(n))))
	roots, power := make([]fr.Element, n), fr.One()
	for i := range n {
		roots[bits.Reverse16(i)>>bits.LeadingZeros16(n-1)] = power
		power.Mul(&power, &root)
	}
	return roots
}

func scalar(coefficient string, seed uint64) fr.Element {
	hash := Hash("blob coefficient "+coefficient, seed)
	return *new(fr.Element).SetBytes(hash[:])
}

func times(g1 *bls12381.G1Affine, factor fr.Element) *bls12381.G1Affine {
	return new(bls12381.G1Affine).ScalarMultiplication(g1, factor.BigInt(new(big.Int)))
}

func point(compressed string) (g1 bls12381.G1Affine) {
	must(g1.SetBytes(common.Hex2Bytes(compressed)))
	return g1
}
