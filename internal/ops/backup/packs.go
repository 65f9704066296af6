package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// holdPacks links every pack under the name that it had while open, so that neither sealing nor retention takes it away.
func (j *Job) holdPacks() error {
	held := filepath.Join(j.DataDir, heldDir)
	if err := makeLikeParent(held); err != nil {
		return err
	}
	hold := func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			name := entry.Name()
			err = vfs.LinkOrCopy(vfs.Default, path, filepath.Join(held, name[strings.LastIndex(name, "-")+1:]))
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
			return nil
		}
		return err
	}
	open, sealed := store.PackFolders(filepath.Join(j.DataDir, bidsDir))
	return errors.Join(filepath.WalkDir(open+"/", hold), filepath.WalkDir(sealed+"/", hold))
}

// makeLikeParent makes a folder that the relay can remove, even if the backup runs as root.
func makeLikeParent(dir string) error {
	var parent unix.Stat_t
	if err := errors.Join(unix.Stat(filepath.Dir(dir), &parent), os.MkdirAll(dir, 0o700)); err != nil || os.Geteuid() != 0 {
		return err
	}
	return os.Lchown(dir, int(parent.Uid), -1)
}

// copyPacks gives the backup every pack that its index lists, or fails.
func (j *Job) copyPacks(ctx context.Context, snapshot string) error {
	open, sealed := store.PackFolders(filepath.Join(j.partial, bidsDir))
	if err := errors.Join(os.MkdirAll(open, 0o700), os.MkdirAll(sealed, 0o700)); err != nil {
		return err
	}
	return store.EachPack(snapshot, func(pack store.ListedPack) error {
		err := j.copyPack(ctx, pack)
		if !errors.Is(err, store.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if pack.Optional {
			return nil
		}
		return fmt.Errorf("%s is damaged or missing: back up again once the relay's scrub has found that, and repair is done", filepath.Join(j.DataDir, bidsDir, pack.Path))
	})
}

func (j *Job) copyPack(ctx context.Context, pack store.ListedPack) error {
	held, to := filepath.Join(j.DataDir, heldDir, pack.Name), filepath.Join(j.partial, bidsDir, pack.Path)
	if err := errors.Join(ctx.Err(), os.MkdirAll(filepath.Dir(to), 0o700)); err != nil {
		return err
	}
	earlier := filepath.Join(j.Since, bidsDir, pack.Path)
	if info, err := os.Stat(earlier); j.Since != "" && err == nil && pack.Check(earlier) == nil && os.Link(earlier, to) == nil {
		j.Linked += uint64(info.Size()) //nolint:gosec // a size
		return os.RemoveAll(held)
	}
	if err := j.copyFile(ctx, held, to); err != nil {
		return err
	}
	return errors.Join(pack.Check(to), os.Remove(held))
}
