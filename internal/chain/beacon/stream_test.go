package beacon

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// openStream returns a client with one real stream, and a function that sends on it.
func openStream(tb testing.TB, secure bool, handle func(string, []byte) error) (client *Client, send func(string)) {
	texts, sent := make(chan string), make(chan error)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		for {
			select {
			case <-r.Context().Done():
				return
			case text := <-texts:
				_, _ = io.WriteString(w, text)
				sent <- http.NewResponseController(w).Flush()
			}
		}
	}))
	if server.EnableHTTP2 = secure; secure {
		server.StartTLS()
	} else {
		server.Start()
	}
	tb.Cleanup(server.Close)
	node, err := newNode(server.URL)
	require.NoError(tb, err)
	if secure {
		trusting := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		trusting.NextProtos = nil
		node.streams.Transport.(*http.Transport).TLSClientConfig = trusting
	}
	stream, socket, err := node.openEvents(tb.Context(), eventsPath)
	require.NoError(tb, err)
	f := newFeed(node)
	f.socket.Store(socket)
	go func() {
		defer socket.release()
		_ = readEvents(stream, handle)
	}()
	return &Client{feeds: []*feed{f}}, func(text string) {
		texts <- text
		require.NoError(tb, <-sent)
	}
}

// Loopback puts bytes in the receiver's socket before the sender's write returns.
func TestCatchUpWaitsForEveryEventThatHasArrived(t *testing.T) {
	for name, secure := range map[string]bool{"http": false, "https": true} {
		t.Run(name, func(t *testing.T) {
			var handled atomic.Int64
			client, send := openStream(t, secure, func(string, []byte) error { handled.Add(1); return nil })
			for i := range int64(300) {
				send(strings.Repeat("data: "+strings.Repeat("x", int(10*i))+"\n\n", 2))
				client.CatchUp()
				require.Equal(t, 2*(i+1), handled.Load())
			}
		})
	}
}

func TestCatchUpDoesNotWaitForTheNode(t *testing.T) {
	var handled atomic.Int64
	client, send := openStream(t, false, func(string, []byte) error { handled.Add(1); return context.Canceled })
	send("data: half an event")
	client.CatchUp()
	require.Zero(t, handled.Load())

	send("\n\ndata: which the reader will never take\n\n")
	client.CatchUp()
	require.EqualValues(t, 1, handled.Load())
}

func BenchmarkCatchUp(b *testing.B) {
	client, _ := openStream(b, false, nil)
	for b.Loop() {
		client.CatchUp()
	}
}

func TestAStreamIsNotCalledSilentWhileItsEventsLieUnread(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "data: a reorg\n\n")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	node, err := newNode(server.URL)
	require.NoError(t, err)
	const slot = time.Second
	client := &Client{network: ethtest.Network(eth.Fulu, time.Unix(0, 0), slot)}
	ctx, heard, stop := client.untilSilent(t.Context(), errSilent)
	defer stop()
	stream, _, err := node.openEvents(ctx, eventsPath)
	require.NoError(t, err)
	defer stream.Close()

	time.Sleep(3 * slot)
	require.NoError(t, ctx.Err())
	woke := time.Now()
	require.Error(t, readEvents(stream, func(string, []byte) error { heard(); return nil }))
	require.ErrorIs(t, context.Cause(ctx), errSilent)
	require.Greater(t, time.Since(woke), 2*slot, "the silence counts from that event")
}

// A relay that wakes from a pause must not vouch on the word of a node that has hung up meanwhile.
func TestCatchUpWaitsForTheEndOfAStream(t *testing.T) {
	t.Parallel()
	scripted := chain.NewServer(newPlan(t, chain.Script{}, 1), chain.ServerOptions{}).Handler()
	streams := make(chan net.Conn, 1)
	var gate sync.RWMutex // or the client could connect again before the test has looked
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		gate.RLock()
		defer gate.RUnlock()
		if r.RequestURI != eventsPath {
			scripted.ServeHTTP(w, r)
		} else if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n")
			streams <- conn
		}
	}))
	t.Cleanup(server.Close)
	client, err := Connect(t.Context(), []string{server.URL}, quiet)
	require.NoError(t, err)
	var connected atomic.Bool
	go client.Follow(t.Context(), func(view auction.FeedView) { connected.Store(view.Connected) })

	for _, linger := range []int{-1, 0, -1, 0} { // 0 resets the connection
		conn := (<-streams).(*net.TCPConn)
		require.Eventually(t, connected.Load, 20*time.Second, time.Millisecond)
		socket := client.feeds[0].socket.Load()
		require.NoError(t, conn.SetLinger(linger))
		gate.Lock()
		closed := conn.Close()
		for ended := false; !ended; { // a busy kernel may pass it on later
			ended = true
			_ = socket.raw.Control(func(fd uintptr) { _, ended = unread(fd) })
		}
		client.CatchUp()
		vouches := connected.Load()
		gate.Unlock()
		require.NoError(t, closed)
		require.False(t, vouches)
	}
}
