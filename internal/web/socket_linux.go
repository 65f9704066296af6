package web

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// useBBR has a listener's connections ignore stray losses, which the usual
// congestion control takes for a full link. It fails if the kernel does not offer BBR.
func useBBR(socket syscall.RawConn) (err error) {
	_ = socket.Control(func(fd uintptr) {
		err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	return err
}

// shortestRoundTrip returns the kernel's measure of a connection, or zero.
func shortestRoundTrip(socket syscall.RawConn) (roundTrip time.Duration) {
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
			roundTrip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
		}
	})
	return roundTrip
}
