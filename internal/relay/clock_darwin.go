package relay

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot reads the clock that keeps counting through a suspend on macOS.
func sinceBoot() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic(err)
	}
	return time.Duration(ts.Nano())
}
