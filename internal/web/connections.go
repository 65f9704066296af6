package web

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
)

// MaxConnections is well above real use.
const MaxConnections = 8192

// limitConnections keeps at most limit connections open, and half of that from one
// address. A new one past either takes the place of the one longest without a request.
func limitConnections(listener net.Listener, limit int) *limitedListener {
	return &limitedListener{Listener: listener, open: &Limiter{What: "connections", Total: limit, PerKey: limit / 2}}
}

type limitedListener struct {
	net.Listener
	open   *Limiter
	narrow bool // see startNarrow
	near   nearSenders
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		hangUp := func(error) { _ = conn.Close() }
		sender := SenderOf(conn.RemoteAddr().String())
		claim, err := l.open.Take(context.Background(), sender, 1, hangUp)
		if err != nil {
			hangUp(err)
			continue
		}
		counted := &countedConn{Conn: conn, claim: claim, far: !l.near.includes(sender, shortestRoundTrip(conn))}
		if l.narrow {
			counted.sizeWindow()
		}
		return counted, nil
	}
}

type countedConn struct {
	net.Conn
	claim  *Claim
	far    bool
	narrow atomic.Bool
}

func (c *countedConn) Close() error {
	c.claim.Release()
	return c.Conn.Close()
}

// Reserve keeps a request's connection from being evicted until end is called. It is for
// clients that have proved to be the slot's proposer or a listed builder.
func Reserve(r *http.Request) (end func()) {
	conn := connOf(r)
	if conn == nil {
		return func() {}
	}
	conn.claim.Keep()
	return conn.claim.Renew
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

// connOf returns nil if the request did not come through Listen.
func connOf(r *http.Request) *countedConn {
	conn, _ := r.Context().Value(connKey{}).(*countedConn)
	return conn
}

// SenderOf names whoever is behind a remote address. One IPv6 customer has a
// whole /64.
func SenderOf(remoteAddress string) string {
	parsed, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return remoteAddress
	}
	address := parsed.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return address.String()
}
