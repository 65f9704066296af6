package eth

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// rememberedTransactions keeps the memo near 10 MB.
	rememberedTransactions = 50_000
	// transactionsPerTask is enough work to be worth a goroutine.
	transactionsPerTask = 32
)

// transactionFacts is all that validation needs to know of one transaction.
type transactionFacts struct {
	sszRoot, trieLeaf auction.Hash
	versionedHashes   []common.Hash
}

// transactionsDigest is the same for a block's whole list.
type transactionsDigest struct {
	sszRoot, trieRoot auction.Hash
	versionedHashes   []common.Hash
}

// transactionChecker decodes and hashes each distinct transaction once.
type transactionChecker struct{ known *memo[transactionFacts] }

func newTransactionChecker() *transactionChecker {
	return &transactionChecker{known: newMemo[transactionFacts](rememberedTransactions)}
}

func (c *transactionChecker) digest(slot auction.Slot, transactions []payload.Piece) (*transactionsDigest, error) {
	all, err := c.facts(slot, transactions)
	if err != nil {
		return nil, err
	}
	var digest transactionsDigest
	sszRoots, trieLeaves := make([]byte, 0, len(all)*chunkSize), make([]auction.Hash, len(all))
	for i, facts := range all {
		sszRoots, trieLeaves[i] = append(sszRoots, facts.sszRoot[:]...), facts.trieLeaf
		digest.versionedHashes = append(digest.versionedHashes, facts.versionedHashes...)
	}
	digest.sszRoot = new(merkleizer).listRoot(sszRoots, transactionsDepth, len(all))
	digest.trieRoot = TransactionsTrie(transactions, trieLeaves)
	return &digest, nil
}

// facts recalls what it can, and spreads the rest over the cores.
func (c *transactionChecker) facts(slot auction.Slot, transactions []payload.Piece) ([]transactionFacts, error) {
	all := make([]transactionFacts, len(transactions))
	var unknown []int
	for i, transaction := range transactions {
		var known bool
		if all[i], known = c.known.get(transaction.Name); !known {
			unknown = append(unknown, i)
		}
	}
	var group errgroup.Group
	group.SetLimit(cores.Count())
	for task := range slices.Chunk(unknown, max(transactionsPerTask, len(unknown)/(4*cores.Count()))) {
		group.Go(func() (err error) {
			var m merkleizer
			for _, i := range task {
				if all[i], err = examine(transactions[i].Data, &m); err != nil {
					return auction.Refuse(auction.BadPayload, "transaction %d is invalid: %v", i, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, i := range unknown {
		// Few transactions name blobs, and leaving them out keeps every entry small.
		if len(all[i].versionedHashes) == 0 {
			c.known.put(transactions[i].Name, all[i], slot)
		}
	}
	return all, nil
}

func examine(transaction []byte, m *merkleizer) (transactionFacts, error) {
	var decoded types.Transaction
	if err := decoded.UnmarshalBinary(transaction); err != nil {
		return transactionFacts{}, err
	}
	if decoded.BlobTxSidecar() != nil {
		return transactionFacts{}, errors.New("it carries its blobs, as it would in a mempool")
	}
	return transactionFacts{
		sszRoot:         m.listRoot(transaction, transactionDepth, len(transaction)),
		trieLeaf:        TrieLeafHash(transaction),
		versionedHashes: decoded.BlobHashes(),
	}, nil
}
