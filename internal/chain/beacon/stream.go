package beacon

import (
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"syscall"

	"github.com/tollgate-relay/tollgate/internal/base/outbound"
)

// CatchUp waits until Follow has reported every event, and any stream's end, that had reached this machine when it
// was called. A relay that wakes from a pause finds requests and events waiting together, and
// must take the events first. It never waits for a beacon node, only for this process.
func (c *Client) CatchUp() {
	for _, f := range c.feeds {
		if socket := f.socket.Load(); socket != nil {
			socket.awaitHandled()
		}
	}
}

// openEvents also returns the stream's socket, which is nil if a test has faked the network.
func (n *node) openEvents(ctx context.Context, path string) (stream io.ReadCloser, socket *eventSocket, err error) {
	ctx = withSocket(ctx, func(got *eventSocket) { socket = got })
	stream, err = n.send(ctx, n.streams, http.MethodGet, path, http.Header{"Accept": {"text/event-stream"}}, nil)
	return stream, socket, err
}

// withSocket has a request for a stream name its socket, before any answer comes.
func withSocket(ctx context.Context, name func(*eventSocket)) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		socket, _ := beneathTLS(got.Conn).(*eventSocket)
		name(socket)
	}})
}

// newStreamClient speaks only HTTP/1.1, in which whoever reads a response's body reads the socket.
func newStreamClient() *http.Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		socket := &eventSocket{Conn: conn}
		socket.progress.L = &socket.mu
		socket.raw, err = conn.(*net.TCPConn).SyscallConn()
		return socket, err
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}, CheckRedirect: outbound.NoRedirect}
}

// eventSocket knows how far its reader has got. That reader must act on every whole event
// that it has before it reads again, so each Read shows the bytes before it to be handled.
type eventSocket struct {
	net.Conn
	raw syscall.RawConn

	// mu is held while bytes leave the kernel, so that none is ever uncounted.
	mu            sync.Mutex
	read, handled int64
	progress      sync.Cond
}

func (s *eventSocket) Read(p []byte) (n int, err error) {
	failure := s.raw.Read(func(fd uintptr) (done bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.handled = max(s.handled, s.read)
		s.progress.Broadcast()
		for err = syscall.EINTR; err == syscall.EINTR; {
			n, err = syscall.Read(int(fd), p)
		}
		n = max(n, 0)
		s.read += int64(n)
		return err != syscall.EAGAIN
	})
	switch {
	case failure != nil:
		return 0, failure
	case err == nil && n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, err
}

// release lets everyone stop waiting, once the reader has acted on the end of the stream.
func (s *eventSocket) release() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handled = math.MaxInt64
	s.progress.Broadcast()
}

func (s *eventSocket) awaitHandled() {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting, ended := int64(0), true // unless the socket is still open
	_ = s.raw.Control(func(fd uintptr) { waiting, ended = unread(fd) })
	arrived := s.read + waiting
	if ended {
		arrived = math.MaxInt64
	}
	for s.handled < arrived {
		s.progress.Wait()
	}
}
