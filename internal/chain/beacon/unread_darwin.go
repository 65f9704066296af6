package beacon

import "golang.org/x/sys/unix"

// unread returns how many bytes wait in a socket, and whether its end has come too.
func unread(fd uintptr) (bytes int64, ended bool) {
	poll := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}} //nolint:gosec // a descriptor fits
	_, _ = unix.Poll(poll, 0)
	n, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NREAD)
	return int64(n), poll[0].Revents&^unix.POLLIN != 0
}

// unsent returns how many bytes that were written to a socket its peer has yet to acknowledge.
func unsent(fd uintptr) int {
	n, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE)
	return n
}
