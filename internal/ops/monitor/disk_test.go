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

func TestADiskIsSluggishOnlyWhileEveryWriteIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d DiskTimer
		write := func(atOnce int, took time.Duration) {
			var stops []func()
			for range atOnce {
				stops = append(stops, d.Start())
			}
			time.Sleep(took)
			for _, stop := range stops {
				stop()
			}
		}
		write(20, 900*time.Millisecond)
		require.False(t, d.Sluggish(), "one slow sync")
		for range 4 {
			write(1, 450*time.Millisecond)
		}
		require.True(t, d.Sluggish())
		write(1, 5*time.Millisecond)
		require.False(t, d.Sluggish())
	})
}
