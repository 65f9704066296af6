package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTablesAreDoubtedUntilTheyHaveBeenTold(t *testing.T) {
	path, marker, volatile := t.TempDir(), t.TempDir(), t.TempDir()
	start := func(tellsTables bool) (doubted bool) {
		dir, _, err := Open(path, marker, volatile, nil)
		require.NoError(t, err)
		require.NoError(t, dir.Save(nil))
		if tellsTables {
			dir.TablesTold()
		}
		require.NoError(t, dir.Close())
		return dir.TablesDoubted()
	}
	start(true)
	require.False(t, start(true))
	require.NoError(t, os.Remove(filepath.Join(path, rostersFile)))
	require.True(t, start(false))
	require.True(t, start(true), "the start before ended early")
	require.False(t, start(true))
}
