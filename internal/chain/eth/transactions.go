package eth

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/chain/frametx"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// rememberedTransactions keeps the memo near 10 MB.
	rememberedTransactions = 50_000
	// transactionsPerTask is enough to fill the hashes' vector lanes, and usually fits a core's cache.
	transactionsPerTask = 64
)

// transactionFacts is all that validation needs to know of one transaction.
type transactionFacts struct {
	// sszRoot is zero if it was examined for a slot from Gloas on, whose bids have no such root.
	sszRoot, trieLeaf auction.Hash
	versionedHashes   []common.Hash
	isFrame           bool
}

// transactionsDigest is the same for a block's whole list.
type transactionsDigest struct {
	sszRoot, trieRoot auction.Hash
	hasFrames         bool
	versionedHashes   []common.Hash
}

// transactionChecker decodes and hashes each distinct transaction once.
type transactionChecker struct{ known *memo[transactionFacts] }

func newTransactionChecker() *transactionChecker {
	return &transactionChecker{known: newMemo[transactionFacts](rememberedTransactions)}
}

// CheckTransactions decodes and hashes transactions, so that a bid which has them need not. It takes one core.
func (v *Validator) CheckTransactions(slot auction.Slot, transactions []payload.Piece) error {
	_, err := v.transactions.facts(slot, transactions, !v.network.InGloas(slot), examine)
	return err
}

func (c *transactionChecker) digest(slot auction.Slot, transactions []payload.Piece, withSSZ bool) (*transactionsDigest, error) {
	all, err := c.facts(slot, transactions, withSSZ, examineAll)
	if err != nil {
		return nil, err
	}
	var digest transactionsDigest
	leaves := make([]auction.Hash, len(all))
	for i, facts := range all {
		leaves[i], digest.versionedHashes = facts.trieLeaf, append(digest.versionedHashes, facts.versionedHashes...)
		digest.hasFrames = digest.hasFrames || facts.isFrame
	}
	digest.trieRoot = TransactionsTrie(leaves, func(i int) []byte { return transactions[i].Data })
	if withSSZ {
		roots := make([]byte, 0, len(all)*chunkSize)
		for _, facts := range all {
			roots = append(roots, facts.sszRoot[:]...)
		}
		digest.sszRoot = rootOfRoots(roots, transactionsDepth)
	}
	return &digest, nil
}

// examiner is examine or examineAll.
type examiner func(transactions []payload.Piece, positions []int, facts []transactionFacts, withSSZ bool) error

// facts recalls what it can, and has the rest examined.
func (c *transactionChecker) facts(slot auction.Slot, transactions []payload.Piece, withSSZ bool, examine examiner) ([]transactionFacts, error) {
	all := make([]transactionFacts, len(transactions))
	var unknown []int
	c.known.getAll(transactions, func(i int, facts *transactionFacts) {
		if facts == nil || withSSZ && facts.sszRoot == (auction.Hash{}) {
			unknown = append(unknown, i)
		} else {
			all[i] = *facts
		}
	})
	if err := examine(transactions, unknown, all, withSSZ); err != nil {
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

// examineAll spreads the work over the cores.
func examineAll(transactions []payload.Piece, positions []int, facts []transactionFacts, withSSZ bool) error {
	bytes := 0
	for _, i := range positions {
		bytes += len(transactions[i].Data)
	}
	count := max(len(positions)/transactionsPerTask, min(len(positions)/4, bytes/batchBytes, cores.Count()), 1)
	tasks := slices.Collect(slices.Chunk(positions, len(positions)/count+1))
	return cores.Share(len(tasks), func(i int) error { return examine(transactions, tasks[i], facts, withSSZ) })
}

// examine fills in the facts of the transactions at some positions.
func examine(transactions []payload.Piece, positions []int, facts []transactionFacts, withSSZ bool) error {
	encoded := make([][]byte, len(positions))
	for n, i := range positions {
		if encoded[n] = transactions[i].Data; isUsual(encoded[n]) {
			continue
		}
		var err error
		if facts[i].versionedHashes, err = decodeUnusual(i, encoded[n]); err != nil {
			return err
		}
		facts[i].isFrame = frametx.Is(encoded[n])
	}
	for n, leaf := range TrieLeaves(encoded) {
		facts[positions[n]].trieLeaf = leaf
	}
	if withSSZ {
		roots := listRoots(encoded, transactionDepth, 1)
		for n, i := range positions {
			facts[i].sszRoot = auction.Hash(roots[n*chunkSize:])
		}
	}
	return nil
}
