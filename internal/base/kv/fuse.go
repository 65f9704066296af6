package kv

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fuse is the file system that Pebble sees. Pebble ends the process when a
// write to its log or manifest fails, so the fuse never shows it a failure.
// It blows at the first one and discards every later change, which leaves the
// disk as a crash at that moment would have. Its owner checks the fuse after
// each commit, and recovers by opening the database again behind a new one.
type fuse struct {
	vfs.FS
	// onBlown is called as the fuse blows. It must not block.
	onBlown func()

	cause atomic.Pointer[error]
}

// blown returns the failure that blew the fuse, if any has.
func (f *fuse) blown() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (f *fuse) blow(cause error) {
	if f.cause.CompareAndSwap(nil, &cause) {
		f.onBlown()
	}
}

// guard makes a change unless the fuse has blown. A missing file is the one
// error that Pebble expects and handles, so it passes.
func (f *fuse) guard(change func() error) error {
	if f.blown() != nil {
		return nil
	}
	err := change()
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.blow(err)
	return nil
}

func (f *fuse) guardOpen(open func() (vfs.File, error)) (vfs.File, error) {
	if f.blown() == nil {
		file, err := open()
		if err == nil {
			return &fusedFile{file, f}, nil
		}
		f.blow(err)
	}
	standIn, err := vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	return &fusedFile{standIn, f}, err
}

func (f *fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.guardOpen(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *fuse) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.guardOpen(func() (vfs.File, error) { return f.FS.ReuseForWrite(from, to, category) })
}

func (f *fuse) OpenDir(name string) (vfs.File, error) {
	return f.guardOpen(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *fuse) Remove(name string) error {
	return f.guard(func() error { return f.FS.Remove(name) })
}

func (f *fuse) RemoveAll(name string) error {
	return f.guard(func() error { return f.FS.RemoveAll(name) })
}

func (f *fuse) Rename(from, to string) error {
	return f.guard(func() error { return f.FS.Rename(from, to) })
}

func (f *fuse) Unwrap() vfs.FS { return f.FS }

type fusedFile struct {
	vfs.File
	fuse *fuse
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
