package tomlfile

import (
	"errors"
	"slices"
)

// Layers are documents decoded into one value, each over those before it.
type Layers []*File

// Require records a problem unless ok. It blames the last document that sets
// the key or, failing that, the last with a table around it.
func (l Layers) Require(ok bool, key, format string, args ...any) {
	if !ok {
		l.blame(key).Problem(key, format, args...)
	}
}

func (l Layers) blame(key string) *File {
	for _, scope := range scopes(key) {
		for _, f := range slices.Backward(l) {
			if f.sets(scope) {
				return f
			}
		}
	}
	return l[len(l)-1]
}

// Set reports whether any of the documents sets a key.
func (l Layers) Set(key string) bool {
	return slices.ContainsFunc(l, func(f *File) bool { return f.sets(key) })
}

func (f *File) sets(key string) bool { return keyLines(f.text)[key] > 0 }

// Err returns every problem recorded, or nil.
func (l Layers) Err() error {
	var problems []error
	for _, f := range l {
		problems = append(problems, f.problems...)
	}
	return errors.Join(problems...)
}
