package doctor

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// findings runs one check for a relay named ada, and returns what it printed.
func findings(settings config.Relay, check func(*exam)) string {
	var out strings.Builder
	check(&exam{out: &out, setup: &config.Setup{Relay: &settings, Roster: &config.Roster{}, Self: config.Member{Name: "ada"}}})
	return out.String()
}

func TestTheOddClockOutIsBlamed(t *testing.T) {
	for want, links := range map[string][]status.Link{
		"3 clocks agree":                 {{Relay: "bo", Ahead: 20, RoundTrip: 100}, {Relay: "cy", Ahead: -1}},
		"clocks     bo is 300 ms ahead":  {{Relay: "bo", Ahead: 300}, {Relay: "cy"}},
		"clocks     ada is 50 ms behind": {{Relay: "bo", Ahead: 50}, {Relay: "cy", Ahead: 50}},
	} {
		require.Contains(t, findings(config.Relay{}, func(e *exam) { e.judgeClocks(links) }), want+"\n")
	}
}

func nodeCalled(t *testing.T, version string) (check func(*exam), settings config.Relay) {
	t.Helper()
	plan, err := chain.NewPlan(chain.Script{SlotLength: tomlfile.Duration{Duration: time.Second}}, 1, time.Now())
	require.NoError(t, err)
	node := chain.NewServer(plan, chain.ServerOptions{Caplin: version == "Caplin"})
	go node.Play(t.Context())
	mux := http.NewServeMux()
	mux.Handle("/", node.Handler())
	mux.HandleFunc("/eth/v1/node/version", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte(`{"data":{"version":"` + version + `"}}`))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return func(e *exam) { e.checkBeaconNodes(t.Context()) }, config.Relay{BeaconNodes: []string{server.URL}}
}

func TestCaplinFailsUnlessAllowed(t *testing.T) {
	t.Parallel()
	check, settings := nodeCalled(t, "Caplin")
	require.Regexp(t, `^FAIL .*it is Caplin.*\n.*use another client`, findings(settings, check))
	settings.UnsafePublishing = true
	require.Regexp(t, `^ok .*sends payload attributes.*\nWARN .*\n.*remove unsafe_publishing`, findings(settings, check))
}

func TestAnUnknownClientFailsUnlessTrusted(t *testing.T) {
	t.Parallel()
	check, settings := nodeCalled(t, "Stranger/v1")
	require.Regexp(t, `^FAIL .*"stranger/v1".*\n.*add this one's name to trusted_clients`, findings(settings, check))
	settings.TrustedClients = []string{"Stranger"}
	require.Regexp(t, `^ok .*sends payload attributes`, findings(settings, check))
}

func TestASimulatorMustKnowTheMethodAndObjectToNonsense(t *testing.T) {
	answering := func(body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }
	}
	for want, node := range map[string]http.Handler{
		"^ok .*validates fulu":    chain.Simulator{},
		"^FAIL .*no such method":  answering(`{"jsonrpc":"2.0","error":{"code":-32601,"message":"no such method"}}`),
		"^FAIL .*with no block":   answering(`{"jsonrpc":"2.0","result":null}`),
		"^FAIL .*is not JSON-RPC": answering(`<html>`),
	} {
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		require.Regexp(t, want, findings(config.Relay{Simulators: []string{server.URL}}, func(e *exam) { e.checkSimulator(t.Context(), nil) }))
	}
	require.Contains(t, findings(config.Relay{}, func(e *exam) { e.checkSimulator(t.Context(), nil) }), "nobody may bid")
}

func TestARelayThatCannotDoAJobIsNotFit(t *testing.T) {
	for want, stops := range map[string][]status.Job{"FAIL": status.Jobs[:1], "WARN": nil} {
		admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			status.WriteJSON(w, status.Status{Name: "ada", Problems: status.Health{{Check: "any", Detail: "something is wrong", Stops: stops}}})
		}))
		said := findings(config.Relay{AdminListen: admin.Listener.Addr().String()}, func(e *exam) { e.findRunningRelay(t.Context()) })
		admin.Close()
		require.Regexp(t, want+" +relay +it is running, but something is wrong", said)
	}
}
