package builders

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

const importedFile = "imported.cbor"

// forgetImports keeps the edits since a backup from passing for new ones, which would undo later decisions.
func forgetImports(dir string) error {
	err := os.Remove(filepath.Join(dir, importedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, kv.SyncDir(vfs.Default, dir))
}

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
	// since is the book as it was when the relay stopped or was cut off, until the edits since then have been taken.
	since *trust.Book
}

func (l *List) newImporter() *importer {
	i := &importer{List: l, path: filepath.Join(l.config.Dir, importedFile), since: l.copyOfBook()}
	text, err := os.ReadFile(i.path)
	if err == nil {
		var saved savedCopy
		saved, err = readCopy(text)
		i.last, i.dirty = saved.File, err == nil && saved.Sum == nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.config.Logger.Warn("cannot tell what has changed in the roster file's builders, so it can only add to them", "error", err)
	}
	return i
}

// savedCopy is the content of importedFile. Damage to it would pass for an edit of the roster file.
type savedCopy struct {
	trust.File
	// Sum is absent from the copies of earlier releases.
	Sum []byte `cbor:"sum"`
}

func sumOf(file trust.File) []byte {
	text, _ := cbor.Marshal(file) // it holds only plain data
	sum := sha256.Sum256(text)
	return sum[:]
}

func readCopy(text []byte) (saved savedCopy, err error) {
	if err := cbor.Unmarshal(text, &saved); err != nil {
		return savedCopy{}, err
	}
	if saved.Sum != nil && !bytes.Equal(saved.Sum, sumOf(saved.File)) {
		return savedCopy{}, errors.New(importedFile + " has a wrong checksum")
	}
	return saved, nil
}

func (l *List) copyOfBook() *trust.Book {
	book := new(trust.Book)
	mergeInto(book, l.records())
	return book
}

func (i *importer) latest() (file trust.File, changed bool) {
	i.mu.RLock()
	defer i.mu.RUnlock()
	file = i.file.After(i.last)
	return file, file.Roster != i.last.Roster || !slices.Equal(file.Decisions, i.last.Decisions)
}

// awaitVerdict holds edits back while the last file may prove to be a backup's, and reports whether ctx is still live.
func (i *importer) awaitVerdict(ctx context.Context) bool {
	if _, changed := i.latest(); changed && i.config.Group.AwaitVerdict(ctx) {
		i.last = trust.File{}
		_ = forgetImports(i.config.Dir) // it is soon replaced
	}
	return ctx.Err() == nil
}

// run judges a changed file by a quorum's book, as a command is judged.
func (i *importer) run(ctx context.Context) error {
	if file, changed := i.latest(); changed {
		if i.hasCaughtUp() { // or else that has only just been read
			known := i.copyOfBook()
			if _, err := i.readQuorum(ctx, commandPatience); err != nil {
				i.since = cmp.Or(i.since, known)
				return errors.Join(err, i.takeUndated())
			}
		}
		i.take(file, func(book *trust.Book) []trust.Entry {
			return book.SpareUnblocked(book.Import(i.last, file), cmp.Or(i.since, book))
		})
	}
	if i.since = nil; !i.hasCaughtUp() {
		close(i.caughtUp)
	}
	return i.saveCopy()
}

// takeUndated takes edits that were made out of touch. They may be older than any decision that the relay has missed,
// so they are judged by what it knew, and the stricter stands. New blocks wait for a quorum's book.
func (i *importer) takeUndated() error {
	if file, changed := i.latest(); changed && file.Roster == i.last.Roster {
		file = file.WithoutNewBlocks(i.last)
		i.take(file, func(*trust.Book) []trust.Entry {
			entries := i.since.Import(i.last, file)
			i.since.Merge(entries...)
			return entries
		})
	}
	return i.saveCopy()
}

func (i *importer) take(file trust.File, choose func(*trust.Book) []trust.Entry) {
	i.pending = append(i.pending, i.decide(choose)...)
	i.last, i.dirty = file, true
}

func (i *importer) saveCopy() error {
	if !i.dirty {
		return nil
	}
	if err := i.table.Absorb(encode(i.pending)); err != nil {
		return err
	}
	text, _ := cbor.Marshal(savedCopy{i.last, sumOf(i.last)}) // it holds only plain data
	if err := renameio.WriteFile(i.path, text, 0o600, renameio.WithTempDir(i.config.Dir)); err != nil {
		return err
	}
	if err := kv.SyncDir(vfs.Default, i.config.Dir); err != nil {
		return err
	}
	i.pending, i.dirty = nil, false
	return nil
}
