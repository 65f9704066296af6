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
	dir := files.PathDir(path)
	if err := makeDirSynced(files, dir); err != nil {
		return nil, err
	}
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := syncDir(files, dir); err != nil {
		return nil, errors.Join(err, file.Close(), files.Remove(path))
	}
	return file, nil
}

func makeDirSynced(files vfs.FS, dir string) error {
	if _, err := files.Stat(dir); err == nil {
		return nil
	}
	parent := files.PathDir(dir)
	if parent != dir {
		if err := makeDirSynced(files, parent); err != nil {
			return err
		}
	}
	// Unreleased payloads are secret.
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := syncDir(files, parent); err != nil {
		// Left in place, the directory would be taken for a synced one.
		return errors.Join(err, files.Remove(dir))
	}
	return nil
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
