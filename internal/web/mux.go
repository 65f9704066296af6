// Package web is the HTTP that a relay's public endpoints share: the listener,
// routing, bodies, content types, refusals and each sender's limits.
package web

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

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
	// Checks is the queue for Check.
	Checks *Queue
	// Replacements is the queue for the signatures of streamed bids that replace others. Those that come while one waits need one check between them.
	Replacements *Queue
	// Proxies may name their clients, and must. Set it before Listen.
	Proxies []netip.Prefix
	// Doubt, if set, says why this relay may be misreading sound requests. It then stands in for any 400.
	Doubt func() error

	routes    http.ServeMux
	refused   map[*atomic.Uint64]string
	discarder discarder

	sockets, connections *Limiter
	// streams is the part of the connections' memory that may be kept from eviction for long.
	streams                  *Limiter
	unprovedPace, provedPace *Queue
	smallBodies, largeBodies *Queue
	// These two pace the bodies that are decoded as they arrive.
	unprovedStreams, provedStreams *Queue
	// known has the latest addresses to reach each standing but Stranger.
	known [standings]*addresses
	near  *addresses

	door      sync.Mutex
	displaced func() // closes the socket that the holder of door has evicted
}

type addresses = lru.Cache[Tag, struct{}]

// NewMux returns a Mux with no endpoints.
func NewMux(log *slog.Logger) *Mux {
	newAddresses := lru.NewCache[Tag, struct{}]
	m := &Mux{
		Log: log, refused: map[*atomic.Uint64]string{}, discarder: newDiscarder(), near: newAddresses(1 << 14),
		known: [...]*addresses{Unlikely: newAddresses(1 << 14), Served: newAddresses(1 << 14), Builder: newAddresses(1 << 12), Proposer: newAddresses(8)},
	}
	half, quarter := max(cores.Count()/2, 1), float64(max(cores.Count(), 2))/4
	m.sockets = m.Report("connections", &Limiter{What: "connections", Total: maxSockets()})
	// Only want of memory closes a connection that has been let in, so strangers' memory must run out before the sockets do.
	unproved := min(unprovedMemory, (m.sockets.Total/2-m.StrangersStreams())*openBytes)
	m.connections = m.Report("connections", &Limiter{What: "bytes for connections", Total: connectionMemory, Unproved: unproved})
	m.streams = m.Report("streams", &Limiter{What: "bytes for streams", Total: connectionMemory * 7 / 8})
	m.unprovedPace, m.provedPace = &Queue{What: "requests", Cores: quarter, Overdue: 50 * time.Millisecond}, &Queue{What: "requests", Cores: 2 * quarter}
	m.Checks = m.ReportQueue("cores", &Queue{What: "signatures", Width: half, Cores: float64(half)})
	m.Replacements = &Queue{What: "replacements", Width: half, Cores: quarter}
	m.smallBodies = m.ReportQueue("cores", &Queue{What: "bodies", Width: half, Cores: quarter})
	m.largeBodies = m.ReportQueue("cores", &Queue{What: "large bodies", Width: half, Cores: quarter, Longest: 4 * longestJob})
	m.unprovedStreams = m.ReportQueue("cores", &Queue{What: "bodies", Cores: quarter})
	m.provedStreams = m.ReportQueue("cores", &Queue{What: "bodies", Cores: 2 * quarter})
	m.routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		m.ReplyTo(auction.Refuse(noSuchEndpoint, "no such endpoint")).Write(w)
	})
	return m
}

// StrangersStreams is how many streams unlisted builders may have, which nothing evicts but each other.
func (m *Mux) StrangersStreams() int { return max(min(256, m.sockets.Total/8), 1) }

// Know gives an address a standing other than Stranger, until enough others have reached it since.
func (m *Mux) Know(address Tag, standing Standing) { m.known[standing].Add(address, struct{}{}) }

func (m *Mux) standingOf(address Tag) Standing {
	for _, standing := range [...]Standing{Proposer, Builder, Unlikely, Served} {
		if m.known[standing].Contains(address) {
			return standing
		}
	}
	return Stranger
}

// pace returns the queue for a client's connections and requests.
func (m *Mux) pace(client Client) *Queue {
	if client.Standing.isProved() {
		return m.provedPace
	}
	return m.unprovedPace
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

func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) { m.routes.ServeHTTP(w, r) }

// Check runs a signature check in the client's turn. An address that sends a bad
// signature loses its place among strangers, but not a standing that it has proved.
func (m *Mux) Check(ctx context.Context, client Client, check func() error) error {
	err := m.Checks.Run(ctx, client, check)
	if refusal, ok := errors.AsType[*auction.Refusal](err); ok && (refusal.Code == auction.BadSignature || refusal.Code == Unauthorized) {
		m.Know(client.Tag(), Unlikely)
	}
	return err
}

// Throttle returns a client's way to Check.
func (m *Mux) Throttle(client Client) Throttle {
	return func(ctx context.Context, check func() error) error { return m.Check(ctx, client, check) }
}

// Report counts a Limiter in Refused. Call it before serving.
func (m *Mux) Report(name string, l *Limiter) *Limiter {
	m.refused[&l.refused] = name
	return l
}

// ReportQueue is Report for a Queue.
func (m *Mux) ReportQueue(name string, q *Queue) *Queue {
	m.refused[&q.refused] = name
	return q
}

// Refused counts what has been turned away or evicted, by the names given to Report.
func (m *Mux) Refused() map[string]uint64 {
	counts := make(map[string]uint64)
	for count, name := range m.refused {
		counts[name] += count.Load()
	}
	return counts
}
