package devnet

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
	"github.com/tollgate-relay/tollgate/internal/ops/metrics"
	opsstatus "github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestARelaysStepsReachTheReport(t *testing.T) {
	relay := metrics.New(func() opsstatus.Status { return opsstatus.Status{} })
	server := httptest.NewServer(relay)
	defer server.Close()
	h, admin := historytest.Healthy(), NewAdmin("a", server.Listener.Addr().String())
	read := func() *history.Timings {
		timings, err := admin.timings(t.Context())
		require.NoError(t, err)
		return timings
	}

	relay.Step("saved", time.Second) // before the run
	h.Add(read())
	for i := range 1000 {
		relay.Step("saved", 100*time.Millisecond+time.Duration(i)*100*time.Microsecond)
	}
	relay.Step("stuck", time.Minute)
	relay.Step("any name", time.Millisecond)
	relay.Header.Observe(time.Now().Add(-time.Second), new(error))
	h.Add(read())

	r := report.Build(h)
	require.Len(t, r.Steps, 3)
	saved := r.Steps[1]
	require.Equal(t, []string{"any name", "saved", "stuck"}, []string{r.Steps[0].Name, saved.Name, r.Steps[2].Name})
	require.Equal(t, 1000, saved.N)
	require.InDelta(t, 150, saved.P50, 1)
	require.InEpsilon(t, 199, saved.P99, 0.09, "a bucket's width")
	require.InDelta(t, 2048, r.Steps[2].P99, 1)
	require.Equal(t, new(0.0), r.PromptHeaders)
}
