package api

import (
	"io"
	"net"
	"testing"
	"unique"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestQuotaLeavesRoomForOthers(t *testing.T) {
	q := newQuota("things", 3, 2)
	require.NoError(t, q.take("noisy", 2))
	require.ErrorContains(t, q.take("noisy", 1), "2 things for one sender")
	require.NoError(t, q.take("quiet", 1))
	require.ErrorContains(t, q.take("late", 1), "limit of 3 things")
	q.giveBack("noisy", 2)
	q.giveBack("quiet", 1)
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
		_, admitted := listener.admit(senderOf(address))
		return admitted
	}
	require.True(t, admits("[2001:db8::1]:1000"))
	require.False(t, admits("[2001:db8::2]:1000"), "the same /64")
	require.True(t, admits("192.0.2.1:1000"))
	require.True(t, admits("127.0.0.1:1000"))
	require.True(t, admits("[::1]:1001"))
	require.False(t, admits("127.0.0.1:1002"))
}

func TestPieceCacheSharesBytesAndStaysBounded(t *testing.T) {
	const size = 1000
	alice, bob := unique.Make(auction.PublicKey{1}), unique.Make(auction.PublicKey{2})
	piece := func(fill byte) payload.Payload {
		data := make([]byte, size)
		data[0] = fill
		return payload.Payload{payload.NewPiece(data)}
	}
	cache := newPieceCache(2 * (size + pieceOverhead + 2*senderOverhead))
	holds := func(builder builderID, slot auction.Slot, fill byte) bool {
		return cache.complete(builder, slot, payload.Payload{{Name: piece(fill)[0].Name}}) == nil
	}

	hers, his := piece(1), piece(1)
	cache.complete(alice, 7, hers)
	require.False(t, holds(bob, 7, 1))
	cache.complete(bob, 7, his)
	require.Same(t, &hers[0].Data[0], &his[0].Data[0])

	cache.complete(alice, 7, piece(2))
	require.True(t, holds(bob, 7, 1))
	cache.complete(alice, 7, piece(3))
	require.False(t, holds(alice, 7, 2), "the least recently used piece goes")
	require.True(t, holds(alice, 7, 1))

	cache.complete(alice, 9, nil)
	require.Zero(t, cache.used, "old slots go")
	require.Empty(t, cache.byName)
}
