package web

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
)

// DefaultMaxConnections is a limit for LimitConnections that is well above real use.
const DefaultMaxConnections = 16_384

// LimitConnections closes, as soon as it arrives, a connection that would make
// more than limit in all, or more than a quarter of that from one address.
// Loopback may use the whole limit, since a proxy there speaks for many.
func LimitConnections(listener net.Listener, limit int) net.Listener {
	return &limitedListener{
		Listener: listener,
		all:      NewQuota("connections", limit, limit),
		remote:   NewQuota("connections", limit, max(limit/4, 1)),
	}
}

type limitedListener struct {
	net.Listener
	all, remote *Quota
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if release, admitted := l.admit(SenderOf(conn.RemoteAddr().String())); admitted {
			return &countedConn{Conn: conn, release: sync.OnceFunc(release)}, nil
		}
		_ = conn.Close()
	}
}

func (l *limitedListener) admit(sender string) (release func(), admitted bool) {
	if l.all.Take(sender, 1) != nil {
		return nil, false
	}
	if sender == loopback {
		return func() { l.all.GiveBack(sender, 1) }, true
	}
	if l.remote.Take(sender, 1) != nil {
		l.all.GiveBack(sender, 1)
		return nil, false
	}
	return func() {
		l.all.GiveBack(sender, 1)
		l.remote.GiveBack(sender, 1)
	}, true
}

type countedConn struct {
	net.Conn
	release func()
	// bin, while set, is a buffer whose contents nobody will look at.
	bin atomic.Pointer[byte]
}

// Read has the kernel drop, without copying them, the bytes that are bound for the bin.
// Going by the buffer leaves net/http to say where a body ends, and spares what TLS must read.
func (c *countedConn) Read(p []byte) (int, error) {
	if len(p) > 0 && &p[0] == c.bin.Load() {
		return skip(c.Conn, p)
	}
	return c.Conn.Read(p)
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// CloseWrite lets net/http finish sending a refusal before it hangs up on a
// request that it has not read to the end.
func (c *countedConn) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}

type connKey struct{}

// withConn lets a handler find its request's connection, below any TLS.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// connOf returns nil if the request did not come through LimitConnections.
func connOf(r *http.Request) *countedConn {
	conn, _ := r.Context().Value(connKey{}).(*countedConn)
	return conn
}

const loopback = "127.0.0.1"

// SenderOf names whoever is behind a remote address. One IPv6 customer has a
// whole /64.
func SenderOf(remoteAddress string) string {
	parsed, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return remoteAddress
	}
	switch address := parsed.Addr().Unmap(); {
	case address == netip.IPv6Loopback():
		return loopback
	case address.Is6():
		return netip.PrefixFrom(address, 64).Masked().String()
	default:
		return address.String()
	}
}
