package bubble

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

const ports = 1 << 16

var (
	listeners sync.Map // by address
	lastPort  atomic.Int64
)

func loopback(port int64) net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)} }

type listener struct {
	address net.Addr
	dialled chan net.Conn
	closed  chan struct{}
}

// Listen opens a port in memory. Its number is too high for a real one, so only Dial reaches it.
func Listen() net.Listener {
	l := &listener{address: loopback(ports + lastPort.Add(1)), dialled: make(chan net.Conn), closed: make(chan struct{})}
	listeners.Store(l.address.String(), l)
	return l
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.dialled:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	if listeners.CompareAndDelete(l.address.String(), l) {
		close(l.closed)
	}
	return nil
}

// Dial connects to what Listen opened. Outside a bubble it opens a real socket.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !Inside() {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	found, _ := listeners.Load(address)
	if l, ok := found.(*listener); ok {
		from, there, back := loopback(lastPort.Add(1)%ports), newPipe(), newPipe()
		select {
		case l.dialled <- &conn{in: there, out: back, local: l.address, remote: from}:
			return &conn{in: back, out: there, local: from, remote: l.address}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.closed:
		}
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
}
