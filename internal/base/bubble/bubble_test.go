package bubble

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

func TestAConnectionBehavesAsASocketDoes(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		there, back := newPipe(), newPipe()
		near, far := &conn{in: back, out: there}, &conn{in: there, out: back}
		return near, far, func() { _, _ = near.Close(), far.Close() }, nil
	})
}

func TestAClosedPortRefuses(t *testing.T) {
	require.False(t, Inside())
	Test(t, func(t *testing.T) {
		l := Listen()
		require.NoError(t, l.Close())
		_, err := Dial(t.Context(), "tcp", l.Addr().String())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
