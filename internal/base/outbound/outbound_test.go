package outbound

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConnectionOnWhichARequestWasGivenUpIsNotUsedAgain(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	var dead atomic.Pointer[string]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if dead.CompareAndSwap(nil, &r.RemoteAddr) {
			giveUp()
			<-r.Context().Done()
		} else if *dead.Load() == r.RemoteAddr {
			w.WriteHeader(http.StatusGone)
		}
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	client, roots := NewClient(1), x509.NewCertPool()
	roots.AddCert(server.Certificate())
	transport := client.Transport.(*http.Transport)
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = &tls.Config{RootCAs: roots}, true // as it is with no TLS settings

	get := func(ctx context.Context) (int, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}
	_, _ = get(ctx)
	status, err := get(t.Context())
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, status)
}
