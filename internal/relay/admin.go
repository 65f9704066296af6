package relay

import (
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"net/http/pprof"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ops/live"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// adminHandler may be called before the relay has started.
func (r *Relay) adminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := r.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, r.status()) })
	mux.Handle("GET /metrics", r.metrics)
	mux.Handle("GET /links", r.onceStarted(func(w http.ResponseWriter, request *http.Request) {
		writeJSON(w, status.Probe(request.Context(), r.calls, r.wallClock, r.setup.Self.ID, r.home().Relays))
	}))
	mux.Handle("POST /recover", r.onceStarted(r.waive))
	mux.Handle("GET /", live.Files())
	mux.Handle("GET /live", r.onceStarted(func(w http.ResponseWriter, request *http.Request) { r.page.ServeHTTP(w, request) }))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if r.setup.Relay.FaultInjection {
		mux.Handle("PUT /faults", &r.faults)
	}
	return mux
}

// waive serves `tollgate recover`. Monitoring may reach this listener, so the caller must show that it can read the data folder.
func (r *Relay) waive(w http.ResponseWriter, request *http.Request) {
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+r.dataDir.Run())) != 1 {
		http.Error(w, "run `tollgate recover` on this relay's machine, with its config file", http.StatusForbidden)
		return
	}
	gone := request.URL.Query()["without"]
	var waiver node.Event
	var err error
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { waiver, err = l.Waiver(gone) })
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	r.driver.step(waiver)
	r.log.Warn("an operator says to go on without voters that are gone", "voters", gone)
}

func (r *Relay) onceStarted(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if err := r.whyNotOpen(); err != nil && !r.started.Load() {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		handle(w, request)
	}
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // fails only if the client has gone
}
