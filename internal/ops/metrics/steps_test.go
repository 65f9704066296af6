package metrics

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func idle() status.Status { return status.Status{} }

func TestStepsShareOneFamily(t *testing.T) {
	m := New(idle)
	m.Step("received", 100*time.Microsecond)
	m.Step("saved", time.Minute)
	page := httptest.NewRecorder()
	m.ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	require.Contains(t, page.Body.String(), `tollgate_bid_step_seconds_bucket{step="received",le="0.00025"} 1`)
	require.Contains(t, page.Body.String(), `tollgate_bid_step_seconds_sum{step="saved"} 60`)
}

func BenchmarkStep(b *testing.B) {
	m := New(idle)
	b.ReportAllocs()
	for b.Loop() {
		m.Step("saved", 130*time.Millisecond)
	}
}
