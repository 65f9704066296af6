package relay

import (
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"runtime"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	"github.com/tollgate-relay/tollgate/internal/protocol/node"
)

func (r *Relay) adminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := r.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(r.status()) // fails only if the client has gone
	})
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if r.setup.Relay.FaultInjection {
		mux.Handle("PUT /faults", &r.faults)
	}
	return mux
}

// Status is the JSON body of GET /status.
type Status struct {
	Ready           bool              `json:"ready"`
	Refusing        string            `json:"refusing,omitempty"`
	Counters        map[string]uint64 `json:"counters"`
	PeakMemoryBytes uint64            `json:"peak_memory_bytes"`
	CPUSeconds      float64           `json:"cpu_seconds"`
	Goroutines      int               `json:"goroutines"`
	OpenFiles       int               `json:"open_files"`
	RepairPending   int               `json:"repair_pending"`
}

func (r *Relay) status() Status {
	var protocol node.Status
	r.driver.inspect(func(n *node.Node, now node.Time) { protocol = n.Status(now) })
	links, shipments := r.transport.Stats(), r.courier.Stats()
	s := Status{
		Ready:         protocol.Refusal == nil,
		Goroutines:    runtime.NumGoroutine(),
		RepairPending: r.repairer.Pending(),
		Counters: map[string]uint64{
			"gossip_packets_sent":     links.ControlPacketsSent,
			"cross_region_bytes_sent": links.CrossRegionBytesSent,
			"bulk_repairs":            links.BulkRepairs,
			"piece_asks":              shipments.Asks,
			"offers":                  protocol.Counts.Offers,
			"uploads":                 protocol.Counts.Uploads,
			"launches":                protocol.Counts.Launches,
			"launch_retries":          protocol.Counts.Retries,
			"saved":                   protocol.Counts.Saved,
		},
	}
	if protocol.Refusal != nil {
		s.Refusing = protocol.Refusal.Detail
	}
	if process, err := procfs.Self(); err == nil {
		s.OpenFiles, _ = process.FileDescriptorsLen()
		if stat, err := process.Stat(); err == nil {
			s.CPUSeconds = stat.CPUTime()
		}
		if status, err := process.NewStatus(); err == nil {
			s.PeakMemoryBytes = status.VmHWM
		}
	}
	return s
}
