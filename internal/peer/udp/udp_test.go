package udp

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listen(t *testing.T) (*net.UDPConn, *net.UDPAddr) {
	conn, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	addr, _ := conn.LocalAddr().(*net.UDPAddr)
	return conn, addr
}

// receive reads count packets, then closes the socket.
func receive(t *testing.T, conn *net.UDPConn, count int) (packets []string) {
	require.NoError(t, NewReader(conn, 4, MaxRun).Each(func(runs []Run) {
		for _, run := range runs {
			for packet := range run.Packets() {
				packets = append(packets, string(packet))
			}
		}
		if len(packets) >= count {
			assert.NoError(t, conn.Close())
		}
	}))
	return packets
}

func TestRunsArriveAsPacketsWithOrWithoutOffload(t *testing.T) {
	for _, offload := range []bool{true, false} {
		for _, coalesce := range []bool{true, false} {
			from, _ := listen(t)
			to, addr := listen(t)
			if coalesce {
				Coalesce(to)
			}
			w := NewWriter(from)
			w.offload = w.offload && offload
			require.Equal(t, 1, w.Write(
				Run{Data: []byte("aaabbbc"), PacketSize: 3, Addr: addr},
				Run{Data: make([]byte, MaxRun+1), PacketSize: MaxRun + 1, Addr: addr},
				Run{Data: []byte("d"), PacketSize: 1, Addr: addr},
			))
			require.Equal(t, []string{"aaa", "bbb", "c", "d"}, receive(t, to, 4))
		}
	}
}

func TestBothAddressFamilies(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			conn, err := Listen(address)
			if err != nil {
				t.Skip(err)
			}
			self, _ := conn.LocalAddr().(*net.UDPAddr)
			require.Zero(t, NewWriter(conn).Write(Run{Data: []byte("a"), PacketSize: 1, Addr: self}))
			require.NoError(t, NewReader(conn, 1, MaxRun).Each(func(runs []Run) {
				assert.Equal(t, self.String(), runs[0].Addr.String())
				assert.NoError(t, conn.Close())
			}))
		})
	}
}

func TestSplitSteersByTheFirstByte(t *testing.T) {
	from, _ := listen(t)
	first, addr := listen(t)
	second, err := Split(first, 'b')
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	for _, packet := range []string{"a1", "b1", "c1", "b2"} {
		_, err := from.WriteToUDP([]byte(packet), addr)
		require.NoError(t, err)
	}
	require.Equal(t, []string{"b1", "b2"}, receive(t, second, 2))
	require.Equal(t, []string{"a1", "c1"}, receive(t, first, 2))
}

func TestAnOutletSendsFromItsPortAndTakesNoPacketsFromIt(t *testing.T) {
	port, addr := listen(t)
	bulk, err := Split(port, 'b')
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer bulk.Close()
	writer, outlet, err := NewOutlet(port, Prioritize)
	require.NoError(t, err)

	const peers = 20 // each has a hash of its own, by which the kernel would otherwise pick a socket
	for range peers {
		peer, to := listen(t)
		require.Zero(t, writer.Write(Run{Data: []byte("out"), PacketSize: 3, Addr: to}))
		_, from, err := peer.ReadFromUDP(make([]byte, 3))
		require.NoError(t, err)
		require.Equal(t, addr.Port, from.Port)
		_, err = peer.WriteToUDP([]byte("in"), from)
		require.NoError(t, err)
	}
	require.Len(t, receive(t, port, peers), peers)
	require.NoError(t, outlet.Close())
	require.Equal(t, 1, writer.Write(Run{Data: []byte("out"), PacketSize: 3, Addr: addr}))
}
