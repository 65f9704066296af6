package web

import (
	"cmp"
	"errors"
	"io"
	"net"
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

// skip is conn.Read, except that it need not fill p. The sender must owe at least
// len(p) bytes: rather than wake for each packet, skip sleeps until they have all come.
func skip(conn net.Conn, p []byte) (n int, err error) {
	socket, err := socketOf(conn)
	if err != nil {
		return conn.Read(p)
	}
	slept := false
	sleepErr := socket.Read(func(fd uintptr) (done bool) {
		if n, _, err = unix.Recvfrom(int(fd), p, unix.MSG_TRUNC); !errors.Is(err, unix.EAGAIN) {
			return true
		}
		slept = true
		wakeAfter(fd, len(p))
		return false
	})
	if slept {
		_ = socket.Control(func(fd uintptr) { wakeAfter(fd, 1) })
	}
	if err = cmp.Or(sleepErr, err); err == nil && n == 0 {
		err = io.EOF
	}
	return max(n, 0), err
}

func wakeAfter(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes)
}
