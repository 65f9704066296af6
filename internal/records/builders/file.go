package builders

import "github.com/tollgate-relay/tollgate/internal/core/trust"

// SetFile hands over the roster file, before Run and whenever it has been loaded again.
func (l *List) SetFile(file trust.File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file = file
}

// seed returns what the roster file adds to a quorum's book as the relay starts. A book may be empty because its founders crashed too soon.
func (l *List) seed(book *trust.Book) []trust.Entry {
	if !l.config.Founds && len(book.Entries()) > 0 {
		return nil
	}
	return book.Seed(l.file)
}
