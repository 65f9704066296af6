package filewatch

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFileIsReloadedOnceItIsStillOrOnASignal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	synctest.Test(t, func(t *testing.T) {
		var reloads atomic.Int32
		signals := make(chan os.Signal)
		go Watch(t.Context(), signals, func() { reloads.Add(1) }, path)
		time.Sleep(Poll / 2)
		for size := range 5 {
			require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
			time.Sleep(Poll)
		}
		require.Zero(t, reloads.Load(), "it is still being written")
		time.Sleep(10 * Poll)
		require.EqualValues(t, 1, reloads.Load())

		signals <- syscall.SIGHUP
		synctest.Wait()
		require.EqualValues(t, 2, reloads.Load())
	})
}
