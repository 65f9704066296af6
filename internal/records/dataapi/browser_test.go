package dataapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestWhatABrowserGets(t *testing.T) {
	mux, key := webtest.NewMux(), auction.PublicKey{1}
	Route(mux, nil, nil)
	RouteHome(mux, About{Network: "<kestrel>", SigningKey: key, Gloas: func(string) Gloas { return Gloas{HasKey: true, Listed: true} }})
	ask := func(method, path string) *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		mux.ServeHTTP(reply, httptest.NewRequest(method, "https://relay.example"+path, nil))
		return reply
	}

	home := ask(http.MethodGet, "/").Body.String()
	require.Contains(t, home, "<h1>&lt;kestrel&gt;</h1>")
	require.Contains(t, home, "https://"+key.String()+"@relay.example")
	require.Equal(t, http.StatusNotFound, ask(http.MethodGet, "/other").Code)

	// A page must be able to read a refusal too.
	for method, status := range map[string]int{http.MethodOptions: http.StatusNoContent, http.MethodGet: http.StatusBadRequest} {
		reply := ask(method, "/relay/v1/data/bidtraces/builder_blocks_received")
		require.Equal(t, status, reply.Code)
		require.Equal(t, "*", reply.Header().Get("Access-Control-Allow-Origin"))
	}
}
