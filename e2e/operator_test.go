package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func (n *network) awaitStatus(t *testing.T, relay int, wanted func(status.Status) bool) status.Status {
	t.Helper()
	return awaitStatusAt(t, n.Relays()[relay].AdminURL(), wanted)
}

func awaitStatusAt(t *testing.T, admin string, wanted func(status.Status) bool) (s status.Status) {
	t.Helper()
	require.Eventually(t, func() bool {
		s = status.Status{}
		return status.Fetch(t.Context(), admin, "/status", &s) == nil && wanted(s)
	}, time.Minute, 50*time.Millisecond)
	return s
}

func (n *network) awaitReady(t *testing.T, relay int) {
	t.Helper()
	n.awaitStatus(t, relay, func(s status.Status) bool { return s.Ready })
}

// rewriteRoster saves the network's roster with a change.
func (n *network) rewriteRoster(t *testing.T, change func(*config.Roster)) {
	t.Helper()
	change(n.Roster)
	text, err := n.Roster.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(n.Dir, "roster.toml"), text, 0o600))
}

func TestBuildersAreBlockedWithoutARestart(t *testing.T) {
	n := startRegistered(t)
	stream, err := builder.Dial(t.Context(), n.Relays()[usEast].URL, firstBuilder)
	require.NoError(t, err)
	defer stream.Close()
	requireAnswer := func(want builder.Code) {
		t.Helper()
		answer, err := stream.Submit(t.Context(), n.submission(n.nextAuction().Final(), 100).SSZ())
		require.NoError(t, err)
		require.Equal(t, want, answer.Code, answer.Detail)
	}

	n.rewriteRoster(t, func(r *config.Roster) { r.Blocked = []config.PublicKey{config.PublicKey(firstBuilder.Public())} })
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Builders.Blocked == 0 && len(s.Builders.Differences) == 1 })
	n.builders(t, usEast, "block %s", firstBuilder.Public())
	requireAnswer(auction.BuilderNotAllowed)

	require.NoError(t, os.WriteFile(filepath.Join(n.Dir, "roster.toml"), []byte("name = 'devnet'\nblocked = ["), 0o600))
	s := n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Builders.ReloadProblem != "" })
	require.Contains(t, s.Builders.ReloadProblem, "roster.toml:2")
	requireAnswer(auction.BuilderNotAllowed)

	n.rewriteRoster(t, func(r *config.Roster) { r.Blocked = nil })
	n.builders(t, usEast, "unblock %s", firstBuilder.Public())
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Builders.Blocked == 0 && s.Builders.ReloadProblem == "" })
	requireAnswer(builder.Saved)
}

func TestStatusMetricsAndDoctorShowATroubledNetwork(t *testing.T) {
	n, sh := startRegistered(t), newShell(t)
	n.bid(t, usEast, n.nextAuction().Final(), 100)
	n.breakNow(t, scenario.Kill, "tokyo-1")
	skew := scenario.Fault{Kind: scenario.ClockOffset, Relays: []string{"eu-west-1"}}
	skew.By.Duration = 2 * time.Second
	_, err := n.Break(t.Context(), skew)
	require.NoError(t, err)
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Ready && has(s, "peer_trouble") && has(s, "region_unreachable") })

	configOf := func(name string) string { return " --config " + filepath.Join(n.Dir, name, "relay.toml") }
	require.Regexp(t, `(?s)region tokyo is out of reach.*the clock of eu-west-1 is \d+ ms ahead.*tokyo +UNREACHABLE`, sh.run("status"+configOf("us-east-1")))
	require.Regexp(t, `(?s)WARN +links +no answer from tokyo-1 .*WARN +clocks .*eu-west-1 is \d+ ms ahead`, sh.run("doctor"+configOf("us-east-1")))
	require.Contains(t, sh.run("doctor"+configOf("tokyo-1")), "all 4 peers answer", "a stopped relay's links can be checked too")

	response, err := http.Get(n.Relays()[usEast].AdminURL() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), `tollgate_bid_seconds_count{outcome="ok"} 1`)
	require.Contains(t, string(metrics), `tollgate_region_voters{region="tokyo"} 1`)
}

// restartTokyoByHand starts that relay as an operator would. It finds no beacon node until beaconUp is set.
func (n *network) restartTokyoByHand(t *testing.T, beaconUp *atomic.Bool) (relay *exec.Cmd, admin string) {
	t.Helper()
	n.breakNow(t, scenario.Kill, "tokyo-1")
	settings, err := config.Load(filepath.Join(n.Dir, "tokyo-1", "relay.toml"))
	require.NoError(t, err)
	settings.BeaconNodes, settings.Drain.Duration = []string{switchedProxy(t, settings.BeaconNodes[0], beaconUp)}, time.Hour
	sh := newShell(t)
	require.NoError(t, tomlfile.Create(filepath.Join(sh.dir, "tollgate.toml"), settings, 0o600))
	relay = sh.command("relay")
	require.NoError(t, relay.Start())
	t.Cleanup(func() { _ = relay.Wait() }) // the test's end kills it

	s := awaitStatusAt(t, settings.AdminListen, func(status.Status) bool { return true })
	require.Contains(t, s.Refusing, "waiting for a beacon node")
	require.Positive(t, s.RepairPending, "it has audited nothing")
	return relay, settings.AdminListen
}

func TestARelayStartedOnAFailingDiskWaitsForIt(t *testing.T) {
	n := startRegistered(t)
	var beaconUp atomic.Bool
	_, admin := n.restartTokyoByHand(t, &beaconUp)
	mend := n.breakNow(t, scenario.FailingDisk, "tokyo-1")
	beaconUp.Store(true)
	awaitStatusAt(t, admin, func(s status.Status) bool { return strings.Contains(s.Refusing, "waiting for the disk") })

	require.NoError(t, mend())
	n.awaitReady(t, tokyo)
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

func TestARelayReportsOnItselfFromBeforeItStartsUntilItStops(t *testing.T) {
	n := startRegistered(t)
	var beaconUp atomic.Bool
	relay, _ := n.restartTokyoByHand(t, &beaconUp)
	require.NoError(t, relay.Process.Signal(syscall.SIGHUP))
	beaconUp.Store(true)
	n.awaitReady(t, tokyo)

	require.NoError(t, relay.Process.Signal(syscall.SIGTERM))
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Refusing == "shutting down" })
	n.call(t, tokyo, "/eth/v1/builder/status", jsonType, nil).requireRefusal(t, auction.Unavailable)
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

// switchedProxy returns a URL that leads to target while on is set.
func switchedProxy(t *testing.T, target string, on *atomic.Bool) string {
	t.Helper()
	address, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if on.Load() {
			proxy.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}
