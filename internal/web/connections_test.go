package web

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serve runs a mux until the test ends.
func serve(t *testing.T, mux *Mux) *httptest.Server {
	socket, err := mux.Listen(t.Context(), "127.0.0.1:0", nil)
	require.NoError(t, err)
	server := &httptest.Server{Listener: socket, Config: NewServer(mux)}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func send(t *testing.T, server *httptest.Server, request string) net.Conn {
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, err = io.WriteString(socket, request)
	require.NoError(t, err)
	return socket
}

func requireOK(t *testing.T, socket net.Conn) {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

const plainRequest = "GET /now HTTP/1.1\r\nHost: relay\r\n\r\n"

func plainMux() *Mux {
	mux := NewMux(slog.Default())
	mux.Route(http.MethodGet, "/now", func(http.ResponseWriter, *http.Request) error { return nil })
	return mux
}

func (l *Limiter) holds() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.used
}

func TestIdleConnectionsMakeRoomButReservedOnesStay(t *testing.T) {
	mux, reserved, finish := plainMux(), make(chan struct{}), make(chan struct{})
	mux.Route(http.MethodGet, "/reserved", func(_ http.ResponseWriter, r *http.Request) error {
		defer Reserve(r)()
		close(reserved)
		<-finish
		return nil
	})
	mux.connections.Total = openBytes * 5 / 2
	server := serve(t, mux)

	proposer := send(t, server, "GET /reserved HTTP/1.1\r\nHost: relay\r\n\r\n")
	<-reserved
	idle := send(t, server, plainRequest)
	requireOK(t, idle)
	time.Sleep(20 * time.Millisecond) // to grow old
	requireOK(t, send(t, server, plainRequest))
	_, err := idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	close(finish)
	requireOK(t, proposer)
}

func TestAStalledHeadIsChargedForItsLines(t *testing.T) {
	const lines = 700
	stalled := "GET /now HTTP/1.1\r\n" + strings.Repeat("ab:\r\n", lines)
	for name, sent := range map[string]string{"alone": stalled, "behind another request": plainRequest + stalled} {
		t.Run(name, func(t *testing.T) {
			mux := plainMux()
			socket := send(t, serve(t, mux), sent)
			require.Eventually(t, func() bool { return mux.connections.holds() >= openBytes+lines*lineBytes }, headerTimeout, time.Millisecond)
			require.NoError(t, socket.Close())
			require.Eventually(t, func() bool { return mux.connections.holds() == 0 }, headerTimeout, time.Millisecond)
		})
	}
}

func TestAnIPv6SenderIsItsNetwork(t *testing.T) {
	same := func(a, b string) bool {
		require.Equal(t, ClientAt(a).Tag() == ClientAt(b).Tag(), ClientAt(a).Sender() == ClientAt(b).Sender())
		return ClientAt(a).Tag() == ClientAt(b).Tag()
	}
	require.True(t, same("[2001:db8::1]:1000", "[2001:db8::2]:1001"))
	require.True(t, same("192.0.2.1:1000", "[::ffff:192.0.2.1]:1001"))
	require.False(t, same("192.0.2.1:1000", "192.0.2.2:1000"))
}

func TestASlowHandshakeDoesNotMakeANearSenderFar(t *testing.T) {
	const builder, proposer = 1, 2
	mux := plainMux()
	require.True(t, mux.isNear(builder, time.Millisecond))
	require.True(t, mux.isNear(builder, 20*time.Millisecond))
	require.False(t, mux.isNear(proposer, 20*time.Millisecond))
}

func TestADisplacedSocketIsClosedBeforeTheNextIsAccepted(t *testing.T) {
	mux := plainMux()
	mux.sockets.Total, mux.unprovedPace.resting = 1, true
	l := &listener{mux: mux}
	first, _ := net.Pipe()
	second, _ := net.Pipe()
	l.enqueue(first, first)
	l.enqueue(second, second)
	require.ErrorIs(t, first.SetDeadline(time.Time{}), io.ErrClosedPipe)
	require.NoError(t, second.SetDeadline(time.Time{}))
}

func TestIdleConnectionsKeepNobodyOutThoughFewFilesMayBeOpen(t *testing.T) {
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 128, Max: usual.Max}))
	mux := plainMux()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	server := serve(t, mux)
	streams, err := mux.connections.Take("streams", mux.sockets.Total*(openBytes+tlsBytes), nil)
	require.NoError(t, err, "as many streams as there are sockets still have their memory")
	defer streams.Release()
	for range 2 * mux.sockets.Total {
		requireOK(t, send(t, server, plainRequest))
	}
}

