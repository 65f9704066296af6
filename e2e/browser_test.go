package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/ops/live"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func findChromium(t *testing.T) string {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	if _, missing := os.Stat("browser/node_modules"); err != nil || missing != nil {
		t.Skip("this needs chromium on the PATH, and `npm ci --prefix e2e/browser`")
	}
	return chromium
}

func visit(t *testing.T, chromium, url string, steps ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), "node", append([]string{"browser/visit.js", chromium, url, t.ArtifactDir()}, steps...)...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	return command
}

func TestAnOrphanedBlockIsNotShownAsDeliveredOnceItsRecordsAreLost(t *testing.T) {
	chromium := findChromium(t)
	n := startRegistered(t, `chain.events=[{kind="late_head", slot=3, at="1s"}]`)
	sold := n.Plan.Slot(2).Final()
	sleepUntil(sold.Announced)
	n.bid(t, euWest, sold, 1e17)
	time.Sleep(settleTime)
	n.propose(t, euWest, sold, n.header(t, tokyo, sold))
	sleepUntil(n.eth.SlotStart(4))
	n.requireSays(t, usEast, "slot 2", true, "is MISSED")

	n.restartAll(t, func(dir string) { require.NoError(t, os.RemoveAll(filepath.Join(dir, "data", "slots"))) })
	n.awaitReady(t, usEast)
	visit := visit(t, chromium, n.Relays()[usEast].AdminURL(),
		"#winners span:text-is('published')", "click=#winners a[href='slots/2']", "text=remembers whether the next slot built on it")
	require.NoError(t, visit.Run())
}

func TestTheLivePageAndASlotsPageOnADesktopAndAPhone(t *testing.T) {
	chromium := findChromium(t)
	const markup = "<b>bold</b>"
	n := startRegistered(t, `chain.events=[{kind="reorg", slot=2, at="-1500ms"}]`)
	n.builders(t, usEast, "add %s --name %s", firstBuilder.Public(), markup)
	visit := visit(t, chromium, n.Relays()[usEast].AdminURL(),
		"#state.good", "#map .link.good", ".bad .climb", ".good .climb", "#winners td:text-is('"+markup+"')", ".rounds .good",
		"click=h1", "#state.warn", "#map .link.bad", "#problems :text('link_cut')", "#links :text('no packets pass either way between')",
		"click=#winners a[href='slots/2']", "h1:text-is('Slot 2: "+markup+" won with 0.1 ETH')", "h2:text('Signed blocks')",
		"click=a[rel=prev]", "h1:text('Slot 1:')",
		"click=text=Recent slots", "a[href='slots/2']",
		"click=text=Live page", "#vitals dd")
	require.NoError(t, visit.Start())

	slot := n.Plan.Slot(2)
	for _, parent := range slot.Parents {
		sleepUntil(parent.Announced)
		n.bid(t, euWest, parent, 1e17)
	}
	time.Sleep(settleTime)
	n.propose(t, euWest, slot.Final(), n.header(t, tokyo, slot.Final()))
	// The cut waits until both browsers have seen a healthy network.
	require.Eventually(t, func() bool {
		shots, _ := filepath.Glob(filepath.Join(t.ArtifactDir(), "*-1.png"))
		return len(shots) == 2
	}, 2*time.Minute, 100*time.Millisecond)
	_, err := n.Break(t.Context(), scenario.Fault{Kind: scenario.Cut, Relays: []string{"tokyo"}, Others: []string{"us-east"}})
	require.NoError(t, err)
	require.NoError(t, visit.Wait())
}

func TestTheMapOfNineRegionsWithLongNamesSaysWhichLinksAreCutOrSlow(t *testing.T) {
	chromium := findChromium(t)
	regions := strings.Fields("north-america-east-ashburn europe-central-frankfurt asia-pacific-northeast-tokyo south-america-sao-paulo " +
		"africa-south-johannesburg oceania-southeast-sydney middle-east-central-dubai europe-north-helsinki north-america-west-oregon")
	reserve(t, 2*checkedCores)
	s := quietScenario(t)
	s.Network.Regions, s.Network.RoundTripMs = regions, map[string]map[string]int{}
	for i, a := range regions {
		s.Network.RoundTripMs[a] = map[string]int{}
		for j, b := range regions[:i] {
			s.Network.RoundTripMs[a][b] = 30 + 10*(i-j)
		}
	}
	n := startScenario(t, s, "")
	for _, fault := range []scenario.Fault{
		{Kind: scenario.CutOneWay, Relays: regions[2:3], Others: regions[6:7]},
		{Kind: scenario.Degrade, Relays: regions[:1], Others: regions[3:4], By: tomlfile.Duration{Duration: 200 * time.Millisecond}},
		{Kind: scenario.Kill, Relays: regions[8:]},
	} {
		_, err := n.Break(t.Context(), fault)
		require.NoError(t, err)
	}
	require.NoError(t, visit(t, chromium, n.Relays()[0].AdminURL(),
		fmt.Sprintf("#links .bad:has-text('not known yet'):has-text('%s')", regions[2]),
		fmt.Sprintf("#links .bad:has-text('packets from %s do not arrive in %s')", regions[2], regions[6]),
		fmt.Sprintf("#links .warn:has-text('%s'):has-text('%s')", regions[0], regions[3]),
		fmt.Sprintf("steady=#links .bad:has-text('no answer from'):has-text('%s')", regions[8]),
		"#map .tip.bad", "#map .link.warn", fmt.Sprintf("#map td:text-is('%s')", regions[4])).Run())
}

