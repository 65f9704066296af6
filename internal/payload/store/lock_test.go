package store_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestAnOpenThatIsRefusedChangesNothingUnderARunningRelay(t *testing.T) {
	files := vfs.NewMem()
	storetest.Open(t, store.Options{FS: files})
	require.NoError(t, files.Rename(storetest.Dir+"/format-5", storetest.Dir+"/format-2"))
	_, err := store.Open(storetest.Dir, store.Options{FS: files})
	require.ErrorContains(t, err, "is another relay using it?")
	assert.Len(t, filesOf(t, files, "format-2"), 1)
	assert.Empty(t, filesOf(t, files, "format-5"))
}

func TestADiskThatTakesNoWritesIsNotTakenForAnotherRelay(t *testing.T) {
	for _, fault := range []error{syscall.EROFS, syscall.EDQUOT} {
		files := vfs.NewMem()
		require.NoError(t, storetest.Open(t, store.Options{FS: files}).Close())
		_, err := store.Open(storetest.Dir, store.Options{FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return fault
			}
			return nil
		}))})
		require.True(t, kv.IsDiskFault(err), err)
		assert.NotContains(t, err.Error(), "another relay")
	}
}
