//go:build linux

package udp

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Coalesce lets the kernel deliver runs of several packets, if it can. Read them with a size of MaxRun.
func Coalesce(conn *net.UDPConn) { _ = setOption(conn, unix.IPPROTO_UDP, unix.UDP_GRO, 1) }

// Observe asks the kernel to fill in Run.Arrived and Run.Dropped, if it can.
func Observe(conn *net.UDPConn) {
	_ = setOption(conn, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
	_ = setOption(conn, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
}

// Prioritize puts the socket's packets first in queueing disciplines that have bands.
func Prioritize(conn *net.UDPConn) {
	const interactive = 6 // the highest priority that needs no privilege
	_ = setOption(conn, unix.SOL_SOCKET, unix.SO_PRIORITY, interactive)
}

// ReceiveBuffer returns the size of the socket's receive buffer, or zero if it is unknown.
func ReceiveBuffer(conn *net.UDPConn) (size int) {
	_ = control(conn, func(fd int) (err error) {
		size, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		return err
	})
	return size / 2 // the kernel reports double, to allow for its own overhead
}

// HasUnread reports whether a packet is waiting in the socket's buffer.
func HasUnread(conn *net.UDPConn) bool {
	size := 0
	_ = control(conn, func(fd int) (err error) {
		size, err = unix.IoctlGetInt(fd, unix.SIOCINQ)
		return err
	})
	return size > 0
}

// LargestPacket returns the largest payload that the kernel would now send to addr in one piece, or zero if it is unknown.
func LargestPacket(addr *net.UDPAddr) int {
	conn, err := net.DialUDP("udp", nil, addr) // sends nothing
	if err != nil {
		return 0
	}
	defer conn.Close()
	level, option, headers, mtu := unix.IPPROTO_IP, unix.IP_MTU, 28, 0
	if addr.IP.To4() == nil {
		level, option, headers = unix.IPPROTO_IPV6, unix.IPV6_MTU, 48
	}
	_ = control(conn, func(fd int) (err error) {
		mtu, err = unix.GetsockoptInt(fd, level, option)
		return err
	})
	return max(mtu-headers, 0)
}

// Split opens a second socket on conn's port, which receives the packets that begin with first.
// The two have separate kernel queues, so a flood on one neither delays nor overflows the other.
func Split(conn *net.UDPConn, first byte) (*net.UDPConn, error) {
	second, err := share(conn)
	if err != nil {
		return nil, err
	}
	if err := control(second, func(fd int) error { return steer(fd, first) }); err != nil {
		return nil, errors.Join(err, second.Close())
	}
	return second, nil
}

// NewOutlet returns a detached writer on a port that has been Split, and so gives its socket no packets.
func NewOutlet(conn *net.UDPConn, setOptions func(*net.UDPConn)) (*Writer, io.Closer, error) {
	watched, err := share(conn)
	if err != nil {
		return nil, nil, err
	}
	setOptions(watched)
	return Detach(watched)
}

// Detach gives up a socket that is never read, for a writer and what closes it.
// Go's poller wakes a thread whenever a packet has left a socket that it watches, and it no longer watches this one.
func Detach(watched *net.UDPConn) (*Writer, io.Closer, error) {
	defer watched.Close()
	var own *os.File
	err := control(watched, func(fd int) (err error) {
		if err = unix.SetNonblock(fd, false); err == nil { // or os would hand it to the poller
			fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) //nolint:gosec // a descriptor fits
		}
		if err == nil {
			own = os.NewFile(uintptr(fd), "outlet") //nolint:gosec // likewise
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	raw, _ := own.SyscallConn() // fails only on a nil file
	return &Writer{conn: &batchConn{raw: raw, unwatched: true}, offload: canSegment(watched)}, own, nil
}

// share opens another socket on conn's port.
func share(conn *net.UDPConn) (*net.UDPConn, error) {
	// Sharing is allowed only now, so that binding conn failed if another process had the port.
	if err := setOption(conn, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return controlRaw(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}}
	listener, err := config.ListenPacket(context.Background(), "udp", conn.LocalAddr().String())
	if err != nil {
		return nil, err
	}
	second, _ := listener.(*net.UDPConn)
	growBuffers(second)
	return second, nil
}

// steer attaches a filter that returns which of the port's sockets gets a packet.
func steer(fd int, first byte) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(first), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program)
}

func canSegment(conn *net.UDPConn) bool {
	return setOption(conn, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 0) == nil
}

func appendSegmentSize(oob []byte, size int) []byte {
	header := unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	oob = append(oob, unsafe.Slice((*byte)(unsafe.Pointer(&header)), unix.SizeofCmsghdr)...) //nolint:gosec // the kernel's own layout
	return binary.NativeEndian.AppendUint16(oob, uint16(size))
}

func readAncillary(run *Run, oob []byte) {
	for len(oob) >= unix.SizeofCmsghdr {
		header, data, rest, err := unix.ParseOneSocketControlMessage(oob)
		if err != nil {
			return
		}
		switch {
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			run.PacketSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_RXQ_OVFL && len(data) >= 4:
			run.Dropped = binary.NativeEndian.Uint32(data)
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(data) >= 16:
			run.Arrived = time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
		}
		oob = rest
	}
}

func setOption(conn *net.UDPConn, level, option, value int) error {
	return control(conn, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) })
}

func control(conn *net.UDPConn, do func(fd int) error) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return controlRaw(raw, do)
}

func controlRaw(raw syscall.RawConn, do func(fd int) error) error {
	var failure error
	if err := raw.Control(func(fd uintptr) { failure = do(int(fd)) }); err != nil {
		return err
	}
	return failure
}
