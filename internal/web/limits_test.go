package web

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuotaLeavesRoomForOthers(t *testing.T) {
	q := NewQuota("things", 3, 2)
	require.NoError(t, q.Take("noisy", 2))
	require.ErrorContains(t, q.Take("noisy", 1), "2 things for one sender")
	require.NoError(t, q.Take("quiet", 1))
	require.ErrorContains(t, q.Take("late", 1), "limit of 3 things")
	q.GiveBack("noisy", 2)
	q.GiveBack("quiet", 1)
	require.Empty(t, q.held)
	require.Zero(t, q.used)
}

func TestListenerClosesConnectionsPastItsLimit(t *testing.T) {
	inner, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, accepted := LimitConnections(inner, 1), make(chan net.Conn, 2)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted <- conn
		}
	}()
	dial := func() net.Conn {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}

	dial()
	first := <-accepted
	_, err = dial().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, first.Close())
	dial()
	require.NoError(t, (<-accepted).Close())
}

func TestRemoteAddressGetsAQuarterOfTheConnections(t *testing.T) {
	listener, _ := LimitConnections(nil, 4).(*limitedListener)
	admits := func(address string) bool {
		_, admitted := listener.admit(SenderOf(address))
		return admitted
	}
	require.True(t, admits("[2001:db8::1]:1000"))
	require.False(t, admits("[2001:db8::2]:1000"), "the same /64")
	require.True(t, admits("192.0.2.1:1000"))
	require.True(t, admits("127.0.0.1:1000"))
	require.True(t, admits("[::1]:1001"))
	require.False(t, admits("127.0.0.1:1002"))
}
