// Package backup copies the data folder of a relay that is running.
//
// The relay makes a snapshot of each database, which takes moments, and the command copies those and the packs at its leisure.
// The parts are of slightly different ages. That does no harm, since a relay trusts no part of a copied folder to be up to date.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// These are in the data folder.
const (
	snapshotDir = "backup.snapshot"
	bidsDir     = "bids"
)

// Snapshot is the relay's part. Each function is given the folder in which to put its databases.
func Snapshot(dataDir string, bids, tables func(dir string) error) error {
	dir := filepath.Join(dataDir, snapshotDir)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	// The ledger's rows are made from the index, which forgets that a bid needs one once it has one.
	return errors.Join(bids(filepath.Join(dir, bidsDir)), tables(dir))
}

// Tidy deletes the snapshot of a backup that was killed.
func Tidy(dataDir string) {
	if held, err := lock(dataDir); err == nil {
		defer held.Close()
		_ = os.RemoveAll(filepath.Join(dataDir, snapshotDir)) // or the next backup does
	}
}

func lock(dataDir string) (*os.File, error) {
	dir, err := os.Open(dataDir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("is another backup of this relay running? %w", err), dir.Close())
	}
	return dir, nil
}

// Job is one backup.
type Job struct {
	DataDir string
	// To is a folder that does not exist yet. It does only once the backup is whole and synced.
	To string
	// Since, if set, is an earlier backup on the same file system. Its sealed packs are linked, and not copied again.
	Since string
	Pace  pace.Pace
	// Snapshot has the relay call this package's Snapshot.
	Snapshot func() error

	// Copied and Linked count bytes.
	Copied, Linked uint64

	partial string
}

// Run makes the backup.
func (j *Job) Run(ctx context.Context) (err error) {
	to := filepath.Clean(j.To)
	if _, err := os.Lstat(to); err == nil {
		return fmt.Errorf("%s exists: name a new folder, and give the old one as --since", to)
	} else if _, err := os.Stat(filepath.Join(j.Since, bidsDir)); j.Since != "" && err != nil {
		return fmt.Errorf("%s is not a backup: %w", j.Since, err)
	}
	held, err := lock(j.DataDir)
	if err != nil {
		return err
	}
	defer held.Close()
	if j.partial, err = os.MkdirTemp(filepath.Dir(to), filepath.Base(to)+".partial-"); err != nil {
		return err
	}
	snapshot := filepath.Join(j.DataDir, snapshotDir)
	defer func() { err = errors.Join(err, os.RemoveAll(snapshot), os.RemoveAll(j.partial)) }()

	open, sealed := store.PackFolders(bidsDir)
	for _, step := range []func() error{
		func() error { return j.copy(ctx, source{root: j.DataDir, live: true}, ".") },
		func() error { return j.copy(ctx, source{root: j.DataDir, live: true}, bidsDir) },
		j.Snapshot,
		func() error { return j.copy(ctx, source{root: snapshot, deep: true}, ".") },
		func() error { return j.copy(ctx, source{root: j.DataDir, live: true}, open) },
		func() error {
			return j.copy(ctx, source{root: j.DataDir, live: true, deep: true, earlier: j.Since}, sealed)
		},
		func() error { return kv.SyncTree(vfs.Default, j.partial) },
		func() error { return os.Rename(j.partial, to) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return kv.SyncDir(vfs.Default, filepath.Dir(to))
}

// source says how to copy a folder.
type source struct {
	root string
	// live is set if the relay may delete its files meanwhile, and deep if its folders are wanted too.
	live, deep bool
	// earlier, if set, is a root whose files are the same if they have the same name and size.
	earlier string
}

func (j *Job) copy(ctx context.Context, from source, dir string) error {
	entries, err := os.ReadDir(filepath.Join(from.root, dir))
	if err := errors.Join(err, ctx.Err(), os.MkdirAll(filepath.Join(j.partial, dir), 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		name := filepath.Join(dir, entry.Name())
		info, err := os.Stat(filepath.Join(from.root, name))
		if err == nil && info.Mode().IsRegular() {
			err = j.copyFile(ctx, from, name, info.Size())
		} else if err == nil && info.IsDir() && from.deep {
			err = j.copy(ctx, from, name)
		}
		if err == nil {
			continue
		} else if _, gone := os.Lstat(filepath.Join(from.root, name)); !from.live || !errors.Is(gone, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (j *Job) copyFile(ctx context.Context, from source, name string, size int64) error {
	to, earlier := filepath.Join(j.partial, name), filepath.Join(from.earlier, name)
	if info, err := os.Stat(earlier); from.earlier != "" && err == nil && info.Size() == size && os.Link(earlier, to) == nil {
		j.Linked += uint64(size) //nolint:gosec // a size
		return nil
	}
	in, err := os.Open(filepath.Join(from.root, name))
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	n, err := io.Copy(out, j.Pace.Reader(ctx, in))
	j.Copied += uint64(n) //nolint:gosec // a size
	return errors.Join(err, out.Close())
}
