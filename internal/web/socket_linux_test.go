package web

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheRoundTripIsKnownWithAndWithoutTLS(t *testing.T) {
	for _, start := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		server := httptest.NewUnstartedServer(nil)
		server.Listener = limitConnections(server.Listener, 2)
		server.Config = NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, RoundTrip(r).String())
		}))
		start(server)
		t.Cleanup(server.Close)
		reply, err := server.Client().Get(server.URL) //nolint:noctx // The server is local.
		require.NoError(t, err)
		text, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		roundTrip, err := time.ParseDuration(string(text))
		require.NoError(t, err)
		require.Positive(t, roundTrip)
	}
}

func TestAnUnwantedBodyStopsAtANarrowWindow(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0", slog.Default())
	require.NoError(t, err)
	defer listener.Close()
	if limited, _ := listener.(*limitedListener); !limited.narrow {
		t.Skip("the kernel is too old")
	}
	sender, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()

	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = sender.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	arrived := 0
	require.NoError(t, control(conn.(*countedConn).Conn, func(fd int) (err error) {
		arrived, err = unix.IoctlGetInt(fd, unix.SIOCINQ)
		return err
	}))
	require.Positive(t, arrived)
	require.LessOrEqual(t, arrived, 2*narrowBuffer)
}
