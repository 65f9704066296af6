package kv

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const (
	// dirMode keeps other users out, since unreleased payloads are secret.
	dirMode = 0o700
	// parallelSyncs lets a file system commit many files at a time.
	parallelSyncs = 32
)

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

// lockName is the file that Pebble locks.
const lockName = "LOCK"

// CheckUnused fails if another process has a database open. Whatever else is wrong with it is left to Open.
func CheckUnused(dir string) error {
	if _, err := vfs.Default.Stat(vfs.Default.PathJoin(dir, lockName)); err != nil {
		return nil //nolint:nilerr // nobody has ever locked it
	}
	lock, err := Lock(vfs.Default, dir)
	if err == nil {
		return lock.Close()
	} else if IsDiskFault(err) {
		return nil
	}
	return err
}

// Lock takes the lock of a database's folder.
func Lock(files vfs.FS, dir string) (*pebble.Lock, error) {
	lock, err := pebble.LockDirectory(dir, files)
	if err != nil && !IsDiskFault(err) {
		err = fmt.Errorf("is another relay using it? %w", err)
	}
	return lock, err
}

// IsDiskFault reports whether an error is of a disk that is full, failing or read-only, and so may work later.
func IsDiskFault(err error) bool {
	return slices.ContainsFunc([]error{syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}, func(fault error) bool { return errors.Is(err, fault) })
}

// SyncDir makes the names in a directory durable.
func SyncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// SyncTree makes durable a file or directory that another program wrote, with its name and all that is in it.
// Unlike syncfs(2), it follows links to other volumes, and waits for no other program's writes.
func SyncTree(files vfs.FS, root string) error {
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncs)
	var visit func(path string) error
	visit = func(path string) error {
		if files.PathBase(path) == lockName {
			return nil // it is empty, and closing it would give up this process's lock
		}
		info, err := files.Stat(path)
		if err != nil || !info.IsDir() && !info.Mode().IsRegular() {
			return unlessOutOfReach(err)
		}
		syncs.Go(func() error { return unlessOutOfReach(syncFile(files, path)) })
		if !info.IsDir() {
			return nil
		}
		names, err := files.List(path)
		err = unlessOutOfReach(err)
		for _, name := range names {
			err = errors.Join(err, visit(files.PathJoin(path, name)))
		}
		return err
	}
	return errors.Join(visit(root), syncs.Wait(), unlessOutOfReach(SyncDir(files, files.PathDir(root))))
}

func syncFile(files vfs.FS, path string) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// unlessOutOfReach passes over what the relay cannot be relying on, such as lost+found or a table just compacted.
func unlessOutOfReach(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
