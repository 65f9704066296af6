package replicated

import "github.com/cockroachdb/pebble/v2"

// Prune deletes records from this relay's copy, a few buckets at a time so that no write waits long.
// They must be Needless, and what stands for them must be on this disk.
func (t *Table) Prune(needless func(record []byte) bool) (err error) {
	for from := bucket(0); from < buckets && err == nil; from += bucketsPerCall {
		err = t.prune(from, from+bucketsPerCall, needless)
	}
	return err
}

func (t *Table) prune(from, to bucket, needless func(record []byte) bool) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	return t.db.Write(func(db *pebble.DB) error {
		changes := map[string]change{}
		err := scanRecords(db, from, to, func(record []byte) {
			if key, ok := t.config.Key(record); ok && needless(record) {
				changes[string(key)] = change{before: record}
			}
		})
		if err != nil {
			return err
		}
		return t.write(changes)
	})
}
