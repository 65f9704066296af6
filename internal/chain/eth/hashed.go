package eth

import (
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// BlockHasher returns a function that gives a payload's block hash under any parent beacon root.
func BlockHasher(fork Fork, p payload.Payload) (func(root auction.Hash) auction.Hash, error) {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return nil, err
	}
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return nil, err
	}
	transactions := make([][]byte, len(b.Transactions))
	for i, piece := range b.Transactions {
		transactions[i] = piece.Data
	}
	trie := TransactionsTrie(TrieLeaves(transactions), func(i int) []byte { return transactions[i] })
	accessList := auction.Hash(crypto.Keccak256Hash(b.AccessList...))
	return func(root auction.Hash) auction.Hash { return frame.BlockHash(trie, root, accessList) }, nil
}
