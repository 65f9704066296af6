package ethtest

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// baseFee is that of every block made here, in wei.
const baseFee = 7

var (
	walletSecret = Hash("wallet", 0)
	wallet       = must(crypto.ToECDSA(walletSecret[:]))
	signer       = types.LatestSignerForChainID(common.Big1)
)

// Payment returns the signed transfer with which a builder ends its block. The
// changes are made before it is signed.
func Payment(to eth.Address, value auction.Value, changes ...func(*types.DynamicFeeTx)) payload.Piece {
	transfer := &types.DynamicFeeTx{
		ChainID: common.Big1, GasFeeCap: auction.Wei(baseFee).Big(), Gas: params.TxGas, To: new(common.Address(to)), Value: value.Big(),
	}
	for _, change := range changes {
		change(transfer)
	}
	return payload.NewPiece(must(types.MustSignNewTx(wallet, signer, transfer).MarshalBinary()))
}

// Digest is all that signing needs to know of a Body. The payment comes last and
// is not known yet, so it holds a Merkle proof of a placeholder in its position.
type Digest struct {
	// proof has the trie's nodes from the placeholder's leaf up to the root.
	proof [][]byte
	blobs int
}

var placeholder = Hash("placeholder", 0)

// Digest hashes every transaction. They need no names.
func (b Body) Digest() Digest {
	digest, sought := Digest{blobs: len(b.Blobs)}, placeholder[:]
	// A node is reported after its children.
	stack := trie.NewStackTrie(func(_ []byte, hash common.Hash, node []byte) {
		if bytes.Contains(node, sought) {
			digest.proof, sought = append(digest.proof, bytes.Clone(node)), hash.Bytes()
		}
	})
	types.DeriveSha(encodedList(append(b.allTransactions(), payload.Piece{Data: placeholder[:]})), stack)
	return digest
}

// transactionsTrie returns the trie's root with the payment in the placeholder's position.
func (d Digest) transactionsTrie(payment payload.Piece) auction.Hash {
	leaf, _, _ := rlp.SplitList(d.proof[0]) // go-ethereum encoded it
	path, _, _ := rlp.SplitString(leaf)
	node := must(rlp.EncodeToBytes([][]byte{path, payment.Data}))
	for i, parent := range d.proof[1:] {
		node = bytes.Replace(parent, crypto.Keccak256(d.proof[i]), crypto.Keccak256(node), 1)
	}
	return auction.Hash(crypto.Keccak256Hash(node))
}

type encodedList []payload.Piece

func (l encodedList) Len() int                           { return len(l) }
func (l encodedList) EncodeIndex(i int, w *bytes.Buffer) { w.Write(l[i].Data) }
