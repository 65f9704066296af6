package kv_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

func TestALogThatLosesItsEndAfterAPowerCutCountsAsDamage(t *testing.T) {
	disk := vfs.NewCrashableMem()
	db := open(t, disk)
	require.NoError(t, db.Write(func(db *pebble.DB) error { return db.Flush() }))
	require.NoError(t, db.Write(func(*pebble.DB) error {
		return db.CommitTallied(func(batch *pebble.Batch) error { return batch.Set([]byte("key"), nil, nil) })
	}))
	for _, cutShort := range []bool{false, true} {
		after, damaged := disk.CrashClone(vfs.CrashCloneCfg{}), false
		config := configFor(after)
		names, err := after.List(config.Dir)
		require.NoError(t, err)
		for _, name := range names {
			if cutShort && strings.HasSuffix(name, ".log") {
				emptied, err := after.Create(after.PathJoin(config.Dir, name), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				require.NoError(t, emptied.Close())
			}
		}
		config.Damaged = func() { damaged = true }
		reopened, err := kv.Open(config)
		require.NoError(t, err)
		require.NoError(t, reopened.Close())
		require.Equal(t, cutShort, damaged)
	}
}
