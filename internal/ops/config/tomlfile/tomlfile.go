// Package tomlfile reads TOML strictly, with errors that name the file and line.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

// File is a decoded document. It collects the problems that a caller finds in
// the values, so that one attempt reports them all.
type File struct {
	name     string
	text     []byte
	values   map[string]any
	problems []error
}

// Read decodes a file over the defaults already in the value pointed to.
func Read(path string, into any) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text, into)
}

// Parse is Read for a document in memory.
func Parse(name string, text []byte, into any) (*File, error) {
	// Windows editors begin files with a byte order mark, and some write UTF-16.
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	f := &File{name: name, text: text}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into); err != nil {
		return nil, f.explain(err, into)
	}
	if err := toml.Unmarshal(text, &f.values); err != nil {
		return nil, f.explain(err, into)
	}
	if f.checkShape("", f.values, reflect.TypeOf(into)); f.Err() != nil {
		return nil, f.Err()
	}
	return f, nil
}

// Unwritten collects the problems of a value that has not come from a file.
func Unwritten(name string) *File { return &File{name: name} }

func (f *File) explain(err error, into any) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		for i := range unknown.Errors {
			line, _ := unknown.Errors[i].Position()
			key := unknown.Errors[i].Key()
			f.add(line, fmt.Sprintf("unknown key %q: %s", strings.Join(key, "."), suggestKey(into, key)))
		}
		return f.Err()
	}
	message := strings.TrimPrefix(err.Error(), "toml: ")
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		if odd := runeAt(f.text, line, column); odd >= utf8.RuneSelf && odd != utf8.RuneError {
			// The decoder names only its first byte, and pasted spaces and quotes look like plain ones.
			message = fmt.Sprintf("unexpected character %#U: retype it with plain spaces and quotes", odd)
		}
		f.add(line, describeBadValue(into, bad.Key(), message))
	} else {
		f.add(lineOfError(f.text, into, err), message)
	}
	return f.Err()
}

// Problem records what is wrong with the value at a dotted key. An entry of an
// array of tables is named by its index, as in "relays.2.address".
func (f *File) Problem(key, format string, args ...any) {
	f.add(lineOf(f.text, key), withoutIndexes(key)+": "+fmt.Sprintf(format, args...))
}

// Require records a problem unless ok.
func (f *File) Require(ok bool, key, format string, args ...any) {
	if !ok {
		f.Problem(key, format, args...)
	}
}

func (f *File) add(line int, message string) {
	place := f.name
	if line > 0 {
		place = fmt.Sprintf("%s:%d", f.name, line)
	}
	f.problems = append(f.problems, fmt.Errorf("%s: %s", place, message))
}

// Err returns every problem recorded, or nil.
func (f *File) Err() error { return errors.Join(f.problems...) }

// Written returns the text of a top-level key as it was typed, or nothing.
func (f *File) Written(key string) string {
	for name, value := range f.values {
		if text, ok := value.(string); ok && strings.EqualFold(name, key) {
			return text
		}
	}
	return ""
}

// Resolve makes the relative path at a key count from the file's own folder.
func (f *File) Resolve(key string, path *string) {
	// One that exists may hold the data of a release that took it as written.
	if _, err := os.Stat(*path); filepath.IsAbs(*path) && errors.Is(err, os.ErrNotExist) {
		f.Require(!strings.Contains(*path, "$"), key, "%q is not expanded as a shell would: write the whole path, or create it if that is its name", *path)
	}
	if *path == "" || filepath.IsAbs(*path) {
		return
	}
	f.Require(!strings.ContainsAny((*path)[:1], "~$%"), key, "%q is not expanded as a shell would: write the whole path, or %q if that is its name", *path, "./"+*path)
	*path = filepath.Join(filepath.Dir(f.name), *path)
}

// Create writes a value to a file that must not exist yet, and syncs it, since it may be the only copy of a key.
func Create(path string, value any, mode os.FileMode) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Close(), kv.SyncTree(vfs.Default, path)); err != nil {
		return errors.Join(err, os.Remove(path)) // what a full disk left would block the next try
	}
	return nil
}
