package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

// Folder is a Shelf in a file system. It is never created, since one that is missing may be on a disk that is not mounted.
type Folder string

func (f Folder) path(name string) (string, error) {
	_, err := os.Stat(string(f))
	return filepath.Join(string(f), name), err
}

// Put implements Shelf.
func (f Folder) Put(_ context.Context, name string, size int64, content io.Reader, _ []byte) error {
	path, err := f.path(name)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := kv.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	if _, err = io.CopyN(file, content, size); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup(), kv.SyncDir(vfs.Default, dir))
}

// List implements Shelf.
func (f Folder) List(_ context.Context, folder string) (map[string]int64, error) {
	path, err := f.path(folder)
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return sizes, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue // it is being written
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		sizes[entry.Name()] = info.Size()
	}
	return sizes, err
}

// Read implements Shelf.
func (f Folder) Read(_ context.Context, name string, into []byte, offset int64) error {
	file, err := os.Open(filepath.Join(string(f), name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(into, offset)
	return err
}
