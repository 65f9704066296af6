//go:build !linux

package udp

import (
	"errors"
	"io"
	"net"

	"golang.org/x/net/ipv4"
)

// batchConn serves IPv6 sockets too.
type batchConn = ipv4.PacketConn

func newBatchConn(conn *net.UDPConn) *batchConn { return ipv4.NewPacketConn(conn) }

// Coalesce does nothing on this system.
func Coalesce(*net.UDPConn) {}

// Observe does nothing on this system.
func Observe(*net.UDPConn) {}

// Prioritize does nothing on this system.
func Prioritize(*net.UDPConn) {}

// ReceiveBuffer returns zero: the size is unknown on this system.
func ReceiveBuffer(*net.UDPConn) int { return 0 }

// HasUnread returns false: that is unknown on this system.
func HasUnread(*net.UDPConn) bool { return false }

// LargestPacket returns zero: that is unknown on this system.
func LargestPacket(*net.UDPAddr) int { return 0 }

// Split is not supported on this system.
func Split(*net.UDPConn, byte) (*net.UDPConn, error) { return nil, errors.ErrUnsupported }

// NewOutlet is not supported on this system.
func NewOutlet(*net.UDPConn, func(*net.UDPConn)) (*Writer, io.Closer, error) {
	return nil, nil, errors.ErrUnsupported
}

// Detach only makes a writer on this system.
func Detach(conn *net.UDPConn) (*Writer, io.Closer, error) { return NewWriter(conn), conn, nil }

func canSegment(*net.UDPConn) bool               { return false }
func appendSegmentSize(oob []byte, _ int) []byte { return oob }
func readAncillary(*Run, []byte)                 {}
