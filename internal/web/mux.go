// Package web is the HTTP that a relay's public endpoints share: the listener,
// routing, bodies, content types, refusals and each sender's limits.
package web

import (
	"log/slog"
	"net/http"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Handler serves one endpoint. It returns an error only if it has written nothing.
type Handler func(http.ResponseWriter, *http.Request) error

// Mux routes requests, and answers each error in the specification's form. Serve it with NewServer.
type Mux struct {
	Log    *slog.Logger
	routes http.ServeMux
	quotas map[string]*Quota
}

// NewMux returns a Mux with no endpoints.
func NewMux(log *slog.Logger) *Mux {
	m := &Mux{Log: log, quotas: make(map[string]*Quota)}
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

func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) { m.routes.ServeHTTP(w, r) }

// Report includes a quota in Refused. Call it before serving.
func (m *Mux) Report(name string, q *Quota) *Quota {
	m.quotas[name] = q
	return q
}

// Refused counts the requests that each shared limit has turned away.
func (m *Mux) Refused() map[string]uint64 {
	counts := make(map[string]uint64, len(m.quotas))
	for name, q := range m.quotas {
		counts[name] = q.refused.Load()
	}
	return counts
}
