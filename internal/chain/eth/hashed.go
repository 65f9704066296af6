package eth

import (
	"slices"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// IsBuiltElsewhere reports whether a payload can be read, and hashes to its block hash under none of some parent beacon roots.
func IsBuiltElsewhere(fork Fork, p payload.Payload, roots []auction.Hash) bool {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return false
	}
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return false
	}
	transactions := make([][]byte, len(b.Transactions))
	for i, piece := range b.Transactions {
		transactions[i] = piece.Data
	}
	trie := TransactionsTrie(TrieLeaves(transactions), func(i int) []byte { return transactions[i] })
	accessList := auction.Hash(crypto.Keccak256Hash(b.AccessList...))
	return !slices.ContainsFunc(roots, func(root auction.Hash) bool { return frame.BlockHash(trie, root, accessList) == frame.Trace.BlockHash })
}
