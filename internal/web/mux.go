// Package web is the HTTP that a relay's public endpoints share: the listener,
// routing, bodies, content types, refusals and each sender's limits.
package web

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Handler serves one endpoint. It returns an error only if it has written nothing.
type Handler func(http.ResponseWriter, *http.Request) error

// Throttle runs a signature check for a client that is not yet known, once that
// client is at the head of the queue. It returns the check's error, or a refusal.
type Throttle func(ctx context.Context, check func() error) error

// Mux routes requests, and answers each error in the specification's form. Serve it with NewServer.
type Mux struct {
	Log *slog.Logger
	// Strangers paces the work done for clients that have proved nothing: it gets half
	// of the cores, and each address one.
	Strangers *Limiter

	routes    http.ServeMux
	reported  map[*Limiter]string
	discarder discarder
}

// NewMux returns a Mux with no endpoints.
func NewMux(log *slog.Logger) *Mux {
	m := &Mux{Log: log, reported: make(map[*Limiter]string), discarder: newDiscarder()}
	m.Strangers = m.Report("cores", &Limiter{What: "requests being checked", Total: max(cores.Count()/2, 1), PerKey: 1, Patience: Patience})
	m.routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		m.ReplyTo(auction.Refuse(noSuchEndpoint, "no such endpoint")).Write(w)
	})
	return m
}

// Route adds an endpoint.
func (m *Mux) Route(method, path string, handle Handler) {
	m.routes.HandleFunc(method+" "+path, func(w http.ResponseWriter, r *http.Request) {
		if err := handle(w, r); err != nil {
			m.ReplyTo(err).Write(w)
		}
	})
	m.routes.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Allow", method)
		m.ReplyTo(auction.Refuse(wrongMethod, "this endpoint takes %s", method)).Write(w)
	})
}

// RoutePublic adds a GET endpoint that pages of any origin may read.
func (m *Mux) RoutePublic(path string, handle Handler) {
	m.Route(http.MethodGet, path, func(w http.ResponseWriter, r *http.Request) error {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		return handle(w, r)
	})
	m.routes.HandleFunc(http.MethodOptions+" "+path, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "*")
		w.WriteHeader(http.StatusNoContent)
	})
}

func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if conn := connOf(r); conn != nil {
		conn.claim.Renew()
	}
	m.routes.ServeHTTP(w, r)
}

// Throttle returns a sender's way to the cores that strangers share.
func (m *Mux) Throttle(sender string) Throttle {
	return func(ctx context.Context, check func() error) error { return m.Strangers.Run(ctx, sender, 1, check) }
}

// Report counts a Limiter in Refused. Call it before serving.
func (m *Mux) Report(name string, l *Limiter) *Limiter {
	m.reported[l] = name
	return l
}

// Refused counts the claims that have been turned away or evicted, by the names given to Report.
func (m *Mux) Refused() map[string]uint64 {
	counts := make(map[string]uint64)
	for l, name := range m.reported {
		counts[name] += l.refused.Load()
	}
	return counts
}
