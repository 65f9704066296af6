package web

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsMakeRoomButReservedOnesStay(t *testing.T) {
	mux, reserved, finish := NewMux(slog.Default()), make(chan struct{}), make(chan struct{})
	mux.Route(http.MethodGet, "/now", func(http.ResponseWriter, *http.Request) error { return nil })
	mux.Route(http.MethodGet, "/reserved", func(_ http.ResponseWriter, r *http.Request) error {
		defer Reserve(r)()
		close(reserved)
		<-finish
		return nil
	})
	server := httptest.NewUnstartedServer(nil)
	server.Listener, server.Config = limitConnections(server.Listener, 4), NewServer(mux)
	server.Start()
	defer server.Close()
	send := func(request string) net.Conn {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, request)
		require.NoError(t, err)
		return conn
	}
	requireOK := func(conn net.Conn) {
		line, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "200 OK")
	}

	proposer := send("GET /reserved HTTP/1.1\r\nHost: relay\r\n\r\n")
	<-reserved
	idle := send("")
	requireOK(send("GET /now HTTP/1.1\r\nHost: relay\r\n\r\n"))
	_, err := idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	close(finish)
	requireOK(proposer)
}

func TestAnIPv6SenderIsItsNetwork(t *testing.T) {
	require.Equal(t, SenderOf("[2001:db8::1]:1000"), SenderOf("[2001:db8::2]:1001"))
	require.Equal(t, SenderOf("192.0.2.1:1000"), SenderOf("[::ffff:192.0.2.1]:1001"))
	require.NotEqual(t, SenderOf("192.0.2.1:1000"), SenderOf("192.0.2.2:1000"))
}

func TestASlowHandshakeDoesNotMakeANearSenderFar(t *testing.T) {
	var near nearSenders
	require.True(t, near.includes("builder", time.Millisecond))
	require.True(t, near.includes("builder", 20*time.Millisecond))
	require.False(t, near.includes("proposer", 20*time.Millisecond))
}
