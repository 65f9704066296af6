package beacon

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// unread returns how many bytes wait in a socket, and whether its end has come too.
// The calls are raw, because an announced one would wake the runtime's monitor thread at every request.
func unread(fd uintptr) (bytes int64, ended bool) {
	poll, atOnce := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN | unix.POLLRDHUP}, unix.Timespec{}                             //nolint:gosec // a descriptor fits
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&atOnce)), 0, 0, 0) //nolint:gosec // for the kernel
	var n int32
	if poll.Revents != 0 || errno != 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&n))) //nolint:gosec // for the kernel
	}
	return int64(n), poll.Revents&^unix.POLLIN != 0
}

// unsent returns how many bytes that were written to a socket its peer has yet to acknowledge.
func unsent(fd uintptr) int {
	n, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	return n
}
