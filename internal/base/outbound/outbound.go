// Package outbound makes the HTTP clients by which a relay or gateway calls other services.
package outbound

import (
	"net/http"
	"time"
)

// NewClient keeps some idle connections for each host, and follows no redirect. It speaks only HTTP/1, where
// a request that times out closes its connection. In HTTP/2 every later request would use the same dead one.
func NewClient(idlePerHost int) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: idlePerHost, IdleConnTimeout: time.Minute, Protocols: &protocols},
		CheckRedirect: NoRedirect,
	}
}

// NoRedirect keeps the page that a proxy points to from being taken for the service's answer.
func NoRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
