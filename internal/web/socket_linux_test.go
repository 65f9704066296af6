package web

import (
	"fmt"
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

func TestAnUnwantedBodyStopsAtANarrowWindow(t *testing.T) {
	socket, err := plainMux().Listen(t.Context(), "127.0.0.1:0", nil)
	require.NoError(t, err)
	defer socket.Close()
	if limited, _ := socket.(*listener); !limited.narrow {
		t.Skip("the kernel is too old")
	}
	sender, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := socket.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = sender.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	arrived := 0
	require.NoError(t, control(accepted.(*conn).Conn, func(fd int) (err error) {
		arrived, err = unix.IoctlGetInt(fd, unix.SIOCINQ)
		return err
	}))
	require.Positive(t, arrived)
	require.LessOrEqual(t, arrived, 2*narrowBuffer)
}

func TestOnlyTheFirstRequestWaitedForItsConnection(t *testing.T) {
	mux, waits := NewMux(slog.Default()), make(chan time.Duration, 1)
	mux.Route(http.MethodGet, "/now", func(_ http.ResponseWriter, r *http.Request) error { waits <- Waited(r); return nil })
	socket, err := mux.Listen(t.Context(), "127.0.0.1:0", nil)
	require.NoError(t, err)
	server := &httptest.Server{Listener: socket, Config: NewServer(mux)}
	early := send(t, server, plainRequest)
	time.Sleep(100 * time.Millisecond)
	server.Start()
	defer server.Close()
	requireOK(t, early)
	require.Greater(t, <-waits, 80*time.Millisecond) // the kernel counts in ticks

	_, err = io.WriteString(early, plainRequest)
	require.NoError(t, err)
	require.Zero(t, <-waits)
}

func TestABurstOfConnectionsFitsInTheKernelAndThePortIsNotShared(t *testing.T) {
	socket, err := plainMux().Listen(t.Context(), "127.0.0.1:0", nil)
	require.NoError(t, err)
	defer socket.Close()
	_, err = plainMux().Listen(t.Context(), socket.Addr().String(), nil)
	require.ErrorIs(t, err, unix.EADDRINUSE)

	const usualQueue = 4096
	if queue, _ := os.ReadFile("/proc/sys/net/core/somaxconn"); string(queue) != fmt.Sprintln(usualQueue) || maxSockets() < 2*usualQueue {
		t.Skip("the kernel's limits are not the usual ones")
	}
	for i := range usualQueue + 500 {
		waiting, err := (&net.Dialer{Timeout: 10 * time.Second}).DialContext(t.Context(), "tcp", socket.Addr().String())
		require.NoError(t, err, "connection %d", i)
		t.Cleanup(func() { _ = waiting.Close() })
	}
}

func TestARequestsAgeCountsFromItsOwnArrival(t *testing.T) {
	const queued = 100 * time.Millisecond
	mux, ages := NewMux(slog.Default()), make(chan time.Duration, 1)
	mux.Route(http.MethodGet, "/now", func(_ http.ResponseWriter, r *http.Request) error {
		time.Sleep(queued)
		ages <- Age(r.Context())
		return nil
	})
	socket, err := mux.Listen(t.Context(), "127.0.0.1:0", nil)
	require.NoError(t, err)
	server := &httptest.Server{Listener: socket, Config: NewServer(mux)}
	server.Start()
	defer server.Close()
	client := send(t, server, plainRequest)
	requireOK(t, client)
	<-ages

	sent := time.Now()
	_, err = io.WriteString(client, plainRequest)
	require.NoError(t, err)
	age := <-ages
	const tick = 20 * time.Millisecond
	require.Greater(t, age, queued-tick)
	require.Less(t, age, time.Since(sent)+tick)
}
