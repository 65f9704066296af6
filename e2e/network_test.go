package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// The default scenario's relays, one a region.
const (
	usEast = iota
	usWest
	euWest
	euNorth
	tokyo
)

const (
	// settleTime is how long after its acknowledgement a bid is owed to every proposer.
	settleTime = 400 * time.Millisecond
	// patience is how long a client repeats a request that gets a passing refusal.
	patience   = 2 * time.Second
	validators = 4

	sszType  = "application/octet-stream"
	jsonType = "application/json"
	blocksV1 = "/eth/v1/builder/blinded_blocks"
	blocksV2 = "/eth/v2/builder/blinded_blocks"
	bidsPath = "/relay/v1/builder/blocks"

	registerPath = "/eth/v1/builder/validators"
)

// network is a devnet with no load, for a test that plays the clients itself.
type network struct {
	*devnet.Devnet
	eth *eth.Network
	// transport is nil for the default.
	transport http.RoundTripper
	// laterFork is named in requests, once the chain has left its first.
	laterFork string
	// mayExitWith is the only reason for which a relay may end by itself.
	mayExitWith string
}

// startNetwork starts five relays on a quiet chain. Overrides are as for --set.
func startNetwork(t testing.TB, overrides ...string) *network {
	t.Helper()
	return startWithSimulator(t, "", overrides...)
}

func startWithSimulator(t testing.TB, simulator string, overrides ...string) *network {
	t.Helper()
	return startScenario(t, quietScenario(t, overrides...), simulator)
}

func quietScenario(t testing.TB, overrides ...string) *scenario.Scenario {
	t.Helper()
	quiet := []string{"chain.reorg_rate=0", "traffic.blobs=0", fmt.Sprint("chain.validators=", validators)}
	s, err := scenario.Load("default", append(quiet, overrides...)...)
	require.NoError(t, err)
	return s
}

func startScenario(t testing.TB, s *scenario.Scenario, simulator string) *network {
	t.Helper()
	n := layOut(t, s, simulator)
	n.start(t)
	return n
}

func (n *network) start(t testing.TB) {
	t.Helper()
	awaitTurnToStart()
	require.NoError(t, n.Start())
	n.eth = n.Plan.Network()
}

// layOut writes a network's files, and starts nothing.
func layOut(t testing.TB, s *scenario.Scenario, simulator string) *network {
	t.Helper()
	if test, ok := t.(*testing.T); ok && s.HasBlobs() {
		reserve(test, busyCores)
	} else if ok {
		sideBySide(test)
	}
	executable := checked
	if s.HasBlobs() {
		executable = binary
		chain.LoadProofLibrary()
	}
	d, err := devnet.New(t.Context(), devnet.Options{
		Scenario: s, Seed: 1, Binary: executable, Dir: t.TempDir(), Recorder: history.InMemory(), Out: t.Output(),
		Simulator: simulator,
	})
	require.NoError(t, err)
	n := &network{Devnet: d}
	t.Cleanup(func() {
		if err := d.Close(); err != nil && n.mayExitWith != "" {
			assert.ErrorContains(t, err, n.mayExitWith)
		} else {
			assert.NoError(t, err)
		}
		showLogsOnFailure(t, d.Dir)
	})
	return n
}

func showLogsOnFailure(t testing.TB, dir string) {
	t.Helper()
	if !t.Failed() {
		return
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "*", "relay.log"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		t.Logf("%s:\n%s", path, text)
	}
}

// startRegistered is startNetwork with every validator registered.
func startRegistered(t testing.TB, overrides ...string) *network {
	t.Helper()
	n := startNetwork(t, overrides...)
	n.registerAll(t)
	return n
}

func (n *network) registerAll(t testing.TB) {
	t.Helper()
	var body []byte
	for i := range validators {
		body = ethtest.Registration(n.eth, i, time.Now()).Append(body)
	}
	n.insist(t, usEast, registerPath, sszType, body).require(t, http.StatusOK)
}

// nextAuction waits until just after the next auction opens.
func (n *network) nextAuction() *chain.Slot {
	for number := n.eth.SlotAt(time.Now()) + 1; ; number++ {
		slot := n.Plan.Slot(number)
		if opens := slot.Parents[0].Announced; opens.After(time.Now()) {
			sleepUntil(opens.Add(200 * time.Millisecond))
			return slot
		}
	}
}

func sleepUntil(t time.Time) { time.Sleep(time.Until(t)) }

// newBid returns a valid bid from the first builder.
func (n *network) newBid(on *chain.Parent, wei uint64) ethtest.Bid {
	return ethtest.NewBid(n.eth, on.Attributes, ethtest.Builder(0), auction.Wei(wei))
}

