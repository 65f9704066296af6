package eth

import (
	"bytes"
	"errors"
	"runtime"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

const rememberedTransactions = 50_000

type transactionFacts struct {
	sszRoot         auction.Hash
	versionedHashes []common.Hash
}

type transactionsDigest struct {
	trieRoot, sszRoot auction.Hash
	versionedHashes   []common.Hash
}

type transactionChecker struct{ known *memo[transactionFacts] }

func newTransactionChecker() *transactionChecker {
	return &transactionChecker{known: newMemo[transactionFacts](rememberedTransactions)}
}

func (c *transactionChecker) digest(slot auction.Slot, transactions []payload.Piece) (*transactionsDigest, error) {
	var d transactionsDigest
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error { d.trieRoot = TransactionsTrie(transactions); return nil })
	var m merkleizer
	var roots []byte
	for i, tx := range transactions {
		facts, found := c.known.get(tx.Name)
		if !found {
			var decoded types.Transaction
			err := decoded.UnmarshalBinary(tx.Data)
			if err == nil && decoded.BlobTxSidecar() != nil {
				err = errors.New("it carries its blobs inside")
			}
			if err != nil {
				return nil, auction.Refuse(auction.BadPayload, "transaction %d is invalid: %v", i, err)
			}
			facts = transactionFacts{m.listRoot(tx.Data, transactionDepth, len(tx.Data)), slices.Clone(decoded.BlobHashes())}
			c.known.put(tx.Name, facts, slot)
		}
		roots = append(roots, facts.sszRoot[:]...)
		d.versionedHashes = append(d.versionedHashes, facts.versionedHashes...)
	}
	d.sszRoot = m.listRoot(roots, transactionsDepth, len(transactions))
	return &d, group.Wait()
}

type encodedList []payload.Piece

func (l encodedList) Len() int                           { return len(l) }
func (l encodedList) EncodeIndex(i int, w *bytes.Buffer) { w.Write(l[i].Data) }

// TransactionsTrie returns the root that an execution block header gives its transactions.
func TransactionsTrie(transactions []payload.Piece) auction.Hash {
	return auction.Hash(types.DeriveSha(encodedList(transactions), trie.NewStackTrie(nil)))
}
