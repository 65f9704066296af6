package ledger

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The book also has the pages of the co-op's accounts, which never expire. Package books reads and writes them.

func pagesFrom(first auction.Slot) []byte {
	return append([]byte{pagePrefix}, bigEndian(uint64(first))...)
}

// PutPage returns once a quorum has a page. If two voters write one, the same one of them stands everywhere.
func (l *Ledger) PutPage(ctx context.Context, first auction.Slot, page []byte) error {
	return l.write(ctx, [][]byte{(&sheet{slot: first, part: pagePart, entries: []entry{{value: page}}}).encode()})
}

// Page returns this relay's copy of a page, or nil.
func (l *Ledger) Page(first auction.Slot) ([]byte, error) {
	record, err := l.book.Get((&sheet{slot: first, part: pagePart}).key())
	if s, _ := decodeSheet(record); len(s.entries) > 0 {
		return s.entries[0].value, err
	}
	return nil, err
}

// ConfirmPage reports whether a quorum has a page.
func (l *Ledger) ConfirmPage(ctx context.Context, first auction.Slot) (bool, error) {
	records, err := l.book.Lookup(ctx, [][]byte{(&sheet{slot: first, part: pagePart}).key()})
	return len(records) > 0, err
}

// Pages lists the first slots of those that this relay has, in order. It refuses while its copy may lack some.
func (l *Ledger) Pages() (firsts []auction.Slot, err error) {
	if !l.book.View().Roster.Votes(l.config.Self) {
		return nil, errors.New("only voters keep the books: ask one of them")
	}
	err = l.book.Vouch(func() error {
		keys, err := l.book.scanKeys(pagesFrom(0), pagesFrom(math.MaxUint64), kv.Ascending, 0)
		for _, key := range keys {
			firsts = append(firsts, slotIn(key))
		}
		return err
	})
	return firsts, err
}

// SoldIn returns this relay's rows for the blocks that were delivered in some slots, oldest first.
func (l *Ledger) SoldIn(first, end auction.Slot) (rows []Row, err error) {
	err = l.delivered.Vouch(func() (err error) {
		rows, err = l.table.find(Query{Kind: Delivered, Oldest: first, Newest: end - 1, Limit: math.MaxInt})
		return err
	})
	slices.Reverse(rows)
	return rows, err
}

// FirstSale returns the slot of this relay's oldest delivered row.
func (l *Ledger) FirstSale() (slot auction.Slot, found bool, err error) {
	rows, err := l.table.scan(Query{Kind: Delivered, Newest: math.MaxUint64, Limit: 1}, kv.Ascending)
	if len(rows) == 0 {
		return 0, false, err
	}
	return rows[0].Key.Slot, true, err
}

// Credits reads from a quorum the blocks that were delivered in up to an epoch's slots, and who took part.
func (l *Ledger) Credits(ctx context.Context, first, end auction.Slot) (rows []Row, credits []Credit, err error) {
	q := All(Delivered)
	q.Oldest, q.Newest = first, end-1
	if rows, err = l.gather(ctx, q); err != nil {
		return nil, nil, err
	}
	for _, row := range rows {
		facts, err := l.Facts(ctx, row.Key.Slot)
		if err != nil {
			return nil, nil, err
		}
		var d Dealings
		d.add(facts)
		credits = append(credits, d.Credit(row))
	}
	return rows, credits, nil
}
