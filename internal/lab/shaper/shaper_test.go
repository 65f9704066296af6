package shaper

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const patience = 20 * time.Second

// network is three sockets, each in a region of its own, behind a running shaper.
type network struct {
	*Shaper
	t     *testing.T
	conns []*net.UDPConn
	sent  uint64
}

func newNetwork(t *testing.T, link Link) *network {
	return startNetwork(t, Config{Link: func(_, _ roster.Region) Link { return link }})
}

func startNetwork(t *testing.T, config Config) *network {
	n := &network{t: t}
	for i := range 3 {
		conn, err := udp.Listen("127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, conn.Close()) })
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(patience)))
		n.conns = append(n.conns, conn)
		config.Relays = append(config.Relays, Relay{ID: roster.RelayID(i), Region: roster.Region(i), Address: conn.LocalAddr().String()})
	}
	var err error
	n.Shaper, err = Listen(config)
	require.NoError(t, err)
	done := make(chan error)
	go func(ctx context.Context) { done <- n.Run(ctx) }(t.Context())
	t.Cleanup(func() { assert.NoError(t, <-done) })
	return n
}

// send sends one run of packets, each beginning with its number, and waits until the shaper has it.
func (n *network) send(from, to roster.RelayID, count, size int) Stats {
	data := make([]byte, count*size)
	for i := range count {
		binary.BigEndian.PutUint64(data[i*size:], n.sent)
		n.sent++
	}
	addr, err := net.ResolveUDPAddr("udp", n.Address(to))
	require.NoError(n.t, err)
	require.Zero(n.t, udp.NewWriter(n.conns[from]).Write(udp.Run{Data: data, PacketSize: size, Addr: addr}))
	require.Eventually(n.t, func() bool { return n.Stats().Packets == n.sent }, patience, time.Millisecond)
	return n.Stats()
}

func (n *network) receive(at roster.RelayID) (number uint64) {
	packet := make([]byte, mtu)
	_, err := n.conns[at].Read(packet)
	require.NoError(n.t, err)
	return binary.BigEndian.Uint64(packet)
}

func TestPacketsAreDelayedAndKeepTheirOrder(t *testing.T) {
	n := newNetwork(t, Link{Delay: 30 * time.Millisecond, Jitter: 20 * time.Millisecond})
	start := time.Now()
	for range 20 {
		n.send(0, 1, 2, 100)
	}
	for want := range n.sent {
		require.Equal(t, want, n.receive(1))
		require.GreaterOrEqual(t, time.Since(start), 30*time.Millisecond)
	}
	require.EqualValues(t, 4000, n.Stats().CrossRegionBytes)
	require.Positive(t, n.Stats().LatenessP99)
}

func TestEachPacketOfARunIsLostOnItsOwn(t *testing.T) {
	n := newNetwork(t, Link{Loss: 0.25})
	lost := n.send(0, 1, 60, 1000).Lost
	require.InDelta(t, 15, lost, 10)
	previous := n.receive(1)
	for range 60 - lost - 1 {
		number := n.receive(1)
		require.Greater(t, number, previous)
		previous = number
	}
}

func TestOnlyPacketsThatFitPass(t *testing.T) {
	n := newNetwork(t, Link{})
	require.EqualValues(t, 1, n.send(0, 1, 1, 1473).Oversized)
	n.send(0, 1, 1, 1472)
	require.EqualValues(t, 1, n.receive(1))
}

func TestACapQueuesAndThenDrops(t *testing.T) {
	l, start := link{Link: Link{BitsPerSecond: 1_200_000}}, time.Unix(1, 0) // 10 ms a packet
	for i := range 6 {
		passed, ok := l.transmit(mtu, start)
		require.True(t, ok)
		require.Equal(t, time.Duration(i+1)*10*time.Millisecond, passed.Sub(start))
	}
	_, ok := l.transmit(mtu, start)
	require.False(t, ok)
	_, ok = l.transmit(mtu, start.Add(10*time.Millisecond))
	require.True(t, ok)
}

func TestFaultsApplyToTheirOwnLinksUntilHealed(t *testing.T) {
	n := newNetwork(t, Link{})
	passes := func(from, to roster.RelayID) bool {
		before, after := n.Stats(), n.send(from, to, 1, 8)
		return after.Cut+after.Lost == before.Cut+before.Lost && n.receive(to) == n.sent-1
	}
	ids := func(ids ...roster.RelayID) []roster.RelayID { return ids }

	healOneWay := n.CutOneWay(ids(0), ids(1))
	require.Equal(t, []bool{false, true, true}, []bool{passes(0, 1), passes(1, 0), passes(0, 2)})
	n.Cut(ids(0), ids(2))
	n.Degrade(ids(1), ids(2), Link{Loss: 1})
	healOneWay()
	require.Equal(t, []bool{true, false, false, false}, []bool{passes(0, 1), passes(2, 0), passes(0, 2), passes(2, 1)})
	n.Heal()
	require.Equal(t, []bool{true, true}, []bool{passes(2, 0), passes(2, 1)})
}

func TestRelaysMustBeOnLoopback(t *testing.T) {
	_, err := Listen(Config{Relays: []Relay{{Address: ":1"}}})
	require.ErrorContains(t, err, "not a port on loopback")
}

func TestAnInterfaceIsSharedByAllPeers(t *testing.T) {
	const packets, size, each = 20, mtu - packetOverhead, time.Millisecond
	for name, flows := range map[string][2][2]roster.RelayID{"in": {{0, 2}, {1, 2}}, "out": {{2, 0}, {2, 1}}} {
		n, start := startNetwork(t, Config{InterfaceBitsPerSecond: 12e6}), time.Now()
		for _, flow := range flows {
			n.send(flow[0], flow[1], packets, size)
		}
		for _, flow := range flows {
			for range packets {
				n.receive(flow[1])
			}
		}
		require.GreaterOrEqual(t, time.Since(start), 2*packets*each, name)
	}
}

func TestUploadsCrossTheSameInterface(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n)
	}))
	defer server.Close()
	s, err := Listen(Config{Relays: []Relay{{Address: server.Listener.Addr().String()}}, InterfaceBitsPerSecond: 80e6})
	require.NoError(t, err)
	done := make(chan error)
	go func(ctx context.Context) { done <- s.Run(ctx) }(t.Context())
	t.Cleanup(func() { assert.NoError(t, <-done) })

	start := time.Now()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+s.ClientAddress(0), bytes.NewReader(make([]byte, 1e6)))
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "1000000", string(answer))
	require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond)
	require.GreaterOrEqual(t, s.ports[0].in.await(0, start).Sub(start), 100*time.Millisecond, "packets would have queued behind it")
}

func TestALatePortsPacketsAreDroppedOnlyIfTheQueueIsFull(t *testing.T) {
	const millisecondOfBytes = 125
	l, now := &link{Link: Link{BitsPerSecond: 1_000_000}}, time.Now().Add(-time.Hour)
	l.transmit(0, now)
	passed := 0
	for range 100 {
		if _, ok := l.transmit(millisecondOfBytes, now.Add(-2*queueDepth)); ok {
			passed++
		}
	}
	require.EqualValues(t, queueDepth.Milliseconds()+1, passed)
}
