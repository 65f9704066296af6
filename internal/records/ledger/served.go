package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxServed is how many blocks a relay remembers having offered. It forgets the older half at once.
const maxServed = 4096

// served has the best bid of each block whose header this relay gave out, until the block has a row.
type served struct {
	mu   sync.Mutex
	best map[auction.Hash]Row
}

// Served notes that a bid's header was given out, which the relay that records its block may be unable to learn.
func (l *Ledger) Served(bid *auction.Bid) {
	row, err := rowOf(bid)
	if err != nil {
		return // it has been signed, so it parses
	}
	s := &l.served
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.best) >= maxServed {
		for _, old := range slices.SortedFunc(maps.Values(s.best), func(a, b Row) int { return a.Key.Compare(b.Key) })[:maxServed/2] {
			delete(s.best, old.Rank.BlockHash)
		}
	}
	if held, seen := s.best[row.Rank.BlockHash]; !seen || row.Rank.Beats(&held.Rank) {
		s.best[row.Rank.BlockHash] = row
	}
}

// raiseEstimates puts right each estimate that is below what this relay served.
func (l *Ledger) raiseEstimates(ctx context.Context) {
	s := &l.served
	s.mu.Lock()
	offered := slices.Collect(maps.Values(s.best))
	s.mu.Unlock()
	recorded := map[auction.Slot][]Row{}
	for _, own := range offered {
		slot := own.Key.Slot
		rows, looked := recorded[slot]
		if !looked {
			rows, _ = l.table.find(Query{Kind: Delivered, Oldest: slot, Newest: slot, Limit: Delivered.MaxRows()}) // the next call tries again
			recorded[slot] = rows
		}
		at := slices.IndexFunc(rows, func(row Row) bool { return row.Rank.BlockHash == own.Rank.BlockHash })
		if at < 0 || rows[at].IsSupposed() {
			continue
		}
		own.ReceivedMs = estimateMark
		if compareTruth(&own, &rows[at]) < 0 {
			_ = l.save(ctx, &own) // which keeps trying
		}
		s.mu.Lock()
		delete(s.best, own.Rank.BlockHash)
		s.mu.Unlock()
	}
}
