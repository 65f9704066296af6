package store_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestALossJustAfterACrashIsNoticed(t *testing.T) {
	var breach error
	for _, harm := range []string{"none", "removed", "overwritten", "emptied"} {
		synctest.Test(t, func(t *testing.T) {
			disk, b := vfs.NewCrashableMem(), storetest.NewBuilder(1).Block(7)
			s := storetest.Open(t, store.Options{FS: disk})
			time.Sleep(2 * time.Second)
			put(t, s, b)
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			for pack := range filesOf(t, crashed, "/open/") {
				switch harm {
				case "removed":
					require.NoError(t, crashed.Remove(pack))
				case "emptied":
					file, err := crashed.Create(pack, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					require.NoError(t, file.Close())
				case "overwritten":
					file, err := crashed.OpenReadWrite(pack, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					_, err = file.WriteAt([]byte("damage"), 100)
					require.NoError(t, errors.Join(err, file.Close()))
				}
			}
			s = storetest.Open(t, store.Options{FS: crashed})
			assert.Equal(t, harm == "none", len(s.Lacks([]auction.Ref{b.Ref()})) == 0, harm)
			if harm != "emptied" {
				assert.Equal(t, harm == "none", s.WholeFrom() == 0, harm)
			} else if s.WholeFrom() == 0 {
				breach = errors.New("the disk has lost a synced bid, and passes for whole")
			}
		})
	}
	knownbug.Expect(t, "A23", breach)
}
