package web

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheRoundTripIsKnownWithAndWithoutTLS(t *testing.T) {
	for _, start := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		server := httptest.NewUnstartedServer(nil)
		server.Listener = LimitConnections(server.Listener, 2)
		server.Config = NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, RoundTrip(r).String())
		}))
		start(server)
		t.Cleanup(server.Close)
		reply, err := server.Client().Get(server.URL) //nolint:noctx // The server is local.
		require.NoError(t, err)
		text, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		roundTrip, err := time.ParseDuration(string(text))
		require.NoError(t, err)
		require.Positive(t, roundTrip)
	}
}
