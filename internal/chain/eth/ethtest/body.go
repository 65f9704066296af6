package ethtest

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/frametx"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// transactionOverhead is about what a Transaction takes besides its call data.
const transactionOverhead = 106

// Transaction returns an incompressible transaction of about size bytes, and at
// least 100. It decodes, but its signature belongs to nobody.
func Transaction(seed uint64, size int) payload.Piece {
	const addressAndSignature = 20 + 32 + 32
	noise := make([]byte, addressAndSignature+max(0, size-transactionOverhead))
	_, _ = random("transaction", seed).Read(noise) // never fails
	return pieceOf(&types.DynamicFeeTx{
		ChainID:   common.Big1,
		GasTipCap: common.Big1,
		GasFeeCap: common.Big32,
		Gas:       21_000,
		To:        (*common.Address)(noise),
		R:         new(uint256.Int).SetBytes32(noise[20:52]).ToBig(),
		S:         new(uint256.Int).SetBytes32(noise[52:84]).ToBig(),
		Data:      noise[addressAndSignature:],
	})
}

// Transactions returns count transactions of about size bytes each. Lists from
// different seeds have none in common.
func Transactions(seed uint64, count, size int) []payload.Piece {
	seeds := random("transactions", seed)
	list := make([]payload.Piece, count)
	for i := range list {
		list[i] = Transaction(seeds.Uint64(), size)
	}
	return list
}

func pieceOf(transaction types.TxData) payload.Piece {
	return payload.NewPiece(must(types.NewTx(transaction).MarshalBinary()))
}

// Body is what a block carries. Each blob brings a transaction of its own,
// which follows Transactions. The bid adds its payment after those.
type Body struct {
	Transactions []payload.Piece
	Blobs        []Blob
}

// NewBody returns transactions of about 1 KB that add up to transactionBytes, and blobs.
func NewBody(fork eth.Fork, seed uint64, transactionBytes, blobs int) Body {
	count := max(1, transactionBytes/1000)
	body := Body{Transactions: Transactions(seed, count, transactionBytes/count)}
	seeds := random("blobs", seed)
	for range blobs {
		body.Blobs = append(body.Blobs, NewBlob(fork, seeds.Uint64()))
	}
	return body
}

func (b Body) allTransactions() []payload.Piece {
	all := slices.Clip(b.Transactions)
	for _, blob := range b.Blobs {
		all = append(all, blob.Transaction)
	}
	return all
}

// Digest is all that signing needs to know of a Body.
type Digest struct {
	Transactions, Blobs int
	// Root returns that of the transactions' trie, once the payment has ended them.
	Root func(payment payload.Piece) auction.Hash
}

// Digest has go-ethereum hash every transaction. They need no names.
func (b Body) Digest() Digest {
	all := slices.Clip(b.allTransactions())
	return Digest{len(all), len(b.Blobs), func(payment payload.Piece) auction.Hash {
		return auction.Hash(types.DeriveSha(derivable(append(all, payment)), trie.NewStackTrie(nil)))
	}}
}

type derivable []payload.Piece

func (d derivable) Len() int { return len(d) }
func (d derivable) EncodeIndex(i int, into *bytes.Buffer) {
	if tx, err := frametx.Decode(d[i].Data); err == nil {
		into.Write(tx.TrieValue())
	} else {
		into.Write(d[i].Data)
	}
}
