package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

// A store's format and chain are kept in the names of empty files, where they cannot be torn.
const formatMarker = "format-5"

// olderMarkers are for stores that open as they are. Format 1 has no open packs and no staged bids,
// and in both a bid's ID names only its trace. Their releases could not read a bid whose ID names its root too.
// Format 3's releases could not read a bid in the common layout of Gloas, or a trustless one.
// Format 4 differs only in its name. The store is opened first, so the new name keeps v0.6.0 and v0.6.1 from the rest of the data folder.
var olderMarkers = []string{"format-1", "format-2", "format-3", "format-4"}

// hadIndex reports whether the names in a folder show a format in which a missing index means a loss.
func hadIndex(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "format-") && name >= "format-3" })
}

func chainMarker(network [32]byte) string { return "chain-" + hex.EncodeToString(network[:8]) }

// Marker returns the path of a file that was made with the store, and is never changed.
func (s *Store) Marker() string { return s.marker }

// checkMarkers refuses a directory of another format or chain. It writes nothing.
func (f files) checkMarkers(network [32]byte) (names []string, err error) {
	if names, err = f.List(f.dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, "format-") && name != formatMarker && !slices.Contains(olderMarkers, name) {
			return nil, fmt.Errorf("it was written for %s, not %s: run the version of tollgate that wrote it", name, formatMarker)
		}
	}
	return names, errors.Join(err, checkChain(names, network))
}

// CheckChain fails if a folder has the store of another chain. Whatever else is wrong with it is left to Open.
func CheckChain(dir string, network [32]byte) error {
	names, _ := vfs.Default.List(dir)
	return checkChain(names, network)
}

// CheckFolder also fails for a format that this release cannot read.
func CheckFolder(dir string, network [32]byte) error {
	_, err := files{vfs.Default, dir}.checkMarkers(network)
	return err
}

func checkChain(names []string, network [32]byte) error {
	for _, name := range names {
		if strings.HasPrefix(name, "chain-") && name != chainMarker(network) {
			return fmt.Errorf("it was written for %s, not %s: check the beacon node, or use another data directory", name, chainMarker(network))
		}
	}
	return nil
}

// layOut adds the folders and markers that are not among names.
func (f files) layOut(network [32]byte, names []string) error {
	if err := kv.MakeDir(f, f.dir); err != nil {
		return err
	}
	for _, marker := range []string{formatMarker, chainMarker(network)} {
		if !slices.Contains(names, marker) {
			file, err := f.Create(f.PathJoin(f.dir, marker), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_ = file.Close() // it is empty
		}
	}
	for _, name := range names {
		if !slices.Contains(olderMarkers, name) {
			continue
		}
		if err := f.Remove(f.PathJoin(f.dir, name)); err != nil {
			return err
		}
	}
	return errors.Join(kv.MakeDir(f, f.sealedDir()), kv.MakeDir(f, f.openDir()))
}
