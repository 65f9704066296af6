package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStrayDecisionsAreMovedButReplaceNone(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"first", "second"} {
		require.NoError(t, os.MkdirAll(filepath.Join(dir, "decisions", name), 0o700))
		require.NoError(t, Adopt(dir))
		require.DirExists(t, filepath.Join(dir, "builders/decisions/first"))
	}
	require.DirExists(t, filepath.Join(dir, "decisions/second"))
}
