package blocksim

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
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
	server := httptest.NewUnstartedServer(handler)
	if bubble.Inside() {
		require.NoError(t, server.Listener.Close())
		server.Listener = bubble.Listen()
	}
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func answering(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func objecting(code int, message string) http.HandlerFunc {
	return answering(200, fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"error":{"code":%d,"message":%q}}`, code, message))
}

func simulatorOf(t *testing.T, nodes ...http.Handler) *Simulator {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, serve(t, node))
	}
	s := New(slog.New(slog.DiscardHandler), urls...)
	s.http.Transport.(*http.Transport).DialContext = bubble.Dial
	return s
}

var block = Block{Fork: eth.Fulu, Payload: bid.Payload, ParentRoot: attributes.ParentRoot, RegisteredGasLimit: 30_000_000}

func codeOf(err error) auction.Code {
	if err != nil {
		return err.(*auction.Refusal).Code //nolint:errorlint // any other error should fail the test
	}
	return ""
}

func TestOnlyACleanAnswerPassesAndOnlyAKnownVerdictFails(t *testing.T) {
	for want, handlers := range map[auction.Code][]http.Handler{
		"": {chain.Simulator{}, answering(200, `{"jsonrpc":"2.0","id":1,"result":{"block_value":"1"}}`)},
		auction.SimulationFailed: {
			objecting(-32000, "nonce too low"),
			objecting(-32000, "gas limit reached"),
			objecting(-32000, "invalid block number"),
			objecting(-32000, "invalid gasUsed: have 2, gasLimit 1"),
			objecting(-32602, "block number 9 does not match parent block number 7"),
			objecting(-32602, "a rule of a fork that nobody has seen yet"),
			objecting(-32000, "invalid merkle root (remote: 01 local: 02) dberr: %!w(<nil>)"),
			objecting(-32000, "inaccurate payment 1, expected 2"),
			objecting(-32602, "could not verify proposer payment"),
			objecting(-32602, "EVM reported invalid transaction (0x01): lack of funds"),
			objecting(-32603, "mismatched block state root: got 0x01, expected 0x02"),
			objecting(-32602, "block access list hash mismatch: got 0x01, expected 0x02"),
			objecting(-32602, "invalid block access list: input too short"),
			objecting(-32602, "block access list item cost exceeds gas limit: items=3, max_items=2, gas_limit=4000"),
			objecting(-32000, "access list hash mismatch, local: 01, remote: 02"),
			objecting(-32000, "invalid block access list: block access list accounts not in lexicographic order"),
			objecting(-32000, "failed to decode BAL: rlp: expected input list"),
		},
		auction.Unavailable: {
			answering(200, ``),
			answering(200, `{}`),
			answering(200, `{"jsonrpc":"2.0","id":1,"result":false}`),
			answering(200, `{"jsonrpc":"2.0","id":1,"result":{"valid":false}}`),
			answering(200, `{"jsonrpc":"2.0","id":1}`),
			answering(200, `{"jsonrpc":"2.0","id":1,"error":null}`),
			answering(502, `{"jsonrpc":"2.0","result":null}`),
			objecting(-32000, "unknown ancestor"),
			objecting(-32000, "invalid merkle root (remote: 01 local: 02) dberr: missing trie node 03"),
			objecting(-32000, "block access list is not available in amsterdam"),
			objecting(-32601, "no such method"),
			objecting(-32602, "Invalid params"),
			objecting(-32602, "invalid argument 0: json: unknown field"),
			objecting(-32602, "block timestamp 9 is in the future compared to our clock time 7"),
			objecting(-32602, "block access list in pre-amsterdam payload"),
			objecting(-32602, "Unsupported fork"),
			objecting(-32602, ""),
			objecting(-32007, "Request is too big"),
			objecting(-32603, "missing latest block in database"),
			objecting(-32603, "block is too old, outside validation window"),
			objecting(-32603, "Internal blocking task error"),
			objecting(-32603, "state at block #7 is pruned"),
			objecting(-32603, "simulation failed for a reason that nobody has seen yet"),
		},
	} {
		for i, handler := range handlers {
			err := simulatorOf(t, handler).Validate(t.Context(), block)
			require.Equal(t, want, codeOf(err), "answer %d", i)
			require.Equal(t, want == auction.SimulationFailed, strings.Contains(fmt.Sprint(err), "simulation failed"), "builders go by these words")
		}
	}
	require.Equal(t, auction.Unavailable, codeOf(simulatorOf(t).Validate(t.Context(), block)))
}

func TestTimeoutIsNoPass(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.Equal(t, auction.Unavailable, codeOf(simulatorOf(t, chain.Simulator{Delay: time.Hour}).Validate(ctx, block)))
}

// counted plays the handlers in turn, and stays with the last.
func counted(calls *atomic.Int32, handlers ...http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		handlers[min(int(calls.Add(1)), len(handlers))-1].ServeHTTP(w, r)
	}
}

var faults = map[string]http.Handler{
	"down": answering(503, ""), "broken": objecting(-32603, "Internal blocking task error"), "hung": chain.Simulator{Delay: time.Hour},
}

func TestTheNextNodeTakesOverWithinOneBid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, fault := range faults {
			s := simulatorOf(t, fault, chain.Simulator{})
			require.NoError(t, s.Validate(t.Context(), block), name)
			require.NoError(t, s.Validate(t.Context(), block), name)
		}
	})
}

func TestARefusalStandsOnlyIfNoOtherNodePassesTheBlock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wrongState := objecting(-32000, "invalid merkle root (remote: 01 local: 02)")
		s := simulatorOf(t, wrongState, chain.Simulator{})
		require.NoError(t, s.Validate(t.Context(), block))
		require.NoError(t, s.Validate(t.Context(), block))

		for _, other := range []http.Handler{wrongState, faults["down"], faults["hung"]} {
			require.Equal(t, auction.SimulationFailed, codeOf(simulatorOf(t, wrongState, other).Validate(t.Context(), block)))
		}
		require.Equal(t, auction.SimulationFailed, codeOf(simulatorOf(t, underpaid, chain.Simulator{}).Validate(t.Context(), block)))
	})
}

func TestALoneNodeIsNotSentABlockThatItIsStillRunning(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		require.Equal(t, auction.Unavailable, codeOf(simulatorOf(t, counted(&calls, faults["hung"], chain.Simulator{})).Validate(t.Context(), block)))
		require.EqualValues(t, 1, calls.Load())
	})
}

func TestALoneNodeGetsOneRetry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, name := range []string{"down", "broken"} {
			require.NoError(t, simulatorOf(t, counted(new(atomic.Int32), faults[name], chain.Simulator{})).Validate(t.Context(), block), name)
		}
		for want, node := range map[int32]http.Handler{2: faults["broken"], 1: objecting(-32000, "nonce too low")} {
			var calls atomic.Int32
			require.Error(t, simulatorOf(t, counted(&calls, node)).Validate(t.Context(), block))
			require.Equal(t, want, calls.Load(), "a fault is tried twice, and a verdict once")
		}
	})
}

func TestRequestIsTheSubmissionPlusTwoMembers(t *testing.T) {
	encoded, err := encodeRequest(block)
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
		_, err := readReply(strings.NewReader(`{"jsonrpc":"2.0","error":` + problem + `}`))
		if json.Valid([]byte(problem)) && strings.TrimSpace(problem) != "null" {
			require.Error(t, err)
		}
	})
}
