package store_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// The store opens with reads of its index that fail from the nth on, for each n. It must not open with a bookmark at 0.
func TestAReadThatFailsTakesNoBookmarkBack(t *testing.T) {
	files := vfs.NewMem()
	disk := storetest.Open(t, store.Options{FS: files})
	disk.RaiseBookmark(store.Lapsed, 70)
	require.NoError(t, disk.DeleteBefore(50))
	for first := range auction.Slot(2000) { // so that the bookmarks have a block of their own
		require.NoError(t, disk.KeepProof(repair.Proof{First: first * 32}))
	}
	require.NoError(t, disk.Close())
	var readsLeft atomic.Int64
	failing := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && readsLeft.Add(-1) < 0 {
			return syscall.EIO
		}
		return nil
	}))
	for reads := range int64(60) {
		readsLeft.Store(reads)
		disk, err := store.Open(storetest.Dir, store.Options{FS: failing})
		if err != nil {
			require.ErrorIs(t, err, syscall.EIO)
			require.Less(t, reads, int64(59))
			continue
		}
		require.EqualValues(t, 50, disk.ExpiredBelow())
		require.EqualValues(t, 70, disk.Bookmark(store.Lapsed))
		require.NoError(t, disk.Close())
	}
}
