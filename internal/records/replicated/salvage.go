package replicated

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

// Salvage absorbs the records of a closed table whose keys this copy lacks. It leaves the rest, since the two have had separate histories.
func (t *Table) Salvage(dir string) error {
	db, err := pebble.Open(dir, &pebble.Options{ReadOnly: true, Logger: kv.Quiet})
	if err != nil {
		return err
	}
	defer db.Close()
	var lacking [][]byte
	var unread error
	err = scanRecords(db, 0, buckets, func(record []byte) {
		if key, ok := t.config.Key(record); ok {
			held, err := t.Get(key)
			if unread = errors.Join(unread, err); held == nil && err == nil {
				lacking = append(lacking, record)
			}
		}
	})
	return errors.Join(err, unread, t.Absorb(lacking))
}

// Peek returns a key's record in a closed table, or nil.
func Peek(dir string, key []byte) ([]byte, error) {
	db, err := pebble.Open(dir, &pebble.Options{ReadOnly: true, Logger: kv.Quiet})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	return kv.Get(db, recordKey(key))
}
