package monitor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowWriteShowsBeforeItEndsAndUntilAQuickOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d DiskTimer
		stop := d.Start()
		time.Sleep(3 * time.Second)
		require.Equal(t, 3*time.Second, d.Slowest())
		stop()
		time.Sleep(time.Minute)
		require.Equal(t, 3*time.Second, d.Slowest())
		d.Start()()
		require.Zero(t, d.Slowest())
	})
}
