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
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// These are in the data folder.
const (
	snapshotDir = "backup.snapshot"
	bidsDir     = "bids"
	// heldDir has a link to each pack that is yet to be copied. It is beside the packs, which may have a disk of their own.
	heldDir = bidsDir + "/backup.held"
)

// plainDirs have files that are no part of a database. A relay makes each as it first needs it.
var plainDirs = []string{"sales", "evidence", "slots"}

// Snapshot is the relay's part. Each function is given the folder in which to put its databases.
func Snapshot(dataDir string, bids func(dir string) error, tables func(root, dir string) error) error {
	dir := filepath.Join(dataDir, snapshotDir)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	// The ledger's rows are made from the index, which forgets that a bid needs one once it has one.
	return errors.Join(bids(filepath.Join(dir, bidsDir)), tables(dataDir, dir))
}

// Tidy deletes what a backup that was killed has left, which would keep retention from freeing the disk.
func Tidy(dataDir string) {
	if !exists(filepath.Join(dataDir, snapshotDir)) && !exists(filepath.Join(dataDir, heldDir)) {
		return
	}
	if held, err := lock(dataDir); err == nil {
		defer held.Close()
		_ = removeLeftovers(dataDir) // or the next backup does
	}
}

func removeLeftovers(dataDir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dataDir, snapshotDir)), os.RemoveAll(filepath.Join(dataDir, heldDir)))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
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
	// Since, if set, is an earlier backup on the same file system. Its sound packs are linked, and not copied again.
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
	defer func() { err = errors.Join(err, removeLeftovers(j.DataDir), os.RemoveAll(j.partial)) }()

	for _, step := range []func() error{
		func() error { return j.copy(ctx, source{root: j.DataDir, live: true}, ".") },
		func() error { return datadir.ReplaceSecret(j.partial) },
		func() error { return j.copy(ctx, source{root: j.DataDir, live: true}, bidsDir) },
		// A sale may be deleted once it has a row, so these come before the tables.
		func() error { return j.copyPlainDirs(ctx) },
		// Retention may delete a pack just after the snapshot, and a bid may begin one just before it.
		j.holdPacks, j.Snapshot, j.holdPacks,
		func() error { return j.copy(ctx, source{root: snapshot, deep: true}, ".") },
		func() error { return fs.WalkDir(os.DirFS(snapshot), ".", j.checkDatabase) },
		func() error { return j.copyPacks(ctx, filepath.Join(snapshot, bidsDir)) },
		func() error { return kv.SyncTree(vfs.Default, j.partial) },
		func() error { return os.Rename(j.partial, to) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return kv.SyncDir(vfs.Default, filepath.Dir(to))
}

func (j *Job) copyPlainDirs(ctx context.Context) (err error) {
	for _, dir := range plainDirs {
		if err == nil && exists(filepath.Join(j.DataDir, dir)) {
			err = j.copy(ctx, source{root: j.DataDir, live: true}, dir)
		}
	}
	return err
}

// checkDatabase reads the backup's copy of one of the snapshot's folders, if that is a database.
func (j *Job) checkDatabase(dir string, entry fs.DirEntry, err error) error {
	if err != nil || !entry.IsDir() {
		return err
	}
	if err = kv.CheckCopy(filepath.Join(j.partial, dir)); kv.IsCorruption(err) {
		return fmt.Errorf("%s is damaged: restart the relay, and back up again once repair is done: %w", filepath.Join(j.DataDir, dir), err)
	}
	return err
}

// source says how to copy a folder.
type source struct {
	root string
	// live is set if the relay may delete its files meanwhile, and deep if its folders are wanted too.
	live, deep bool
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
			err = j.copyFile(ctx, filepath.Join(from.root, name), filepath.Join(j.partial, name))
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

func (j *Job) copyFile(ctx context.Context, from, to string) error {
	in, err := os.Open(from)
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
