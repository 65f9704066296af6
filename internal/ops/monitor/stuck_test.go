package monitor

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStuckRelayIsNotLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watchdog, freed := &Watchdog{}, make(chan struct{})
		go watchdog.Run(t.Context(), func() { <-freed })
		after := func(pause time.Duration) int {
			time.Sleep(pause)
			reply := httptest.NewRecorder()
			watchdog.ServeHTTP(reply, nil)
			return reply.Code
		}
		require.Equal(t, http.StatusOK, after(9*time.Second))
		require.Equal(t, http.StatusServiceUnavailable, after(3*time.Second))
		close(freed)
		require.Equal(t, http.StatusOK, after(time.Second))
	})
}
