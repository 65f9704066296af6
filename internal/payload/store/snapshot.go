package store

import "github.com/cockroachdb/pebble/v2/vfs"

// Snapshot makes a copy of the index in a folder, with links where it can. Every bid in it is whole
// in its pack, and packs only grow. So packs that are copied later, in the order of PackFolders, complete it.
func (s *Store) Snapshot(dir string) error {
	return s.index.Snapshot(dir)
}

// PackFolders returns the folders of a store that have packs. A pack is in the second before it leaves the first, and then never changes.
func PackFolders(dir string) (open, sealed string) {
	f := files{vfs.Default, dir}
	return f.openDir(), f.sealedDir()
}
