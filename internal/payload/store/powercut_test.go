package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// The disk is then just as if the record had been stored and damaged, which TestALossJustAfterACrashIsNoticed must notice.
func TestAPowerCutDuringAPutPutsOnlyItsSlotInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var armed atomic.Bool
		var crashed atomic.Pointer[vfs.MemFS]
		disk := vfs.NewCrashableMem()
		s := storetest.Open(t, store.Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/open/") && armed.CompareAndSwap(true, false) {
				time.Sleep(time.Millisecond)
				crashed.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		}))})
		time.Sleep(2 * time.Second)
		armed.Store(true)
		put(t, s, storetest.NewBuilder(1).Block(7))
		require.NotNil(t, crashed.Load())
		require.Equal(t, store.Losses{Times: 1, First: 7, Last: 7}, storetest.Open(t, store.Options{FS: crashed.Load()}).Losses())
	})
}
