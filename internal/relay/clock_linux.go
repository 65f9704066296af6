package relay

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sinceBoot reads a clock that keeps counting through a suspend. Go's monotonic
// clock does not, so a relay that woke up would take itself to be fresh.
func sinceBoot() time.Duration {
	var ts unix.Timespec
	// A raw call, because an announced one would wake the runtime's monitor thread at every event.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 { //nolint:gosec // for the kernel
		panic(errno)
	}
	return time.Duration(ts.Nano())
}
