package handwritten

import (
	_ "embed"
	"encoding/json"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// ceremonyFile is the part of the output of Ethereum's public KZG ceremony that checking
// needs: g1_monomial[:64], g2_monomial[1] and g2_monomial[64] of the trusted_setup.json
// that go-eth-kzg and go-ethereum carry.
//
//go:embed ceremony.json
var ceremonyFile []byte

// powers holds powers of the ceremony's secret s, as points.
type powers struct {
	g1        [valuesPerCell]bls12381.G1Affine // 1, s, ..., s^63
	g2, g2s   bls12381.G2Affine
	g2sToCell bls12381.G2Affine // s^64
}

var ceremony = sync.OnceValue(func() *powers {
	var file struct {
		G1      [valuesPerCell]hexutil.Bytes `json:"g1_powers"`
		Power1  hexutil.Bytes                `json:"g2_power_1"`
		Power64 hexutil.Bytes                `json:"g2_power_64"`
	}
	if err := json.Unmarshal(ceremonyFile, &file); err != nil {
		panic(err) // the file is part of the program
	}
	p := new(powers)
	for i, encoded := range file.G1 {
		mustSet(&p.g1[i], encoded)
	}
	_, _, _, p.g2 = bls12381.Generators()
	mustSet(&p.g2s, file.Power1)
	mustSet(&p.g2sToCell, file.Power64)
	return p
})

func mustSet(point interface{ SetBytes([]byte) (int, error) }, encoded []byte) {
	if _, err := point.SetBytes(encoded); err != nil {
		panic(err)
	}
}
