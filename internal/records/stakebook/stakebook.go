// Package stakebook keeps the one stake.Book on every relay's disk, and the copies in step. It also has the stake.History, and any policy that the network has adopted.
package stakebook

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

var key = []byte("book")

// Table is one relay's copy. It is safe for concurrent use.
type Table struct {
	*replicated.Table
	policyKey []byte
	adopted   func(text string)

	mu      sync.RWMutex
	book    stake.Book
	history stake.History
	// unsent has the records of this relay's notes that no quorum has stored.
	unsent map[string]bool
}

// Open fills in the table's name and rules. It calls adopted whenever it meets the network's policy, which must not block.
func Open(config replicated.Config, network string, adopted func(text string)) (t *Table, err error) {
	t = &Table{policyKey: policyKey(network), adopted: adopted, unsent: map[string]bool{}}
	config.Name, config.Key, config.Merge, config.Remember = "stake", t.heed, merge, 8
	config.Decides = true
	config.Load = func(record []byte) { t.heed(record) }
	if t.Table, err = replicated.Open(config); err != nil {
		return nil, err
	}
	return t, nil
}

// heed returns a record's key. It obeys the record at once, so that a broken disk cannot keep a relay bidding.
func (t *Table) heed(record []byte) ([]byte, bool) {
	if isPolicy(record) {
		return t.heedPolicy(record), true
	}
	book, ok := decode(record)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.book = t.book.Merge(book)
	return key, ok
}

// Book returns all that this relay has heard.
func (t *Table) Book() stake.Book {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.book
}

// ConfirmBook makes Book no older than what a quorum had confirmed maxAge before the call.
func (t *Table) ConfirmBook(ctx context.Context, maxAge time.Duration) error {
	return t.Confirm(ctx, [][]byte{key}, maxAge)
}

// IsBookConfirmed reports whether ConfirmBook would have nothing to do.
func (t *Table) IsBookConfirmed(maxAge time.Duration) bool {
	return t.IsConfirmed([][]byte{key}, maxAge)
}

// Record puts news in force here, and waits until a quorum has stored the book and the notes. It costs nothing if one has.
func (t *Table) Record(ctx context.Context, news stake.Book) error {
	t.heed(encode(news))
	book := t.Book()
	if record := encode(book); book != (stake.Book{}) && !t.IsDurable(record) {
		return t.putWithNotes(ctx, [][]byte{record})
	}
	return t.putWithNotes(ctx, nil)
}

// A record is the book's four numbers, big-endian.
func encode(book stake.Book) []byte {
	record, _ := binary.Append(nil, binary.BigEndian, book) // it has a fixed size
	return record
}

func decode(record []byte) (book stake.Book, ok bool) {
	if len(record) != binary.Size(book) {
		return book, false
	}
	_, err := binary.Decode(record, binary.BigEndian, &book)
	return book, err == nil
}

func merge(a, b []byte) []byte {
	if isPolicy(a) {
		return policyRecord(a, stateOf(a).Merge(stateOf(b)))
	}
	held, _ := decode(a) // heed has checked both
	incoming, _ := decode(b)
	return encode(held.Merge(incoming))
}
