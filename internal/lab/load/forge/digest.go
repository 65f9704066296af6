package forge

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// hashedAtOnce is under a millisecond's work.
const hashedAtOnce = 128

// hashTransactions fills in the leaves. A leaf does not depend on its position, so bids may reorder theirs for nothing.
func (s *stock) hashTransactions(ctx context.Context, crew Crew, orders []Order) error {
	var (
		seen     traffic.Seen
		distinct []traffic.Tx
		last     uint32
	)
	for _, order := range orders {
		for _, tx := range order.Txs {
			if seen.AddTx(tx) {
				distinct, last = append(distinct, tx), max(last, tx.ID)
			}
		}
	}
	s.leaves = make([]auction.Hash, last+1)
	tasks := slices.Collect(slices.Chunk(distinct, hashedAtOnce))
	return crew.Each(ctx, len(tasks), func(task int) error {
		var encoded [][]byte
		for _, piece := range s.transactions.make(tasks[task]) {
			encoded = append(encoded, piece.Data)
		}
		for i, leaf := range eth.TrieLeaves(encoded) {
			s.leaves[tasks[task][i].ID] = leaf
		}
		return nil
	})
}

func (d *Draft) digest() ethtest.Digest {
	return ethtest.Digest{Transactions: len(d.order.Txs) + len(d.order.Blobs), Blobs: len(d.order.Blobs), Root: d.root}
}

func (d *Draft) root(payment payload.Piece) auction.Hash {
	var rest [][]byte
	for _, blob := range d.order.Blobs {
		rest = append(rest, d.stock.blobs[blob].Transaction.Data)
	}
	rest = append(rest, payment.Data)
	txs := d.order.Txs
	leaves := make([]auction.Hash, len(txs), len(txs)+len(rest))
	for i, tx := range txs {
		leaves[i] = d.stock.leaves[tx.ID]
	}
	return eth.TransactionsTrie(append(leaves, eth.TrieLeaves(rest)...), func(i int) []byte {
		if i >= len(txs) {
			return rest[i-len(txs)]
		}
		return d.stock.transactions.make(txs[i : i+1])[0].Data
	})
}
