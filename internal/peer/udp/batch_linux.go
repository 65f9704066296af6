package udp

import (
	"encoding/binary"
	"net"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// batchConn is recvmmsg and sendmmsg, called without telling Go's scheduler. They never block, and
// announcing a system call wakes the runtime's monitor thread, which costs more than a small packet.
type batchConn struct {
	raw       syscall.RawConn
	headers   []batchHeader
	envelopes []envelope
	// filled is how many headers the last read changed, and so the next must set again.
	filled int
	// unwatched is set for a socket that Go's poller does not know.
	unwatched bool

	// The system call under way and its outcome are kept here, so that a call allocates no closure.
	try         func(fd uintptr) (done bool)
	trap, count uintptr
	errno       syscall.Errno
}

// batchHeader is the kernel's struct mmsghdr.
type batchHeader struct {
	unix.Msghdr
	transferred uint32
}

// envelope is what a batchHeader points to.
type envelope struct {
	buffer  unix.Iovec
	address socketAddress
	// source is kept here so that reading a packet allocates nothing.
	source net.UDPAddr
}

func newBatchConn(conn *net.UDPConn) *batchConn {
	raw, _ := conn.SyscallConn() // fails only on a nil conn
	return &batchConn{raw: raw}
}

// ReadBatch fills in messages of one buffer each, which must be the same ones at every call. Their addresses last until the next.
func (c *batchConn) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	if len(c.headers) == 0 {
		c.resize(len(messages))
		c.filled = len(messages)
	}
	c.describe(messages[:c.filled])
	n, err := c.call(c.raw.Read, unix.SYS_RECVMMSG)
	c.filled = n
	for i := range n {
		m, h, e := &messages[i], &c.headers[i], &c.envelopes[i]
		e.source = e.address.get()
		m.N, m.NN, m.Addr = int(h.transferred), int(h.Controllen), &e.source
	}
	return n, err
}

// WriteBatch sends messages of one buffer each, and returns how many went.
func (c *batchConn) WriteBatch(messages []ipv4.Message, _ int) (int, error) {
	c.resize(len(messages))
	c.describe(messages)
	for i := range messages {
		to, _ := messages[i].Addr.(*net.UDPAddr)
		c.envelopes[i].address.set(to)
	}
	if c.unwatched {
		return c.call(c.whenRoom, unix.SYS_SENDMMSG)
	}
	return c.call(c.raw.Write, unix.SYS_SENDMMSG)
}

// whenRoom does the poller's job for a socket that it does not know. It looks up now and then, to see if that has been closed.
func (c *batchConn) whenRoom(try func(fd uintptr) bool) (err error) {
	const patienceMs = 100
	for done := false; !done && err == nil; {
		err = c.raw.Control(func(fd uintptr) {
			if done = try(fd); !done {
				_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, patienceMs) //nolint:gosec // a descriptor fits
			}
		})
	}
	return err
}

func (c *batchConn) resize(count int) {
	c.headers, c.envelopes = slices.Grow(c.headers[:0], count)[:count], slices.Grow(c.envelopes[:0], count)[:count]
}

func (c *batchConn) describe(messages []ipv4.Message) {
	for i := range messages {
		m, h, e := &messages[i], &c.headers[i], &c.envelopes[i]
		e.buffer.Base = unsafe.SliceData(m.Buffers[0]) //nolint:gosec // for the kernel
		e.buffer.SetLen(len(m.Buffers[0]))
		h.Name, h.Namelen, h.Iov, h.Iovlen = &e.address[0], uint32(len(e.address)), &e.buffer, 1
		h.Control = unsafe.SliceData(m.OOB) //nolint:gosec // for the kernel
		h.SetControllen(len(m.OOB))
	}
}

func (c *batchConn) call(whenReady func(func(fd uintptr) bool) error, trap uintptr) (int, error) {
	if c.trap = trap; c.try == nil {
		c.try = func(fd uintptr) (done bool) {
			c.count, _, c.errno = unix.RawSyscall6(c.trap, fd, uintptr(unsafe.Pointer(&c.headers[0])), uintptr(len(c.headers)), unix.MSG_DONTWAIT, 0, 0) //nolint:gosec // for the kernel
			return c.errno != unix.EAGAIN
		}
	}
	if err := whenReady(c.try); err != nil {
		return 0, err
	} else if c.errno != 0 {
		return 0, os.NewSyscallError("mmsg", c.errno)
	}
	return int(c.count), nil
}

// socketAddress is the kernel's sockaddr_in or sockaddr_in6. Both begin with a family and a port.
type socketAddress [unix.SizeofSockaddrInet6]byte

const portAt, ipv4At, ipv6At, zoneAt = 2, 4, 8, 24

// get leaves out the zone, since nothing is ever sent to a packet's source.
func (a *socketAddress) get() net.UDPAddr {
	ip := a[ipv6At:zoneAt]
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		ip = a[ipv4At:ipv6At]
	}
	return net.UDPAddr{IP: ip, Port: int(binary.BigEndian.Uint16(a[portAt:]))}
}

// set leaves a nil address blank, which the kernel refuses.
func (a *socketAddress) set(to *net.UDPAddr) {
	if clear(a[:]); to == nil {
		return
	}
	binary.BigEndian.PutUint16(a[portAt:], uint16(to.Port))
	if ip := to.IP.To4(); ip != nil {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		copy(a[ipv4At:], ip)
		return
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	copy(a[ipv6At:], to.IP)
	if to.Zone == "" {
		return
	}
	if device, err := net.InterfaceByName(to.Zone); err == nil {
		binary.NativeEndian.PutUint32(a[zoneAt:], uint32(device.Index))
	}
}
