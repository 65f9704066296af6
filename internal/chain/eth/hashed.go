package eth

import (
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// FindRoot returns the one of some parent beacon roots under which a payload has its block hash, or zero.
func FindRoot(fork Fork, p payload.Payload, roots []auction.Hash) (none auction.Hash, _ error) {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return none, err
	}
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return none, err
	}
	transactions := make([][]byte, len(b.Transactions))
	for i, piece := range b.Transactions {
		transactions[i] = piece.Data
	}
	trie := TransactionsTrie(TrieLeaves(transactions), func(i int) []byte { return transactions[i] })
	accessList := hashOfList(b.AccessList)
	for _, root := range roots {
		if frame.BlockHash(trie, root, accessList) == frame.Trace.BlockHash {
			return root, nil
		}
	}
	return none, nil
}
