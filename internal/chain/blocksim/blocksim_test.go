package blocksim

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

var (
	network    = ethtest.Network(eth.Fulu, time.Unix(1_700_000_000, 0), 12*time.Second)
	attributes = ethtest.Attributes(network, 1, auction.Hash{1}, 0)
	bid        = ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(1)).Submit(ethtest.NewBody(eth.Fulu, 1, 2000, 0))
)

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func answering(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func validate(ctx context.Context, s *Simulator) auction.Code {
	if err := s.Validate(ctx, eth.Fulu, bid.Payload, attributes, ethtest.GasLimit); err != nil {
		return err.(*auction.Refusal).Code //nolint:errorlint // any other error should fail the test
	}
	return ""
}

func TestOnlyACleanAnswerPasses(t *testing.T) {
	for want, handlers := range map[auction.Code][]http.Handler{
		"":                       {chain.Simulator{}, answering(200, `{"jsonrpc":"2.0","id":1,"result":{"block_value":"1"}}`)},
		auction.SimulationFailed: {answering(200, `{"jsonrpc":"2.0","error":{"code":-32000,"message":"nonce too low"}}`)},
		auction.Unavailable: {
			answering(200, ``),
			answering(200, `{}`),
			answering(200, `{"jsonrpc":"2.0","id":1}`),
			answering(200, `{"jsonrpc":"2.0","id":1,"error":null}`),
			answering(502, `{"jsonrpc":"2.0","result":null}`),
			answering(200, `{"jsonrpc":"2.0","error":{"code":-32000,"message":"unknown ancestor"}}`),
			answering(200, `{"jsonrpc":"2.0","error":{"code":-32601,"message":"no such method"}}`),
			answering(200, `{"jsonrpc":"2.0","error":{"code":-32007,"message":"Request is too big"}}`),
			answering(200, `{"jsonrpc":"2.0","error":{"code":-32603,"message":"missing latest block in database"}}`),
			answering(200, `{"jsonrpc":"2.0","error":{"code":-32603,"message":"block is too old, outside validation window"}}`),
		},
	} {
		for i, handler := range handlers {
			require.Equal(t, want, validate(t.Context(), New(serve(t, handler))), "answer %d", i)
		}
	}
	require.Equal(t, auction.Unavailable, validate(t.Context(), New()))
}

func TestTimeoutIsNoPassAndMovesOnToTheNextNode(t *testing.T) {
	s := New(serve(t, chain.Simulator{Delay: time.Hour}), serve(t, chain.Simulator{}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.Equal(t, auction.Unavailable, validate(ctx, s))
	require.Empty(t, validate(t.Context(), s))
}

func TestBrokenNodeIsSkipped(t *testing.T) {
	require.Empty(t, validate(t.Context(), New(serve(t, answering(503, "")), serve(t, chain.Simulator{}))))
}

func TestRequestIsTheSubmissionPlusTwoMembers(t *testing.T) {
	encoded, err := encodeRequest(eth.Fulu, bid.Payload, attributes, 30_000_000)
	require.NoError(t, err)
	var want map[string]any
	require.NoError(t, json.Unmarshal(bid.JSON(), &want))
	want["registered_gas_limit"], want["parent_beacon_block_root"] = "30000000", attributes.ParentRoot.String()

	var got struct {
		Method string
		Params []map[string]any
	}
	require.NoError(t, json.NewDecoder(encoded.open()).Decode(&got))
	require.Equal(t, "flashbots_validateBuilderSubmissionV5", got.Method)
	require.Equal(t, []map[string]any{want}, got.Params)
}

func FuzzAnErrorNeverPasses(f *testing.F) {
	f.Add(`{"code":1,"message":"bad"}`)
	f.Add(`"bad"`)
	f.Fuzz(func(t *testing.T, problem string) {
		err := readVerdict(strings.NewReader(`{"jsonrpc":"2.0","error":` + problem + `}`))
		if json.Valid([]byte(problem)) && strings.TrimSpace(problem) != "null" {
			require.Error(t, err)
		}
	})
}
