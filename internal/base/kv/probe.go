package kv

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ProbeInterval is how often a failed disk is tried again.
const ProbeInterval = 100 * time.Millisecond

// Probe writes, syncs and removes a small file in dir, to see whether its disk works.
func Probe(files vfs.FS, dir string) error {
	path := files.PathJoin(dir, "probe")
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, 4096))
	return errors.Join(err, file.Sync(), file.Close(), files.Remove(path))
}
