package relay

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot reads a clock that keeps counting through a suspend. Go's monotonic
// clock does not, so a relay that woke up would take itself to be fresh.
func sinceBoot() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts); err != nil {
		panic(err)
	}
	return time.Duration(ts.Nano())
}