func TestThePageHoldsItsStateWhileARelayIsReadyOnlyNowAndThen(t *testing.T) {
	chromium := findChromium(t)
	sideBySide(t)
	mux := http.NewServeMux()
	mux.Handle("/", live.Files())
	mux.HandleFunc("/status", func(w http.ResponseWriter, r *http.Request) {
		s := status.Status{Problems: status.Health{{Check: status.Refusing, Detail: "no majority", Stops: status.Jobs}}}
		// A browser is told that the relay is ready for a second after each time that it is told otherwise.
		if _, err := r.Cookie("refused"); err == nil {
			s = status.Status{Ready: true, Problems: status.Health{}}
		} else {
			http.SetCookie(w, &http.Cookie{Name: "refused", MaxAge: 1, Value: "yes"})
		}
		status.WriteJSON(w, s)
	})
	relay := httptest.NewServer(mux)
	defer relay.Close()
	require.NoError(t, visit(t, chromium, relay.URL, "steady=body:has(#state.bad):has(#problems .bad)").Run())
}

func TestThePageDoesNotCallARelaySilentBesideItsAnswer(t *testing.T) {
	chromium := findChromium(t)
	sideBySide(t)
	mux := http.NewServeMux()
	mux.Handle("/", live.Files())
	mux.HandleFunc("/status", func(w http.ResponseWriter, r *http.Request) {
		// A browser gets answers for two seconds after each empty one.
		if _, err := r.Cookie("failed"); err != nil {
			http.SetCookie(w, &http.Cookie{Name: "failed", MaxAge: 2, Value: "yes"})
			return
		}
		status.WriteJSON(w, status.Status{Ready: true, Problems: status.Health{}})
	})
	relay := httptest.NewServer(mux)
	defer relay.Close()
	require.NoError(t, visit(t, chromium, relay.URL, "logs=SyntaxError: Unexpected end of JSON input", "#state.good").Run())
}

func TestThePageShowsWhatWasSoldAndWarnsOfACutTowardsItsRelay(t *testing.T) {
	chromium := findChromium(t)
	sideBySide(t)
	regions := func(detoured bool) []status.Region {
		return []status.Region{
			{Name: "here", Fresh: true, Staleness: new(status.Millis), Voters: 1, VotersUp: 1, Detoured: detoured},
			{Name: "there", Fresh: true, Staleness: new(status.Millis), Voters: 1, VotersUp: 1},
		}
	}
	type object = map[string]any
	mux := http.NewServeMux()
	mux.Handle("/", live.Files())
	for path, body := range map[string]object{
		"/status": {
			"region": "here", "ready": true, "problems": []object{}, "regions": regions(false), "staleness_ms": 0,
			"beacon_nodes": []object{}, "validators": 0, "disk": object{"writable": true},
		},
		"/live": {
			"now": 40000, "genesis": 0, "slot_ms": 12000, "closed": 3,
			"climbs": []object{
				{"slot": 1, "parent": "0x01", "steps": [][]int{}},
				{"slot": 2, "parent": "0x02", "steps": [][]int{{23000, 5}, {24500, 6}}},
				{"slot": 3, "parent": "0x03", "steps": [][]int{{35000, 7}}, "abandoned": 39000},
			},
			"winners": []object{{"slot": 2, "block": "0x03", "builder": "acme", "ether": 5, "num_tx": 1}},
			"looks":   []object{{"relay": "bo", "region": "there", "regions": regions(true)}},
		},
	} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { status.WriteJSON(w, body) })
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	require.NoError(t, visit(t, chromium, server.URL, "#past figure:has-text('slot 1'):has-text('no bid seen')",
		"#past figure:has-text('slot 2'):has-text('5.000 ETH')", "#past figure:has-text('slot 3'):has-text('best 7.000 ETH')",
		"#links .bad", "steady=#state.warn").Run())
}

// Loss at this end makes a far region fall out of step now and then, though nothing is wrong there.
func TestOnlyARegionThatIsOutOfReachIsRed(t *testing.T) {
	chromium := findChromium(t)
	sideBySide(t)
	mux := http.NewServeMux()
	mux.Handle("/", live.Files())
	mux.HandleFunc("/live", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"now":1000,"genesis":0,"slot_ms":12000,"closed":0,"climbs":[]}`)
	})
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"name":"ada","region":"here","problems":[],"staleness_ms":90,"beacon_nodes":[],"validators":1,"disk":{},"regions":[
			{"name":"here","fresh":true,"staleness_ms":0,"round_trip_ms":0,"voters":1,"voters_up":1},
			{"name":"late","staleness_ms":500,"round_trip_ms":150,"voters":1,"voters_up":1,"loss":{"share":0.4}},
			{"name":"gone","staleness_ms":5000,"round_trip_ms":80,"voters":1,"voters_up":0}]}`)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	require.NoError(t, visit(t, chromium, server.URL, "#map g.good:has-text('here')", "#map g.bad:has-text('gone')", "#map g.warn:has-text('late')").Run())
}
