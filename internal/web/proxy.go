package web

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"github.com/pires/go-proxyproto"
)

// Limits are charged to a connection before any request is read, so a proxy names its client once,
// by the PROXY protocol. X-Forwarded-For would come too late, and one connection could carry many clients.

const (
	// maxUnnamed bounds the proxies' connections that have yet to name a client.
	maxUnnamed = 4096
	// proxyBuffer holds the longest header of version 1.
	proxyBuffer = 256
)

// proxied is a connection whose header has been read.
type proxied struct {
	*net.TCPConn
	ahead  *bufio.Reader
	client net.Addr
}

func (p *proxied) RemoteAddr() net.Addr { return p.client }

func (p *proxied) Read(b []byte) (int, error) {
	if p.ahead.Buffered() > 0 {
		return p.ahead.Read(b)
	}
	return p.TCPConn.Read(b)
}

// take enqueues a socket under its sender's address, or under the client's if the sender is a trusted proxy.
func (l *listener) take(socket net.Conn) {
	from := ClientAt(socket.RemoteAddr().String())
	tcp, ok := socket.(*net.TCPConn)
	if !ok || !slices.ContainsFunc(l.mux.Proxies, func(p netip.Prefix) bool { return p.Contains(from.remote.Addr()) }) {
		l.enqueue(socket, socket)
		return
	}
	if l.unnamed.Add(1) > maxUnnamed {
		l.unnamed.Add(-1)
		_ = socket.Close()
		return
	}
	go func() {
		defer l.unnamed.Add(-1)
		if stream, err := readProxyHeader(tcp); err == nil {
			l.enqueue(socket, stream)
		} else {
			l.complain.Do(func() {
				l.mux.Log.Warn("a trusted proxy named no client: turn on its PROXY protocol", "proxy", from.Sender(), "detail", err.Error())
			})
			_ = socket.Close()
		}
	}()
}

// readProxyHeader insists on a header. Were it optional, a proxy that sends none would seem to work, and let each client write its own.
func readProxyHeader(socket *net.TCPConn) (*proxied, error) {
	p := &proxied{TCPConn: socket, ahead: bufio.NewReaderSize(socket, proxyBuffer), client: socket.RemoteAddr()}
	_ = socket.SetReadDeadline(time.Now().Add(headerTimeout))
	client, err := proxiedClient(p.ahead)
	if err != nil {
		return nil, err
	} else if client != nil {
		p.client = client
	}
	return p, socket.SetReadDeadline(time.Time{})
}

// proxiedClient returns nil for a health check, which names none.
func proxiedClient(from *bufio.Reader) (*net.TCPAddr, error) {
	if start, _ := from.Peek(len(proxyproto.SIGV1)); bytes.Equal(start, proxyproto.SIGV1) {
		return clientInLine(from)
	}
	header, err := proxyproto.Read(from)
	if err != nil || !header.Command.IsProxy() {
		return nil, err
	}
	client, _, _ := header.TCPAddrs()
	return client, nil
}

var proxyLine = regexp.MustCompile(`^PROXY (?:UNKNOWN(?: .*)?|TCP[46] ([[:xdigit:].:]+) [[:xdigit:].:]+ (\d+) \d+)\r\n$`)

// clientInLine reads version 1. The library refuses a line that comes in two segments, and one whose addresses differ in family, as nginx's may.
func clientInLine(from *bufio.Reader) (client *net.TCPAddr, _ error) {
	line, err := from.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	fields := proxyLine.FindStringSubmatch(string(line))
	if fields == nil {
		return nil, fmt.Errorf("%q is no PROXY header", line)
	} else if fields[1] != "" {
		var address netip.AddrPort
		address, err = netip.ParseAddrPort(net.JoinHostPort(fields[1], fields[2]))
		client = net.TCPAddrFromAddrPort(address)
	}
	return client, err
}
