package beacon

import "golang.org/x/sys/unix"

// unread returns how many bytes wait in a socket, or zero if it has failed.
func unread(fd uintptr) int64 {
	n, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NREAD)
	return int64(n)
}
