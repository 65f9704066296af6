package kv_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

func TestADamagedFilterIsFoundAndGivenUp(t *testing.T) {
	config, damaged := configFor(nil), wait.NewSignal()
	config.Dir, config.Damaged = filepath.Join(t.TempDir(), "table"), damaged.Raise
	config.Options.Levels[0].FilterPolicy, config.Options.DisableAutomaticCompactions = bloom.FilterPolicy(10), true
	db, err := kv.Open(config)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Write((*pebble.DB).Flush))
	files, err := filepath.Glob(filepath.Join(config.Dir, "*.sst"))
	require.Len(t, files, 1, err)
	contents, err := os.ReadFile(files[0])
	require.NoError(t, err)
	reader, err := sstable.NewMemReader(contents, sstable.ReaderOptions{})
	require.NoError(t, err)
	layout, err := reader.Layout()
	require.NoError(t, err)
	require.NoError(t, reader.Close())

	for bad := range byte(2) {
		contents[layout.Filter[0].Offset] ^= bad
		file, err := os.OpenFile(files[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.Write(contents)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		copied := filepath.Join(t.TempDir(), fmt.Sprint(bad))
		require.NoError(t, db.Snapshot(config.Dir, copied))
		require.Equal(t, bad == 1, kv.IsCorruption(kv.CheckCopy(copied)), "the copy")
		require.Equal(t, bad == 1, kv.IsCorruption(db.Scrub(func() bool { return true })), "the scrub")
	}
	<-damaged
	require.NoError(t, db.Scrub(func() bool { return true }))
}
