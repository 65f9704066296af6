package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// has reports whether a relay has a kind of problem.
func has(s status.Status, check string) bool {
	return slices.ContainsFunc(s.Problems, func(p status.Problem) bool { return p.Check == check })
}

// awaitProblems waits until a relay has these kinds of problem and no other. Whether its disk
// is filling depends on the machine, and whether a peer's trouble has been heard of on the moment.
func (n *network) awaitProblems(t *testing.T, relay int, checks ...string) {
	t.Helper()
	n.awaitStatus(t, relay, func(s status.Status) bool {
		return !slices.ContainsFunc(status.Checks(), func(check string) bool {
			return check != "disk_filling" && check != "peer_trouble" && has(s, check) != slices.Contains(checks, check)
		})
	})
}

// ask runs a command at a relay as its operator would, and returns what it printed and whether it succeeded.
func (n *network) ask(t *testing.T, relay int, line string) (string, bool) {
	t.Helper()
	out, err := newShell(t).command(append(strings.Fields(line), "--admin", n.Relays()[relay].AdminURL())...).Output()
	t.Logf("$ tollgate %s\n%s", line, out)
	return string(out), err == nil
}

func (n *network) requireSays(t *testing.T, relay int, line string, succeeds bool, pattern string) {
	t.Helper()
	out, succeeded := n.ask(t, relay, line)
	require.Regexp(t, "(?s)"+pattern, out)
	require.Equal(t, succeeds, succeeded)
}

func (n *network) requireLogged(t *testing.T, relay int, text string) {
	t.Helper()
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(filepath.Join(n.Dir, n.Relays()[relay].Name, "relay.log"))
		return strings.Contains(string(log), text)
	}, time.Minute, 100*time.Millisecond)
}

// requireAlerts waits until exactly these alerts fire.
func (n *network) requireAlerts(t *testing.T, alerts ...string) {
	t.Helper()
	n.requireAlertsAmong(t, ".*", alerts...)
}

// requireAlertsAmong scrapes every relay, until promtool shows that these are the alerts that
// match a pattern, and would fire if nothing changed for 20 minutes.
func (n *network) requireAlertsAmong(t *testing.T, pattern string, alerts ...string) {
	t.Helper()
	type object = map[string]any
	samples := []object{}
	for _, alert := range alerts {
		samples = append(samples, object{"labels": fmt.Sprintf(`{alertname="Tollgate%s"}`, alert), "value": 1})
	}
	rules, err := filepath.Abs("../deploy/alerts.yml")
	require.NoError(t, err)
	query := fmt.Sprintf(`group by (alertname) (ALERTS{alertstate="firing",alertname=~"Tollgate(%s)"})`, pattern)
	firing := object{"expr": query, "eval_time": "20m", "exp_samples": samples}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var series []object
		for _, relay := range n.Relays() {
			for name, value := range scrape(t, relay.AdminURL()) {
				name, labels, _ := strings.Cut(strings.TrimSuffix(name, "}"), "{")
				series = append(series, object{"series": fmt.Sprintf(`%s{job="tollgate",instance=%q,%s}`, name, relay.Name, labels), "values": value + "x20"})
			}
		}
		assert.NoError(c, promtool(t, "test", object{"rule_files": []string{rules}, "tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": []object{firing}}}}))
	}, 2*time.Minute, 100*time.Millisecond)
}

// promtool checks or tests rules, if it is installed. It reads JSON as the YAML that it is.
func promtool(t *testing.T, verb string, rules any) error {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Log("the alerts are not checked, as promtool is not on the PATH")
		return nil
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	text, err := json.Marshal(rules)
	if err := errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		return err
	}
	if out, err := exec.CommandContext(t.Context(), "promtool", verb, "rules", path).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// scrape returns a relay's finite samples by series, with Prometheus's own "up".
