package web

import (
	"net/http"
	"time"
)

// Limits on slow senders and readers.
const (
	headerTimeout = 5 * time.Second
	// BodyTimeout is how long a sender has for a whole request.
	BodyTimeout  = 15 * time.Second
	replyTimeout = 30 * time.Second
	// idleTimeout outlasts an epoch, as proposers may call only once in each.
	idleTimeout = 10 * time.Minute
)

// NewServer returns a server with the settings that the API is built for.
func NewServer(handler http.Handler) *http.Server {
	// A waiting bid leaves its body unread. In HTTP/2 that would use up the
	// connection's window and stall the bids beside it.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler:           handler,
		ConnContext:       withConn,
		Protocols:         &protocols,
		MaxHeaderBytes:    16 << 10,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       BodyTimeout,
		WriteTimeout:      replyTimeout,
		IdleTimeout:       idleTimeout,
	}
}
