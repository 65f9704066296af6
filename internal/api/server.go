package api

import (
	"net/http"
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
		ReadTimeout:       bodyTimeout,
		WriteTimeout:      replyTimeout,
		IdleTimeout:       idleTimeout,
	}
}
