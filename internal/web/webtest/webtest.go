// Package webtest serves a web.Mux on a loopback port, and calls it as clients do.
package webtest

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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

// Serve runs mux until the test ends. start is httptest's Start or StartTLS.
func Serve(t testing.TB, mux *web.Mux, start func(*httptest.Server)) *Server {
	t.Helper()
	s := &Server{Server: httptest.NewUnstartedServer(nil)}
	s.Listener = web.LimitConnections(s.Listener, web.DefaultMaxConnections)
	s.Config = web.NewServer(mux)
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.Connections.Add(1)
		}
	}
	start(s.Server)
	t.Cleanup(s.Close)
	return s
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
	return Reply{response.StatusCode, response.Header, body}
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
