package store_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestALossJustAfterACrashIsNoticed(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		disk, b := vfs.NewCrashableMem(), storetest.NewBuilder(1).Block(7)
		put(t, storetest.Open(t, store.Options{FS: disk}), b)
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		for pack := range filesOf(t, crashed, "/open/") {
			require.NoError(t, crashed.Remove(pack))
		}
		s := storetest.Open(t, store.Options{FS: crashed})
		require.NotEmpty(t, s.Lacks([]auction.Ref{b.Ref()}))
		if _, _, found := s.TakeDamage(); !found && s.WholeFrom() == 0 {
			breach = errors.New("the disk has lost a synced bid, and passes for whole")
		}
	})
	knownbug.Expect(t, "A23", breach)
}
