package builders

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// SetFile hands over the roster file, whenever it has been loaded.
func (l *List) SetFile(file trust.File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file = file
	l.work.Raise()
}

// importer turns changes in the roster file into decisions.
type importer struct {
	*List
	// path keeps a copy of last, so that an edit made while the relay was stopped counts as one.
	path string
	last trust.File
	// pending are the entries that must be on disk before that copy is replaced.
	pending []trust.Entry
	dirty   bool
}

func (l *List) newImporter() *importer {
	i := &importer{List: l, path: filepath.Join(l.config.Dir, "imported.cbor")}
	text, err := os.ReadFile(i.path)
	if err == nil {
		err = cbor.Unmarshal(text, &i.last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.config.Logger.Warn("cannot tell what has changed in the roster file's builders, so it can only add to them", "error", err)
		i.last = trust.File{}
	}
	return i
}

func (i *importer) run() error {
	i.pending = append(i.pending, i.decide(func(book *trust.Book) []trust.Entry {
		before := i.last
		if before.Roster == i.file.Roster && slices.Equal(before.Decisions, i.file.Decisions) {
			return nil
		}
		i.last, i.dirty = i.file, true
		return book.Import(before, i.file)
	})...)
	if i.Ready() != nil {
		close(i.caughtUp)
	}
	if !i.dirty {
		return nil
	}
	if err := i.table.Absorb(encode(i.pending)); err != nil {
		return err
	}
	text, _ := cbor.Marshal(i.last) // it holds only plain data
	if err := renameio.WriteFile(i.path, text, 0o600, renameio.WithTempDir(i.config.Dir)); err != nil {
		return err
	}
	i.pending, i.dirty = nil, false
	return nil
}