func scrape(t *testing.T, admin string) map[string]string {
	t.Helper()
	response, err := http.Get(admin + "/metrics")
	if err != nil {
		return map[string]string{"up": "0"}
	}
	defer response.Body.Close()
	samples := map[string]string{"up": "1"}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if line := lines.Text(); !strings.HasPrefix(line, "#") && !strings.HasSuffix(line, "Inf") {
			at := strings.LastIndex(line, " ")
			samples[line[:at]] = line[at+1:]
		}
	}
	return samples
}

// requireDashboardWorks checks that each of the dashboard's queries parses, and reads only metrics that some relay has.
func (n *network) requireDashboardWorks(t *testing.T) {
	t.Helper()
	text, err := os.ReadFile("../deploy/dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	exported := map[string]bool{"tollgate_certificate_expiry_timestamp_seconds": true} // a devnet has no TLS
	for _, name := range []string{"stake_runway_slots", "stake_balance_eth", "stake_free_eth", "stake_owed_eth", "wallet_takings_eth"} {
		exported["tollgate_"+name] = !n.Scenario.Chain.HasStake() // a test with a stake looks for these
	}
	for _, relay := range n.Relays() {
		for series := range scrape(t, relay.AdminURL()) {
			name, _, _ := strings.Cut(series, "{")
			exported[name] = true
		}
	}
	var rules []map[string]string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			for _, name := range regexp.MustCompile(`(tollgate|process)_\w+`).FindAllString(target.Expr, -1) {
				require.True(t, exported[name], "no relay exports %s", name)
			}
			rules = append(rules, map[string]string{"record": fmt.Sprint("query", len(rules)), "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")})
		}
	}
	require.NotEmpty(t, rules)
	require.NoError(t, promtool(t, "check", map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}}))
}

func TestEachFaultIsNamedAndRaisesItsAlert(t *testing.T) {
	var simulatorUp atomic.Bool
	simulatorUp.Store(true)
	simulator := httptest.NewServer(chain.Simulator{})
	t.Cleanup(simulator.Close)
	n := startWithSimulator(t, switchedProxy(t, simulator.URL, &simulatorUp), "chain.slot_length=2s")
	// strike runs a fault on a healthy network, and mends it.
	strike := func(fault scenario.Fault, look func()) {
		t.Helper()
		for relay := range n.Relays() {
			n.awaitProblems(t, relay)
		}
		mend, err := n.Break(t.Context(), fault)
		require.NoError(t, err)
		look()
		require.NoError(t, mend())
	}
	n.awaitProblems(t, usEast)
	n.requireSays(t, usEast, "status --all", true, `5 of 5 relays are ready.*tokyo-1 +tokyo +voter`)
	n.requireAlerts(t)

	simulatorUp.Store(false)
	n.awaitProblems(t, usEast, "simulator_down")
	n.requireSays(t, usEast, "status", false, `NOT READY: it cannot take bids\n.*FAIL  simulator_down: .* status 502`)
	n.call(t, usEast, "/eth/v1/builder/status", jsonType, nil).require(t, http.StatusOK) // proposers can still be served
	n.requireAlerts(t, "Refusing", "SimulatorDown")
	simulatorUp.Store(true)

	n.registerAll(t)
	strike(scenario.Fault{Kind: scenario.FailingDisk, Relays: []string{"tokyo", "eu-west", "eu-north"}}, func() {
		n.awaitStatus(t, usEast, func(s status.Status) bool {
			n.call(t, usEast, bidsPath, sszType, n.submission(n.nextAuction().Final(), 100).SSZ()) // a failing disk shows when it is written to
			return has(s, "too_few_disks")
		})
		n.requireSays(t, usEast, "status --all", false, `FAIL  too_few_disks: .*disk_refusing: .*Reported by [^\n]*tokyo-1`)
		n.requireAlerts(t, "Refusing", "DiskRefusing")
		n.requireLogged(t, usEast, "problem: cannot_deliver")
		n.call(t, usEast, "/eth/v1/builder/status", jsonType, nil).requireRefusal(t, auction.Unavailable)
	})

	skew := scenario.Fault{Kind: scenario.ClockOffset, Relays: []string{"eu-west"}}
	skew.By.Duration = -time.Minute
	strike(skew, func() {
		n.awaitProblems(t, euWest, "clock_out")
		n.requireSays(t, usEast, "status --all", true, `clock_out: this relay's clock is 1m0s behind\n +Reported by eu-west-1\.`)
		n.requireAlerts(t, "ClockOut")
	})

	strike(scenario.Fault{Kind: scenario.Cut, Relays: []string{"tokyo"}}, func() {
		n.requireLogged(t, usEast, "region tokyo is out of reach")
		n.requireSays(t, usEast, "status --all", false, `tokyo-1 +tokyo +NO ANSWER.*region tokyo is out of reach`)
		n.requireSays(t, tokyo, "status", false, `FAIL  refusing: this relay cannot reach a majority of regions.*cut_off: .*this relay's own link`)
		n.requireAlerts(t, "Refusing", "VoterDown")
	})
	n.requireLogged(t, usEast, "resolved: region_unreachable")

	strike(scenario.Fault{Kind: scenario.FeedStall, Relays: []string{"all"}}, func() {
		n.requireLogged(t, usEast, "problem: no_beacon_node")
		n.requireSays(t, usEast, "status", false, `FAIL  no_beacon_node: .*beacon_node_down: .*it sends no payload attributes, and has stalled`)
		n.call(t, usEast, "/eth/v1/builder/status", jsonType, nil).requireRefusal(t, auction.Unavailable)
		n.requireAlerts(t, "Refusing", "BeaconNodeDown")
	})
}

