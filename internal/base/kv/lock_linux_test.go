package kv_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

func TestADatabaseStaysLockedOnceItsFolderIsSynced(t *testing.T) {
	dir := t.TempDir()
	lock, err := kv.Lock(vfs.Default, dir)
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, kv.SyncTree(vfs.Default, dir))

	file, err := os.Open(filepath.Join(dir, "LOCK"))
	require.NoError(t, err)
	defer file.Close()
	rival := unix.Flock_t{Type: unix.F_WRLCK} // this kind of lock meets the process's own, as another process would
	require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &rival))
	require.EqualValues(t, unix.F_WRLCK, rival.Type)
}
