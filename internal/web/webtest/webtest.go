// Package webtest serves a web.Mux on a loopback port, and calls it as clients do.
package webtest

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// The two content types.
const (
	SSZType  = "application/octet-stream"
	JSONType = "application/json"
)

// Server is a Mux behind the listener and the settings that a relay uses.
type Server struct {
	*httptest.Server
	Connections atomic.Int64
}

// NewMux returns a Mux that logs nothing.
func NewMux() *web.Mux { return web.NewMux(slog.New(slog.DiscardHandler)) }

// Serve runs mux until the test ends. In a bubble it listens in memory, with no limits on connections.
func Serve(t testing.TB, mux *web.Mux) *Server { return serve(t, mux, nil) }

// ServeTLS is Serve with httptest's certificate.
func ServeTLS(t testing.TB, mux *web.Mux) *Server {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	s := serve(t, mux, lender.TLS)
	s.TLS, s.URL, s.Client().Transport = lender.TLS, "https://"+s.Listener.Addr().String(), lender.Client().Transport
	return s
}

func serve(t testing.TB, mux *web.Mux, secure *tls.Config) *Server {
	t.Helper()
	s := &Server{Server: &httptest.Server{Listener: listen(t, mux, secure), Config: web.NewServer(mux)}}
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.Connections.Add(1)
		}
	}
	s.Start()
	s.Client().Transport = &http.Transport{DialContext: bubble.Dial}
	t.Cleanup(s.Close)
	return s
}

func listen(t testing.TB, mux *web.Mux, secure *tls.Config) net.Listener {
	t.Helper()
	if bubble.Inside() {
		return bubble.Listen()
	}
	listener, err := mux.Listen(t.Context(), "127.0.0.1:0", secure)
	require.NoError(t, err)
	return listener
}

// Headers are those of a request.
type Headers map[string]string

// The headers for each kind of body.
var (
	SendSSZ     = Headers{"Content-Type": SSZType}
	SendJSON    = Headers{"Content-Type": JSONType}
	SendGzipSSZ = Headers{"Content-Type": SSZType, "Content-Encoding": "gzip"}
)

// Reply is a response, read to its end.
type Reply struct {
	Status int
	Header http.Header
	Body   []byte
	// Closing is set if the server will take no more requests on the connection.
	Closing bool
}

func (s *Server) Get(t testing.TB, path string, sent Headers) Reply {
	t.Helper()
	return s.call(t, http.MethodGet, path, sent, nil)
}

func (s *Server) Post(t testing.TB, path string, sent Headers, body []byte) Reply {
	t.Helper()
	return s.call(t, http.MethodPost, path, sent, body)
}

func (s *Server) call(t testing.TB, method, path string, sent Headers, body []byte) Reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, s.URL+path, bytes.NewReader(body))
	require.NoError(t, err)
	for name, value := range sent {
		request.Header.Set(name, value)
	}
	response, err := s.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return ReplyIn(t, response)
}

// ReplyIn reads a response.
func ReplyIn(t testing.TB, response *http.Response) Reply {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return Reply{response.StatusCode, response.Header, body, response.Close}
}

// RequireRefusal checks the form of an error reply, and returns its message.
func (r Reply) RequireRefusal(t testing.TB, status int, reason auction.Code) string {
	t.Helper()
	var refusal struct {
		Code    int
		Message string
		Reason  auction.Code
	}
	require.Equal(t, status, r.Status, "%s", r.Body)
	require.Equal(t, JSONType, r.Header.Get("Content-Type"))
	require.NoError(t, json.Unmarshal(r.Body, &refusal))
	require.Equal(t, status, refusal.Code)
	require.Equal(t, reason, refusal.Reason, refusal.Message)
	require.NotEmpty(t, refusal.Message)
	return refusal.Message
}

// Encoding is one way to send a body.
type Encoding struct {
	Headers Headers
	Body    []byte
}

// EncodingsOf returns every way to send a body, by name.
func EncodingsOf(t testing.TB, ssz, json []byte) map[string]Encoding {
	t.Helper()
	return map[string]Encoding{
		"ssz":       {SendSSZ, ssz},
		"ssz gzip":  {SendGzipSSZ, Gzipped(t, ssz)},
		"json":      {Headers{"Content-Type": "application/json; charset=utf-8"}, json},
		"json gzip": {Headers{"Content-Type": JSONType, "Content-Encoding": "gzip"}, Gzipped(t, json)},
	}
}

// Gzipped compresses data at the fastest level.
func Gzipped(t testing.TB, data []byte) []byte {
	t.Helper()
	var packed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	require.NoError(t, err)
	_, err = writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return packed.Bytes()
}

// Raw is a connection on which a test sends requests in parts.
type Raw struct {
	net.Conn
	replies *bufio.Reader
}

// Dial connects from the loopback address that ends in the given number. A bubble has only 1.
func (s *Server) Dial(t testing.TB, address byte) Raw {
	t.Helper()
	dial := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, address)}}).DialContext
	if address == 1 {
		dial = bubble.Dial
	}
	conn, err := dial(t.Context(), "tcp", s.Listener.Addr().String())
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		t.Skip("this system has only one loopback address")
	}
	require.NoError(t, err)
	if s.TLS != nil {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The server is the test's own.
	}
	t.Cleanup(func() { _ = conn.Close() })
	return Raw{conn, bufio.NewReader(conn)}
}

// Begin sends the head of a POST.
func (c Raw) Begin(t testing.TB, path string, sent Headers, length int) {
	t.Helper()
	head := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: relay\r\nContent-Length: %d\r\n", path, length)
	for name, value := range sent {
		head = fmt.Appendf(head, "%s: %s\r\n", name, value)
	}
	c.Send(t, append(head, "\r\n"...))
}

// Send writes the next part of a request.
func (c Raw) Send(t testing.TB, data []byte) {
	t.Helper()
	_, err := c.Write(data)
	require.NoError(t, err)
}

// Reply reads the next response.
func (c Raw) Reply(t testing.TB) Reply {
	t.Helper()
	response, err := http.ReadResponse(c.replies, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return ReplyIn(t, response)
}

// Stall opens connections from several addresses that each announce a body one byte longer than
// size, send the given part of it and stop. It returns once the server is waiting for the rest.
func (s *Server) Stall(t testing.TB, path string, connections, addresses, size int, part []byte) {
	t.Helper()
	for i := range connections {
		c := s.Dial(t, byte(1+i%addresses))
		c.Begin(t, path, Headers{"Content-Type": SSZType, "Expect": "100-continue"}, size+1)
		if c.Reply(t).Status == http.StatusContinue {
			_, _ = c.Write(part) // The server may refuse it halfway.
		}
	}
}