func TestStrangersStreamsAndIdleConnectionsTakeHalfOfTheSockets(t *testing.T) {
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: usual.Max}))
	mux := plainMux()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.LessOrEqual(t, mux.StrangersStreams()+mux.connections.Unproved/openBytes, mux.sockets.Total/2)
}

func TestStreamsOverTLSLeaveMemoryForProposers(t *testing.T) {
	for _, lines := range []int{20, 80, 6500} {
		mux := plainMux()
		r := httptest.NewRequestWithContext(withConn(t.Context(), &conn{mux: mux, least: tlsBytes}), http.MethodGet, "/", nil)
		r.Header["A"] = make([]string, lines)
		_, head := measureHead(r)
		streams := 0
		for ; streams < 3072; streams++ {
			if _, err := ClaimStream(r); err != nil {
				break
			}
			_, err := mux.connections.Take("", openBytes+tlsBytes+head, nil)
			require.NoError(t, err)
		}
		require.Greater(t, connectionMemory-mux.connections.holds(), 200*(openBytes+tlsBytes))
		require.Equal(t, head > maxStreamHead, streams == 0, "a few long heads must not use up the listed builders' streams")
	}
}

// pausedSocket reads the start of a head, and is then stopped until after its deadline.
type pausedSocket struct {
	net.Conn
	pause time.Duration
	reads int
}

func (s *pausedSocket) Read(p []byte) (int, error) {
	if s.reads++; s.reads == 1 {
		p = p[:len("GET /n")]
	} else if s.reads == 2 {
		time.Sleep(s.pause)
	}
	return s.Conn.Read(p)
}

func TestAPauseIsNotChargedToAHead(t *testing.T) {
	mux := plainMux()
	listener, err := mux.Listen(t.Context(), "127.0.0.1:0", nil)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: NewServer(mux)}
	server.Config.ReadHeaderTimeout = time.Second
	server.Config.ConnState = func(socket net.Conn, state http.ConnState) {
		if c, ok := socket.(*conn); ok && state == http.StateNew {
			c.Conn = &pausedSocket{Conn: c.Conn, pause: 1200 * time.Millisecond}
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	whole, stalled := send(t, server, plainRequest), send(t, server, "GET /now")
	requireOK(t, whole)
	require.NoError(t, stalled.SetReadDeadline(time.Now().Add(BodyTimeout)))
	_, err = io.ReadAll(stalled)
	require.NoError(t, err, "a head that never ends is still cut off")
}

func TestRequestsThatGetAHeaderGoAtFiveTimesThePace(t *testing.T) {
	paceTaken := func(path string) float64 {
		mux, start := plainMux(), time.Now().Add(time.Hour)
		pace, after := mux.unprovedPace, make(chan time.Time, 1)
		mux.Route(http.MethodGet, "/{path}/x", func(_ http.ResponseWriter, r *http.Request) error {
			pace.mu.Lock()
			pace.paidAt = start.Add(time.Duration(float64(connectCost+RequestCost) / pace.Cores))
			pace.mu.Unlock()
			if r.PathValue("path") == "header" {
				mux.Welcome(r)
			}
			pace.mu.Lock()
			defer pace.mu.Unlock()
			after <- pace.paidAt
			return nil
		})
		requireOK(t, send(t, serve(t, mux), strings.Replace(plainRequest, "now", path+"/x", 1)))
		return (<-after).Sub(start).Seconds()
	}
	require.InEpsilon(t, 5, paceTaken("other")/paceTaken("header"), 0.01)
}

func TestAConnectionKeepsOnlyItsLatestBody(t *testing.T) {
	mux, bodies := plainMux(), make(chan *Body, 2)
	mux.Route(http.MethodGet, "/body", func(w http.ResponseWriter, r *http.Request) error {
		body := NewBody(w, r, new(Limiter))
		body.Release()
		bodies <- body
		return nil
	})
	socket := send(t, serve(t, mux), strings.Repeat(strings.Replace(plainRequest, "now", "body", 1), 2))
	earlier, latest := <-bodies, <-bodies
	require.NoError(t, socket.Close())
	<-latest.Context().Done()
	require.Eventually(t, func() bool { return mux.connections.holds() == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, earlier.Context().Err(), "the connection could still reach it")
}
