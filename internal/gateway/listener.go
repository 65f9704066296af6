package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/net/netutil"

	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
)

const (
	// maxConnections has room for 2,500 bids a second that each wait the 3 s that a relay allows.
	maxConnections = 8192
	sinkBytes      = 2 << 20
)

// Listen opens the port for the builder.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // which only adds work within one machine
	socket, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return netutil.LimitListener(listener{socket}, maxConnections), nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, ok := accepted.(*net.TCPConn); ok {
		return &conn{TCPConn: tcp}, nil
	}
	return accepted, err
}

// conn spares the kernel the copying of a body that nobody wants. net/http
// passes a large read straight down, so conn can tell drain's by their buffer.
type conn struct {
	*net.TCPConn
	sink atomic.Pointer[byte]
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) > 0 && &p[0] == c.sink.Load() {
		return skip(c.TCPConn, p)
	}
	return c.TCPConn.Read(p)
}

// LocalAddr leads a handler back to the conn, through the wrappers between them.
func (c *conn) LocalAddr() net.Addr { return localAddr{c.TCPConn.LocalAddr(), c} }

type localAddr struct {
	net.Addr
	conn *conn
}

var (
	sinks      = sync.Pool{New: func() any { return new([sinkBytes]byte) }}
	sinksInUse = make(chan struct{}, 16)
)

// takeSink returns a small buffer once the large ones are taken, since a body that stalls keeps its own.
func takeSink() (sink []byte, release func()) {
	select {
	case sinksInUse <- struct{}{}:
		large, _ := sinks.Get().(*[sinkBytes]byte)
		return large[:], func() {
			sinks.Put(large)
			<-sinksInUse
		}
	default:
		return make([]byte, 8<<10), func() {}
	}
}

// drain skips the rest of a request's body, and reports whether it reached the end.
func drain(r *http.Request) bool {
	sink, release := takeSink()
	defer release()
	if local, ok := r.Context().Value(http.LocalAddrContextKey).(localAddr); ok {
		local.conn.sink.Store(&sink[0])
		defer local.conn.sink.Store(nil)
	}
	for left := 2 * wholebody.MaxJSONBytes; left > 0; {
		n, err := r.Body.Read(sink)
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		left -= n
	}
	return false
}
