package kv

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// dirMode keeps other users out, since unreleased payloads are secret.
const dirMode = 0o700

// MakeDir makes a directory whose name will survive a loss of power. It syncs the name
// even if the directory exists, as an earlier try may have failed to.
func MakeDir(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if _, err := files.Stat(parent); err != nil && parent != dir {
		if err := MakeDir(files, parent); err != nil {
			return err
		}
	}
	if err := files.MkdirAll(dir, dirMode); err != nil {
		return err
	}
	return SyncDir(files, parent)
}

// SyncDir makes the names in a directory durable.
func SyncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
