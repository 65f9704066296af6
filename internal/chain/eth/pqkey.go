package eth

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// ProofLeaf signs a post-quantum key's proof of possession, and nothing else.
const ProofLeaf = 0

// PQContract takes builders' post-quantum keys. EIP-8483 is a draft, and may move it.
var PQContract = common.HexToAddress("0xfdA7E1f25B9142e1E4E3e2B01cF8Be40620b8483")

// PossessionDigest is what a builder's post-quantum key signs to prove that it is that builder's.
func PossessionDigest(chainID uint64, builder auction.PublicKey, key xmss.PublicKey) [32]byte {
	domain := crypto.Keccak256([]byte("leanXMSS builder registration proof of possession v1"))
	return crypto.Keccak256Hash(domain, binary.BigEndian.AppendUint64(make([]byte, 24), chainID), builder[:], key[:])
}

// PQRegistration returns the call that registers a post-quantum key. The chain ignores it unless the builder's owner sends it.
func PQRegistration(chainID uint64, contract, owner Address, builder auction.PublicKey, tree *xmss.Tree) (Transaction, error) {
	key, _ := tree.PublicKey()
	proof, err := tree.Sign(PossessionDigest(chainID, builder, key), ProofLeaf)
	return Transaction{
		ChainID: hexutil.Uint64(chainID), From: new(common.Address(owner)), To: common.Address(contract), Value: new(hexutil.Big),
		Data: slices.Concat(builder[:], key[:], proof[:]),
	}, err
}
