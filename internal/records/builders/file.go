package builders

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// SetFile hands over the roster file, whenever it has been loaded.
func (l *List) SetFile(file trust.File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file = file
	l.work.Raise()
}

// seed puts in force what the roster file adds to a quorum's book.
func (l *List) seed(ctx context.Context) error {
	var file trust.File
	var adds bool
	l.Read(func(book *trust.Book) { file, adds = l.file, len(book.Seed(l.file)) > 0 })
	if !l.hasCaughtUp() {
		defer close(l.caughtUp) // that book has only just been heard
	} else if !adds {
		return nil
	} else if _, err := l.readQuorum(ctx, commandPatience); err != nil {
		return err
	}
	l.decide(func(book *trust.Book) []trust.Entry { return book.Seed(file) })
	return nil
}
