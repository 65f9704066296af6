package courier

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A full table drops about one of this many parts of itself. Peers believe that it has all of
// the auction's pieces, and each that it drops may cost a bid a round trip.
const tableParts = 16

// generation is a stretch of a table's use.
type generation struct {
	// bytes were added in it.
	bytes int
	// records and payloads go with it, unless they have been used since.
	records  []*record
	payloads []auction.Ref
}

// Bytes returns how much the table holds.
func (t *Table) Bytes() int { return t.bytes }

func (t *Table) charge(bytes int) {
	t.bytes += bytes
	t.young.bytes += bytes
}

// Age drops whatever has not been used since the last time.
func (t *Table) Age() {
	t.beginGeneration()
	for range slices.Index(t.generations, t.aged) {
		t.dropGeneration()
	}
	t.aged = t.young
}

// trim follows each operation that adds to the table, so that none loses what it has just found.
func (t *Table) trim() {
	for t.bytes > t.limit && len(t.generations) > 1 {
		t.dropGeneration()
	}
	if t.young.bytes > t.limit/tableParts {
		t.beginGeneration()
	}
}

func (t *Table) beginGeneration() {
	t.young = &generation{}
	t.generations = append(t.generations, t.young)
}

func (t *Table) dropGeneration() {
	oldest := t.generations[0]
	t.generations, t.latest = slices.Delete(t.generations, 0, 1), nil
	for _, r := range oldest.records {
		if r.used != oldest {
			r.used.records = append(r.used.records, r)
		} else if t.bytes -= r.bytes(); t.records.Get(r.key.place()) == r {
			t.records.Delete(r.key.place())
		}
	}
	for _, ref := range oldest.payloads {
		if w := t.payloads[ref]; w.added == oldest {
			t.bytes -= w.bytes()
			delete(t.payloads, ref)
		}
	}
	t.public = slices.DeleteFunc(t.public, func(r *record) bool { return r.used == oldest })
	oldest.records, oldest.payloads = nil, nil // a pinned payload may still point to it
}
