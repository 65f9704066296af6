package store

import (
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
