package kv

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Fuse is the file system that Pebble sees. Pebble ends the process when a
// write to its log or manifest fails, so the fuse never shows it a failure.
// It blows at the first one and discards every later change, which leaves the
// disk as a crash at that moment would have. Its owner checks the fuse after
// each commit, and recovers by opening the database again behind a new one.
type Fuse struct {
	vfs.FS
	// OnBlown, if set, is called as the fuse blows. It must not block.
	OnBlown func()

	cause atomic.Pointer[error]
}

// Blown returns the failure that blew the fuse, if any has.
func (f *Fuse) Blown() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// Checked runs a commit unless the fuse has blown, and fails if it has by the end.
func (f *Fuse) Checked(commit func() error) error {
	if err := f.Blown(); err != nil {
		return err
	}
	return errors.Join(commit(), f.Blown())
}

func (f *Fuse) blow(cause error) {
	if f.cause.CompareAndSwap(nil, &cause) && f.OnBlown != nil {
		f.OnBlown()
	}
}

// guard makes a change unless the fuse has blown. A missing file is the one
// error that Pebble expects and handles, so it passes.
func (f *Fuse) guard(change func() error) error {
	if f.Blown() != nil {
		return nil
	}
	err := change()
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.blow(err)
	return nil
}

func (f *Fuse) guardOpen(open func() (vfs.File, error)) (vfs.File, error) {
	if f.Blown() == nil {
		file, err := open()
		if err == nil {
			return &fusedFile{file, f}, nil
		}
		f.blow(err)
	}
	standIn, err := vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	return &fusedFile{standIn, f}, err
}

func (f *Fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.guardOpen(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *Fuse) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.guardOpen(func() (vfs.File, error) { return f.FS.ReuseForWrite(from, to, category) })
}

func (f *Fuse) OpenDir(name string) (vfs.File, error) {
	return f.guardOpen(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *Fuse) Remove(name string) error {
	return f.guard(func() error { return f.FS.Remove(name) })
}

func (f *Fuse) RemoveAll(name string) error {
	return f.guard(func() error { return f.FS.RemoveAll(name) })
}

func (f *Fuse) Rename(from, to string) error {
	return f.guard(func() error { return f.FS.Rename(from, to) })
}

func (f *Fuse) Unwrap() vfs.FS { return f.FS }

type fusedFile struct {
	vfs.File
	fuse *Fuse
}

func (f *fusedFile) Write(data []byte) (int, error) {
	return len(data), f.fuse.guard(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *fusedFile) Sync() error     { return f.fuse.guard(f.File.Sync) }
func (f *fusedFile) SyncData() error { return f.fuse.guard(f.File.SyncData) }

func (f *fusedFile) SyncTo(length int64) (full bool, err error) {
	err = f.fuse.guard(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, err
}

func (f *fusedFile) Close() error {
	err := f.File.Close()
	return f.fuse.guard(func() error { return err })
}