func TestOnlyASlotThatTheNetworkMissedPages(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=3s")
	story := func(slot auction.Slot) (s slots.Story) {
		out, _ := n.ask(t, euNorth, fmt.Sprintf("slot %d --json", slot))
		require.NoError(t, json.Unmarshal([]byte(out), &s))
		return s
	}
	n.breakNow(t, scenario.Kill, "us-west-1")

	sold := n.nextAuction().Final()
	n.bid(t, usEast, sold, 2e17)
	time.Sleep(settleTime)
	n.propose(t, euWest, sold, n.header(t, tokyo, sold))
	n.requireSays(t, euNorth, fmt.Sprint("slot ", sold.Attributes.Slot), true, `is DELIVERED: .*No answer from us-west-1.*`+
		`0\.2 ETH from .*reached us-east-1 at .*granted .*saved .*became the best .*Requests for a header.* 127\.0\.0\.0/24 .* at tokyo-1,.*Signed blocks.* at eu-west-1,`)

	// The proposer takes another relay's block, and sends it here too. With a voter down, nobody can be sure that it is not ours.
	elsewhere := n.nextAuction().Final()
	n.bid(t, usEast, elsewhere, 100)
	sleepUntil(n.eth.SlotStart(elsewhere.Attributes.Slot))
	theirs := n.header(t, tokyo, elsewhere)
	theirs.Message.Header.BlockHash[0]++
	foreign := theirs.SignBlock(n.eth, elsewhere.Attributes)
	require.NotEqual(t, http.StatusOK, n.call(t, tokyo, blocksV1, jsonType, foreign.JSON()).status)

	late := n.nextAuction().Final()
	n.bid(t, usEast, late, 100)
	time.Sleep(settleTime)
	header := n.header(t, tokyo, late)
	sleepUntil(n.eth.SlotStart(late.Attributes.Slot).Add(n.eth.SlotDuration / 2))
	n.call(t, tokyo, blocksV1, jsonType, header.SignBlock(n.eth, late.Attributes).JSON()).requireRefusal(t, auction.TooLate)
	require.Equal(t, slots.Unsold, story(elsewhere.Attributes.Slot).Outcome)

	n.requireLogged(t, tokyo, fmt.Sprintf("slot %d was missed: the proposer was late", late.Attributes.Slot))
	samples := scrape(t, n.Relays()[tokyo].AdminURL())
	require.Equal(t, "1", samples[`tollgate_slots_total{outcome="missed"}`])
	n.requireAlerts(t, "Down", "VoterDown")
	n.requireSays(t, usEast, "slot", true, fmt.Sprintf(`%d +missed +test-0 won with [\d.]+ ETH +the proposer was late: the signed block reached tokyo-1 at \+1\.\d+ s`, late.Attributes.Slot))
	n.requireSays(t, usEast, "slot 999999", true, "is UNKNOWN")
	n.requireDashboardWorks(t)

	// A timely block that meets a network with no quorum is another matter.
	stranded := n.nextAuction().Final()
	n.bid(t, usEast, stranded, 100)
	time.Sleep(settleTime)
	header = n.header(t, tokyo, stranded)
	n.breakNow(t, scenario.Kill, "eu-west-1", "eu-north-1")
	n.call(t, tokyo, blocksV1, jsonType, header.SignBlock(n.eth, stranded.Attributes).JSON()).requireRefusal(t, auction.Unavailable)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return has(s, "slot_missed") })
	n.requireAlerts(t, "DeliveryFailed", "Down", "Refusing", "VoterDown")
}

