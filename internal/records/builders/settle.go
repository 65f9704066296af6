package builders

import (
	"context"
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// settleAfter is how many slots a lien is left alone once its slot has left this relay's window.
const settleAfter = 64

var errSettled = errors.New("the liens of that slot have been settled")

// Settle keeps ended liens from piling up. It reports whether some records may have become obsolete since its last call.
func (l *List) Settle(ctx context.Context, oldest auction.Slot) (pruned bool, _ error) {
	unmarked := l.mark(ctx, oldest-min(oldest, settleAfter))
	var marks [][]byte
	l.Read(func(book *trust.Book) { marks = encode(book.Marks()) })
	if digestOf(marks) == l.pruned.Load() {
		return false, unmarked
	}
	var synced trust.Book
	mergeInto(&synced, marks)
	err := l.table.Absorb(marks)
	if err == nil {
		err = l.table.Prune(func(record []byte) bool { return isSettledIn(&synced, record) })
	}
	if err == nil {
		l.pruned.Store(digestOf(marks))
	}
	return true, errors.Join(unmarked, err)
}

// mark reads a quorum first, since a lien that backs a released block may be on no other disks.
func (l *List) mark(ctx context.Context, before auction.Slot) error {
	var crowded bool
	if l.Read(func(book *trust.Book) { crowded = book.IsCrowded() }); !crowded || !l.hasCaughtUp() || !l.table.Roster().Votes(l.config.Self) {
		return nil
	}
	seen, err := l.readQuorum(ctx, commandPatience)
	if err == nil {
		marks := seen.Settle(before)
		l.decide(func(*trust.Book) []trust.Entry { return marks })
	}
	return err
}

func (l *List) isSettled(record []byte) (settled bool) {
	l.Read(func(book *trust.Book) { settled = isSettledIn(book, record) })
	return settled
}

func isSettledIn(book *trust.Book, record []byte) bool {
	entry, _, ok := decode(record)
	return ok && book.IsSettled(entry.Decision)
}

// IsObsolete reports whether gossip need not carry a record.
func (l *List) IsObsolete(record []byte) (obsolete bool) {
	entry, _, ok := decode(record)
	l.Read(func(book *trust.Book) { obsolete = ok && book.IsObsolete(entry) })
	return obsolete
}
