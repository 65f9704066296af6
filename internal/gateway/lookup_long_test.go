package gateway_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/gateway"
)

// The relay goes on only once the client has had the start, so the gateway cannot have held the whole.
func TestALongAnswerIsPassedOnAsItComes(t *testing.T) {
	t.Parallel()
	const path, start, rest = "/relay/v1/data/long", 4 << 20, 20 << 20
	for _, dies := range []bool{false, true} {
		r, read := startRelay(t, networkIn(eth.Electra)), make(chan struct{})
		r.mux.Route(http.MethodGet, path, func(w http.ResponseWriter, request *http.Request) error {
			_, _ = w.Write(make([]byte, start))
			select {
			case <-read:
			case <-request.Context().Done():
			}
			if dies {
				panic(http.ErrAbortHandler)
			}
			_, _ = w.Write(make([]byte, rest))
			return nil
		})
		f := startGateway(t, gateway.Config{}, r)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.URL+path, nil)
		require.NoError(t, err)
		response, err := f.Client().Do(request)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		first, err := io.CopyN(io.Discard, response.Body, start/2)
		require.NoError(t, err)
		close(read)
		more, err := io.Copy(io.Discard, response.Body)
		require.NoError(t, response.Body.Close())
		if dies {
			require.Error(t, err, "a part must not pass for the whole")
		} else {
			require.NoError(t, err)
			require.EqualValues(t, start+rest, first+more)
		}
	}
}
