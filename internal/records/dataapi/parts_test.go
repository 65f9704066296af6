package dataapi

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

const partRows = 20_000

// longSlot has one full part, and then some more rows or an error.
type longSlot struct {
	more int
	err  error
}

func (l longSlot) Find(_ context.Context, q ledger.Query) ([]ledger.Row, error) {
	if q.After == nil {
		return make([]ledger.Row, partRows), nil
	}
	return make([]ledger.Row, l.more), l.err
}

func TestAListInPartsComesWholeOrBreaksOff(t *testing.T) {
	for _, slot := range []longSlot{{more: 0}, {more: 3}, {err: auction.NoMajority}} {
		mux := webtest.NewMux()
		Route(mux, slot, nil)
		server := webtest.Serve(t, mux)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/relay/v1/data/bidtraces/builder_blocks_received?slot=0", nil)
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		if slot.err != nil {
			require.Error(t, err)
			continue
		}
		require.NoError(t, err)
		var rows []struct{}
		require.NoError(t, json.Unmarshal(body, &rows))
		require.Equal(t, partRows+slot.more, len(rows)) //nolint:testifylint // Len would print the rows
	}
}
