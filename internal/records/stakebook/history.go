package stakebook

import (
	"context"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
)

// The history is the merge of its notes. A note is a choice that was made at once, under a key that names its content.
// So relays of every level keep it and pass it on, even those that do not read it.

func noteKey(note []byte) []byte { return policyKey("\x00note" + string(note)) }

// heedNote passes over what it cannot read, which a later release may have written.
func (t *Table) heedNote(note []byte) {
	var news stake.History
	if cbor.Unmarshal(note, &news) == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.history = t.history.Merge(news)
	}
}

// History returns all that this relay has heard. The caller must not change it.
func (t *Table) History() stake.History {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.history
}

// Note puts news in force here. Each Record then stores it beside the book, until a quorum has both.
func (t *Table) Note(news stake.History) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.history.Has(news) {
		note, _ := cbor.Marshal(news) // it holds only plain data
		t.history, t.unsent[string(policyRecord(noteKey(note), choice.Chosen(note)))] = t.history.Merge(news), true
	}
}

// putWithNotes sends one batch, so that no disk takes a book that has passed a stray without the note of it.
func (t *Table) putWithNotes(ctx context.Context, records [][]byte) error {
	t.mu.RLock()
	notes := slices.Collect(maps.Keys(t.unsent))
	t.mu.RUnlock()
	for _, note := range notes {
		records = append(records, []byte(note))
	}
	if _, err := t.Put(ctx, records); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, note := range notes {
		delete(t.unsent, note)
	}
	return nil
}
