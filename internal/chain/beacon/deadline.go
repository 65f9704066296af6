package beacon

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

var errTooLate = errors.New("the payload could not be written to it in time")

// departure holds a payload to its deadline. A connection may be slow to open or to take bytes, and the kernel would go on sending
// them long after. So whatever has not left by then never does. A request that has left may still wait for its answer.
type departure struct {
	by time.Time
	// connecting is set while the request waits for a connection, and socket once it has one.
	connecting atomic.Bool
	socket     atomic.Pointer[net.TCPConn]
}

// guard returns the request to send in place of one, and a function to call once its answer has been read.
func (d *departure) guard(request *http.Request, body []byte) (guarded *http.Request, done func()) {
	ctx, cancel := context.WithCancelCause(request.Context())
	guarded = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { d.connecting.Store(true) },
		GotConn: func(got httptrace.GotConnInfo) {
			socket, _ := beneathTLS(got.Conn).(*net.TCPConn)
			d.socket.Store(socket)
			d.connecting.Store(false)
		},
	}))
	guarded.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(timedBody{bytes.NewReader(body), d.by}), nil }
	guarded.Body, _ = guarded.GetBody()
	timer := time.AfterFunc(time.Until(d.by), func() {
		if d.dropsUnsent() || d.connecting.Load() {
			cancel(errTooLate)
		}
	})
	return guarded, func() {
		timer.Stop()
		cancel(nil)
	}
}

// dropsUnsent resets the connection if the node has yet to receive all that was written to it.
func (d *departure) dropsUnsent() (dropped bool) {
	socket := d.socket.Load()
	if socket == nil {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { dropped = unsent(fd) > 0 }) // it fails only once the socket is closed
	}
	if dropped {
		_, _ = socket.SetLinger(0), socket.Close()
	}
	return dropped
}

// timedBody gives no bytes after a time. A timer alone would race with the writer, as the process wakes from a pause.
type timedBody struct {
	rest *bytes.Reader
	by   time.Time
}

func (b timedBody) Read(p []byte) (int, error) {
	if b.rest.Len() > 0 && time.Now().After(b.by) {
		return 0, errTooLate
	}
	return b.rest.Read(p)
}

func beneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}