func TestTroubleThatStopsNoRelayIsStillNamed(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=2s", "network.relays_in={us-east=2, eu-west=2, tokyo=2}")
	const voter, follower = 0, 1
	// bidUntil bids in every slot until a voter has the problem for that reason. A busy machine can give a slot's one bid another.
	bidUntil := func(check, reason, query string) {
		t.Helper()
		n.awaitStatus(t, voter, func(s status.Status) bool {
			if slices.ContainsFunc(s.Problems, func(p status.Problem) bool { return p.Check == check && strings.Contains(p.Detail, reason) }) {
				return true
			}
			n.call(t, voter, bidsPath+query, sszType, n.submission(n.nextAuction().Final(), 100).SSZ())
			return false
		})
	}
	bidUntil("bids_refused", "cancellations_disabled", "?cancellations=1") // as rbuilder does before it consents to firm bids
	n.requireSays(t, follower, "status --all", true, `^8 of 8 relays are ready, and the co-op has problems: [^\n]*bids_refused.*with cancellations_disabled`)

	slow := scenario.Fault{Kind: scenario.SlowDisk, Relays: []string{"all"}}
	slow.By.Duration = 600 * time.Millisecond
	mend, err := n.Break(t.Context(), slow)
	require.NoError(t, err)
	bidUntil("bids_slow", "", "")
	require.NoError(t, mend())

	n.breakNow(t, scenario.Kill, "tokyo-2")
	restart := n.breakNow(t, scenario.Kill, "eu-west-2")
	path := filepath.Join(n.Dir, "eu-west-2", "relay.toml")
	settings, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, regexp.MustCompile(`(?m)^retention.*`).ReplaceAll(settings, []byte(`retention = "3d"`)), 0o600))
	require.NoError(t, restart())
	n.awaitProblems(t, voter, "follower_down", "settings_differ")
	n.requireSays(t, voter, "status", true, "no answer comes from tokyo-2 in tokyo.*`retention` is .* here, but 72h0m0s at eu-west-2")
	n.requireLogged(t, follower, "follower_down is reported by")
	n.requireAlerts(t, "Down", "FollowerDown", "RelaysDiffer")
}

func TestALinkThatIsCutOneWayIsNamedWithItsDirection(t *testing.T) {
	n := startNetwork(t)
	_, err := n.Break(t.Context(), scenario.Fault{Kind: scenario.CutOneWay, Relays: []string{"tokyo"}, Others: []string{"eu-west"}})
	require.NoError(t, err)
	n.requireLogged(t, tokyo, "packets from tokyo do not arrive in eu-west")
	n.awaitStatus(t, euWest, func(s status.Status) bool { return s.Regions[tokyo].Fresh && !has(s, "link_cut") })
}
