package chain

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

// The library's decoders insist on every field of the standard.

func TestAClientLibraryReadsTheAnswers(t *testing.T) {
	handler := NewServer(planOf(t), ServerOptions{}).Handler()
	var named []*apiv1.Validator
	for path, data := range map[string]any{
		"beacon/genesis":                  new(apiv1.Genesis),
		"config/fork_schedule":            new([]*phase0.Fork),
		"node/syncing":                    new(apiv1.SyncState),
		"beacon/headers/head":             new(apiv1.BeaconBlockHeader),
		"validator/duties/proposer/0":     new([]*apiv1.ProposerDuty),
		"beacon/states/head/validators/3": new(apiv1.Validator),
		"beacon/states/head/validators?id=5,64," + ethtest.Validator(9).Public().String(): &named,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/eth/v1/"+path, nil))
		require.Equal(t, http.StatusOK, response.Code, path)
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &struct{ Data any }{data}), path)
	}
	require.Len(t, named, 2)
	require.EqualValues(t, 9, named[1].Index)
}

func TestAClientLibraryReadsTheEvents(t *testing.T) {
	plan := planOf(t, Event{Kind: Reorg, Slot: 3, Depth: 2})
	steps := plan.Slot(3).steps
	var reorg apiv1.ChainReorgEvent
	decoded := []any{&reorg, new(apiv1.HeadEvent), new(apiv1.PayloadAttributesEvent)}
	events := NewServer(plan, ServerOptions{}).eventsBetween(steps[0], steps[1])
	require.Len(t, events, len(decoded))
	// Attributes have not changed since Deneb, and for Electra the library wants fields from a draft.
	events[2].data["version"] = "deneb"
	for i, e := range events {
		data, err := json.Marshal(e.data)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, decoded[i]), e.topic)
	}
	require.EqualValues(t, 2, reorg.Depth)
}
