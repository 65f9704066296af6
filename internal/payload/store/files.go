package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// withFault calls fault before each sync of a file or directory.
func withFault(files vfs.FS, fault func() error) vfs.FS {
	if fault == nil {
		return files
	}
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			return fault()
		}
		return nil
	}))
}

// createSynced creates a file whose name will survive a loss of power.
func createSynced(files vfs.FS, path string) (vfs.File, error) {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := syncDir(files, files.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// makeDirSynced syncs a directory's name even if it exists, as an earlier try may have failed to.
func makeDirSynced(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if _, err := files.Stat(parent); err != nil && parent != dir {
		if err := makeDirSynced(files, parent); err != nil {
			return err
		}
	}
	// Unreleased payloads are secret.
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(files, parent)
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
