package beacon

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// unread returns how many bytes wait in a socket, or zero if it has failed.
func unread(fd uintptr) int64 {
	var n int32
	// A raw call, because an announced one would wake the runtime's monitor thread at every request.
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&n))) //nolint:gosec // for the kernel
	return int64(n)
}