func (n *network) body(slot auction.Slot, blobs int) ethtest.Body {
	fork, _ := n.eth.ForkAt(slot)
	return ethtest.NewBody(fork, uint64(slot), 20_000, blobs)
}

func (n *network) submission(on *chain.Parent, wei uint64) ethtest.Submission {
	return n.newBid(on, wei).Submit(n.body(on.Attributes.Slot, 0))
}

// bid gets a bid acknowledged, and returns its block hash.
func (n *network) bid(t testing.TB, relay int, on *chain.Parent, wei uint64) auction.Hash {
	t.Helper()
	s := n.submission(on, wei)
	n.insist(t, relay, bidsPath, sszType, s.SSZ()).require(t, http.StatusOK)
	return s.Trace.BlockHash
}

func headerPath(on *chain.Parent) string {
	return fmt.Sprintf("/eth/v1/builder/header/%d/%s/%s", on.Attributes.Slot, on.Attributes.ParentHash, on.Attributes.Proposer)
}

// header gets a header, and checks it as mev-boost would.
func (n *network) header(t testing.TB, relay int, on *chain.Parent) ethtest.Header {
	t.Helper()
	answer := n.insist(t, relay, headerPath(on), sszType, nil)
	answer.require(t, http.StatusOK)
	header, err := ethtest.ParseHeader(answer.body, true)
	require.NoError(t, err)
	require.NoError(t, header.Check(n.eth, auction.PublicKey(n.Roster.Relays[relay].SigningKey), on.Key()))
	return header
}

// propose signs a header once its slot has begun, and requires that the relay
// returns the payload and that a beacon node has accepted the block.
func (n *network) propose(t testing.TB, relay int, on *chain.Parent, header ethtest.Header) {
	t.Helper()
	sleepUntil(n.eth.SlotStart(on.Attributes.Slot))
	answer := n.insist(t, relay, blocksV1, jsonType, header.SignBlock(n.eth, on.Attributes).JSON())
	answer.require(t, http.StatusOK)
	require.Contains(t, string(answer.body), fmt.Sprintf(`"block_hash":"%s"`, header.BlockHash()))
	n.requirePublished(t, header.BlockHash())
}

func (n *network) requirePublished(t testing.TB, blockHash auction.Hash) {
	t.Helper()
	for _, p := range n.Recorder.History().Publications {
		if p.BlockHash == history.Hash(blockHash) {
			require.Empty(t, p.Rejected)
			return
		}
	}
	require.Fail(t, "no beacon node received the block")
}

func (n *network) breakNow(t testing.TB, kind scenario.Kind, relays ...string) devnet.Heal {
	t.Helper()
	heal, err := n.Break(t.Context(), scenario.Fault{Kind: kind, Relays: relays})
	require.NoError(t, err)
	return heal
}

// answer is a relay's HTTP response.
type answer struct {
	status int
	body   []byte
}

// call posts a body, or gets if there is none.
func (n *network) call(t testing.TB, relay int, path, contentType string, body []byte) answer {
	t.Helper()
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, n.Relays()[relay].URL+path, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Accept", contentType)
	request.Header.Set("Eth-Consensus-Version", cmp.Or(n.laterFork, n.Scenario.Chain.Fork))
	return n.do(t, request)
}

func (n *network) do(t testing.TB, request *http.Request) answer {
	t.Helper()
	response, err := (&http.Client{Timeout: 10 * time.Second, Transport: n.transport}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return answer{response.StatusCode, body}
}

// insist repeats a call that gets 503, as a relay on a busy machine may answer.
func (n *network) insist(t testing.TB, relay int, path, contentType string, body []byte) answer {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if a := n.call(t, relay, path, contentType, body); a.status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return a
		}
	}
}

func (a answer) require(t testing.TB, status int) {
	t.Helper()
	require.Equal(t, status, a.status, "%.300s", a.body)
}

// requireRefusal requires the spec's JSON error, naming the cause.
func (a answer) requireRefusal(t testing.TB, cause auction.Code) {
	t.Helper()
	var refusal struct {
		Code    int          `json:"code"`
		Message string       `json:"message"`
		Reason  auction.Code `json:"reason"`
	}
	require.NoError(t, json.Unmarshal(a.body, &refusal), "status %d: %.300q", a.status, a.body)
	require.Equal(t, cause, refusal.Reason, refusal.Message)
	require.NotEqual(t, http.StatusOK, a.status)
	require.Equal(t, a.status, refusal.Code)
	require.Equal(t, cause == auction.Stored || cause == auction.Replaced, refusal.Message == "")
}
