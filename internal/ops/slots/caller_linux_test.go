package slots

import (
	"bufio"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/web"
)

func TestARequestThatWaitedForAPausedRelayKeepsItsArrival(t *testing.T) {
	const paused = 300 * time.Millisecond
	waited := make(chan time.Duration, 1)
	socket, err := web.NewMux(slog.Default()).Listen(t.Context(), "127.0.0.1:0", nil)
	require.NoError(t, err)
	noting := NoteCallers(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { waited <- time.Since(arrivalOf(r.Context()).at) }))
	server := &httptest.Server{Listener: socket, Config: web.NewServer(noting)}

	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Write([]byte("GET /eth/v1/builder/status HTTP/1.1\r\nHost: relay\r\n\r\n"))
	require.NoError(t, err)
	time.Sleep(paused)
	server.Start()
	defer server.Close()
	reply, err := http.ReadResponse(bufio.NewReader(client), nil)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Greater(t, <-waited, paused/2)
}
