package web

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"
)

// Limits on slow senders and readers.
const (
	maxHeadBytes  = 16 << 10
	headerTimeout = 5 * time.Second
	// headGrace follows headerTimeout, from when the relay notices its end.
	headGrace = time.Second
	// BodyTimeout is how long a sender has for a whole request.
	BodyTimeout  = 15 * time.Second
	replyTimeout = 30 * time.Second
	// idleTimeout outlasts an epoch, as proposers may call only once in each.
	idleTimeout = 10 * time.Minute
	// finishLimit is enough for a signed block that has just come in to be delivered.
	finishLimit = 2 * time.Second
)

// NewServer returns a server with the settings that the API is built for.
func NewServer(handler http.Handler) *http.Server {
	// A waiting bid leaves its body unread. In HTTP/2 that would use up the
	// connection's window and stall the bids beside it.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler:           charged(handler),
		ConnContext:       withConn,
		Protocols:         &protocols,
		MaxHeaderBytes:    maxHeadBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       BodyTimeout,
		WriteTimeout:      replyTimeout,
		IdleTimeout:       idleTimeout,
	}
}

// Serve runs a server until ctx ends, then lets open requests finish.
func Serve(ctx context.Context, server *http.Server, socket net.Listener, logger *slog.Logger) error {
	server.ErrorLog = log.New(serverErrors{logger}, "", 0)
	served := make(chan error, 1)
	go func() { served <- server.Serve(socket) }()
	select {
	case err := <-served:
		return fmt.Errorf("serve on %s: %w", socket.Addr(), err)
	case <-ctx.Done():
	}
	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishLimit)
	defer cancel()
	if err := server.Shutdown(finishing); errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return nil
}

// serverErrors logs net/http's complaints under a fixed message, so that they are rate-limited.
type serverErrors struct{ log *slog.Logger }

func (e serverErrors) Write(line []byte) (int, error) {
	e.log.Error("HTTP server error", "detail", strings.TrimSpace(string(line)))
	return len(line), nil
}
