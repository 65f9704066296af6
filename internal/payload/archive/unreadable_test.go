package archive_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// unreadableDisk has a block in a pack whose reads fail, until the flag is cleared. One has failed already.
func unreadableDisk(t *testing.T, block storetest.Block) (*store.Store, *atomic.Bool) {
	failing := new(atomic.Bool)
	disk := storetest.Open(t, store.Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && vfs.Default.PathBase(vfs.Default.PathDir(op.Path)) != "index" {
			return syscall.EIO
		}
		return nil
	}))})
	require.NoError(t, disk.Put(block.Bid, block.Payload, time.Now()))
	failing.Store(true)
	_, _, err := disk.Get(block.Bid.Ref())
	require.ErrorIs(t, err, syscall.EIO)
	return disk, failing
}

func TestASlotThatCannotBeReadWaitsUntilItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		block, folder := storetest.NewBuilder(1).Block(7), archive.Folder(t.TempDir())
		disk, failing := unreadableDisk(t, block)
		next, problem := fillForAMinute(t, disk, folder)
		require.LessOrEqual(t, next, auction.Slot(7))
		require.Contains(t, problem, "cannot be read")

		failing.Store(false)
		_, problem = fillForAMinute(t, disk, folder)
		require.Empty(t, problem)
		requireArchived(t, folder, block)
	})
}

func TestABidThatAnotherVoterHasArchivedNeedNotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound, blocks := diskWithSlots(t, 1)
		folder := archive.Folder(t.TempDir())
		disk, _ := unreadableDisk(t, blocks[0])
		fillForAMinute(t, sound, folder)
		next, problem := fillForAMinute(t, disk, folder)
		require.Greater(t, next, auction.Slot(50))
		require.Empty(t, problem)
	})
}

func TestAVolumeThatHasRottedIsReplacedBeforeItsSlotIsDeleted(t *testing.T) {
	dir, block := t.TempDir(), storetest.NewBuilder(1).Block(7)
	v := newVoter(t, archive.Folder(dir), block)
	v.await(func(next auction.Slot, _ string) bool { return next > 7 })
	volumes, err := filepath.Glob(dir + "/*/0/7/*")
	require.Len(t, volumes, 1, err)
	data, err := os.ReadFile(volumes[0])
	require.NoError(t, err)
	data[10] ^= 1
	require.NoError(t, os.WriteFile(volumes[0], data, 0o600))
	v.secure(8)
	requireArchived(t, archive.Folder(dir), block)
}
