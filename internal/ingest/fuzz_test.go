package ingest_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// FuzzSubmitBlock checks that a bad body is always the client's fault.
func FuzzSubmitBlock(f *testing.F) {
	bid := submission(0, 100, ethtest.NewBody(eth.Electra, 1, 1000, 0))
	for _, e := range webtest.EncodingsOf(f, bid.SSZ(), bid.JSON()) {
		f.Add(e.Headers["Content-Type"], e.Headers["Content-Encoding"], e.Body)
	}
	handler := webtest.NewMux()
	f.Cleanup(ingest.New(handler, fetching(), unmetered).Close)
	f.Fuzz(func(t *testing.T, contentType, contentEncoding string, body []byte) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, blocksPath, bytes.NewReader(body))
		request.Header.Set("Content-Type", contentType)
		request.Header.Set("Content-Encoding", contentEncoding)
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		require.Contains(t, []int{200, 400, 413, 415}, recorder.Code, recorder.Body.String())
	})
}
