package beacon

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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
