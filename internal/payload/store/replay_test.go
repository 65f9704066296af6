package store_test

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestALossJustAfterACrashIsNoticed(t *testing.T) {
	keep := func(content []byte) []byte { return content }
	remove := func([]byte) []byte { return nil }
	empty := func(content []byte) []byte { return content[:0] }
	flip := func(at int) func([]byte) []byte {
		return func(content []byte) []byte {
			used := len(bytes.TrimRight(content, "\x00"))
			content[(at+used)%used] ^= 1
			return content
		}
	}
	for name, harm := range map[string]struct{ pack, ends func([]byte) []byte }{
		"none":                 {keep, keep},
		"removed":              {remove, keep},
		"emptied":              {empty, keep},
		"cut short":            {func(content []byte) []byte { return content[:len(content)-4096] }, keep},
		"a piece":              {flip(100), keep},
		"a length":             {flip(2), keep},
		"the last entry":       {flip(-1), keep},
		"removed with its end": {remove, remove},
		"emptied with its end": {empty, empty},
		"damaged with its end": {flip(-1), flip(5)},
	} {
		for _, imported := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				disk, b := vfs.NewCrashableMem(), storetest.NewBuilder(1).Block(7)
				s := storetest.Open(t, store.Options{FS: disk})
				time.Sleep(2 * time.Second)
				if imported {
					require.NoError(t, s.Import([]store.Copy{{Record: store.Record{Bid: b.Bid, ReceivedAt: time.Now()}, Payload: b.Payload}}))
				} else {
					put(t, s, b)
				}
				crashed := disk.CrashClone(vfs.CrashCloneCfg{})
				harmFiles(t, crashed, "/open/", harm.pack)
				harmFiles(t, crashed, "/ends", harm.ends)
				s = storetest.Open(t, store.Options{FS: crashed})
				_, _, damaged := s.TakeDamage()
				assert.Equal(t, name == "none", len(s.Lacks([]auction.Ref{b.Ref()})) == 0, name)
				assert.Equal(t, name == "none", s.WholeFrom() == 0, name)
				assert.Equal(t, name != "none", damaged, name)
			})
		}
	}
}

// harmFiles changes the files that have some text in their path and are not empty. It removes one for nil.
func harmFiles(t *testing.T, disk *vfs.MemFS, part string, change func([]byte) []byte) {
	for path := range filesOf(t, disk, part) {
		file, err := disk.Open(path)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		if len(content) == 0 {
			continue
		}
		require.NoError(t, disk.Remove(path))
		if content = change(content); content != nil {
			file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(content)
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
}

func TestALossFromTheIndexsLogIsNoticedOnceItsPacksAreSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, b := vfs.NewCrashableMem(), storetest.NewBuilder(1).Block(7)
		s := storetest.Open(t, store.Options{FS: disk})
		require.NoError(t, s.Import([]store.Copy{{Record: store.Record{Bid: b.Bid, ReceivedAt: time.Now()}, Payload: b.Payload}}))
		time.Sleep(2 * time.Second)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		harmFiles(t, disk, ".log", func(content []byte) []byte { return content[:len(content)/4] })
		s = storetest.Open(t, store.Options{FS: disk})
		require.NotEmpty(t, s.Lacks([]auction.Ref{b.Ref()}))
		_, _, damaged := s.TakeDamage()
		require.True(t, damaged)
	})
}

func TestAStartWithNoRoomDeletesOldPacksThatWereStillOpen(t *testing.T) {
	disk, builder := vfs.NewMem(), storetest.NewBuilder(1)
	s, kept := storetest.Open(t, store.Options{FS: disk}), builder.Block(8)
	put(t, s, kept)
	room := packBytes(t, disk)
	put(t, s, builder.Block(7))
	require.NoError(t, s.Close())
	_, err := store.Open(storetest.Dir, store.Options{FS: disk, KeepFrom: 8, Fault: func() error { return syscall.ENOSPC }})
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, room, packBytes(t, disk))
	requireHeld(t, storetest.Open(t, store.Options{FS: disk, KeepFrom: 8}), kept)
}

// A folder may have gone back from v0.6.1 to v0.6.0, which seals packs and leaves their ends as they were.
func TestARunOfV060IsNotTakenForALoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	put(t, storetest.Open(t, store.Options{FS: disk}), storetest.NewBuilder(1).Block(7))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	ends, err := disk.Open(storetest.Dir + "/ends")
	require.NoError(t, err)
	left, err := io.ReadAll(ends)
	require.NoError(t, errors.Join(err, ends.Close()))
	require.NoError(t, storetest.Open(t, store.Options{FS: disk}).Close())
	harmFiles(t, disk, "/ends", func([]byte) []byte { return left })
	require.Zero(t, storetest.Open(t, store.Options{FS: disk}).WholeFrom())
}
