package monitor

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

// stuckAfter is in seconds. They are counted, so that a pause of the whole process adds only one.
const stuckAfter = 10

// Watchdog notices a relay that runs but cannot answer.
type Watchdog struct{ waited atomic.Int64 }

// Run calls look, which takes the locks that clients need, once a second until ctx ends.
func (w *Watchdog) Run(ctx context.Context, look func()) {
	for range wait.Every(ctx, time.Second) {
		if w.waited.Add(1) == 1 {
			go func() { look(); w.waited.Store(0) }()
		}
	}
}

// ServeHTTP answers at once, whatever is stuck.
func (w *Watchdog) ServeHTTP(reply http.ResponseWriter, _ *http.Request) {
	if w.waited.Load() > stuckAfter {
		http.Error(reply, "the relay is stuck: save /debug/pprof/goroutine?debug=2 for a report, and restart it", http.StatusServiceUnavailable)
	}
}
