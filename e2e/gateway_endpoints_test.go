package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

const (
	dutiesPath = "/relay/v1/builder/validators"
	// longPatience outlasts several slots, and whatever a busy machine does to them.
	longPatience = time.Minute
)

// gatewayTo starts an authorized gateway, and waits for its streams.
func (n *network) gatewayTo(t *testing.T, sendTo int, relays ...int) *builderMachine {
	t.Helper()
	m, args := &builderMachine{dir: t.TempDir()}, []string{"--send-to", fmt.Sprint(sendTo)}
	for _, relay := range relays {
		args = append(args, "--relay", n.Relays()[relay].URL)
	}
	m.withKey(t, "authorize")
	m.startGateway(t, args...)
	m.awaitStatus(t, " ms ", len(relays))
	return m
}

func (m *builderMachine) url() string { return "http://" + m.listen }

// ask posts a body, or gets if it is nil.
func ask(t testing.TB, url string, headers webtest.Headers, body io.Reader) answer {
	t.Helper()
	method := http.MethodPost
	if body == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	return do(t, request)
}

func do(t testing.TB, request *http.Request) answer {
	t.Helper()
	response, err := (&http.Client{Timeout: longPatience}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return answer{response.StatusCode, text}
}

// isUntimely reports whether a refusal says only that the machine was slow, or the auction not open.
func (a answer) isUntimely() bool {
	var refusal builder.RefusedError
	untimely := []auction.Code{auction.Unavailable, auction.UploadTimedOut, auction.UnknownParent, auction.AuctionClosed, auction.PastSlot}
	return json.Unmarshal(a.body, &refusal) == nil && slices.Contains(untimely, refusal.Code)
}

// inAnAuction sends a request for the latest auction, and again while it is untimely.
func (n *network) inAnAuction(t *testing.T, send func(*chain.Parent) answer) answer {
	t.Helper()
	for deadline := time.Now().Add(longPatience); ; time.Sleep(100 * time.Millisecond) {
		if a := send(n.Plan.Slot(n.eth.SlotAt(time.Now()) + 1).Final()); !a.isUntimely() || time.Now().After(deadline) {
			return a
		}
	}
}

// saveThrough has a gateway save a bid, which it returns.
func (n *network) saveThrough(t *testing.T, m *builderMachine, encoding string, gweis uint64, blobs int) (bid ethtest.Submission) {
	t.Helper()
	n.inAnAuction(t, func(on *chain.Parent) answer {
		fork, _ := n.eth.ForkAt(on.Attributes.Slot)
		bid = n.newBid(on, gweis*gwei).Submit(ethtest.NewBody(fork, 1, 20_000, blobs))
		e := webtest.EncodingsOf(t, bid.SSZ(), bid.JSON())[encoding]
		return ask(t, m.url()+bidsPath, e.Headers, bytes.NewReader(e.Body))
	}).require(t, http.StatusOK)
	return bid
}

// watchTop subscribes to top bids. The result reports whether a bid has been among them, with its coinbase.
func (m *builderMachine) watchTop(t *testing.T) (shown func(ethtest.Submission) bool) {
	t.Helper()
	tops, _, err := websocket.Dial(t.Context(), m.url()+"/relay/v1/builder/top_bid", nil) //nolint:bodyclose // The socket owns it.
	require.NoError(t, err)
	var blocks sync.Map
	go func() {
		for _, frame, err := tops.Read(t.Context()); err == nil; _, frame, err = tops.Read(t.Context()) {
			blocks.Store(auction.Hash(frame[24:56]), eth.Address(frame[136:156]))
		}
	}()
	return func(bid ethtest.Submission) bool {
		coinbase, _ := blocks.Load(bid.Trace.BlockHash)
		return coinbase == eth.Address(bid.Trace.Builder[:])
	}
}

// bidUntilShown saves rising bids through a gateway, until one of them comes back as a top bid.
func (n *network) bidUntilShown(t *testing.T, m *builderMachine, gweis uint64, shown func(ethtest.Submission) bool) {
	t.Helper()
	var bids []ethtest.Submission
	for deadline := time.Now().Add(longPatience); !slices.ContainsFunc(bids, shown); gweis++ {
		require.True(t, time.Now().Before(deadline), "no top bid came")
		bids = append(bids, n.saveThrough(t, m, "ssz", gweis, 0))
	}
}

func (m *builderMachine) requireDuties(t *testing.T, n *network) {
	t.Helper()
	proposer := ethtest.Registration(n.eth, 0, time.Now()).Validator.String()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.Contains(c, string(ask(t, m.url()+dutiesPath, nil, nil).body), proposer)
	}, longPatience, 100*time.Millisecond)
}

func TestAGatewayTakesEveryEncodingInEveryFork(t *testing.T) {
	t.Parallel()
	for _, fork := range []eth.Fork{eth.Electra, eth.Fulu, eth.Gloas} {
		t.Run(fork.String(), func(t *testing.T) {
			n := startRegistered(t, "chain.fork="+fork.String(), "traffic.blobs=1", "chain.slot_length=6s")
			m := n.gatewayTo(t, 1, usEast)
			m.requireDuties(t, n)
			for i, encoding := range []string{"ssz", "ssz gzip", "json", "json gzip"} {
				bid := n.saveThrough(t, m, encoding, uint64(100+i), 1)
				require.EventuallyWithT(t, func(c *assert.CollectT) {
					saved, err := builder.Dialer{}.SavedBid(t.Context(), n.Relays()[tokyo].URL, ethtest.Builder(0), bid.Trace.Slot, bid.Trace.BlockHash)
					require.NoError(c, err)
					assert.True(c, bytes.Equal(bid.SSZ(), saved), encoding)
				}, longPatience, 100*time.Millisecond)
			}
			require.Contains(t, string(ask(t, m.url()+"/metrics", nil, nil).body), `tollgate_gateway_bid_seconds_count{outcome="saved"} 4`+"\n")
			n.bidUntilShown(t, m, 1000, m.watchTop(t))
		})
	}
}

func TestAGatewayBidsInTwoRegionsAndGoesRoundASilentRelay(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	m := n.gatewayTo(t, 2, usEast, euWest, usWest)
	shown := m.watchTop(t)
	// metric returns the value that a series has for a relay.
	metric := func(name string, relay int) string {
		_, host, _ := strings.Cut(n.Relays()[relay].URL, "//")
		host = host[strings.Index(host, "@")+1:]
		for line := range strings.Lines(string(ask(t, m.url()+"/metrics", nil, nil).body)) {
			if strings.HasPrefix(line, "tollgate_gateway_"+name+"{") && strings.Contains(line, host+`"`) {
				return strings.Fields(line)[1]
			}
		}
		return ""
	}
	awaitLink := func(up string) {
		require.Eventually(t, func() bool { return metric("link_up", usEast) == up }, longPatience, 100*time.Millisecond)
	}
	n.bidUntilShown(t, m, 1000, shown)
	var used []int
	for _, relay := range []int{usEast, euWest, usWest} {
		if metric("offers_total", relay) != "0" {
			used = append(used, relay)
		}
	}
	require.GreaterOrEqual(t, len(used), 2)

	thaw := n.breakNow(t, scenario.Freeze, n.Relays()[usEast].Name)
	n.bidUntilShown(t, m, 2000, shown)
	m.requireDuties(t, n)
	awaitLink("0")
	require.NoError(t, thaw())
	awaitLink("1")
}

func TestAGatewayRefusesInTheRelaysWords(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	m := n.gatewayTo(t, 1, usEast)
	// both requires one answer from the gateway and from its relay, and returns it.
	both := func(headers webtest.Headers, body func(*chain.Parent) []byte) answer {
		t.Helper()
		return n.inAnAuction(t, func(on *chain.Parent) answer {
			sent := body(on)
			through := ask(t, m.url()+bidsPath, headers, bytes.NewReader(sent))
			direct := ask(t, n.Relays()[usEast].URL+bidsPath, headers, bytes.NewReader(sent))
			if direct.isUntimely() {
				return direct
			} else if !through.isUntimely() {
				require.JSONEq(t, string(direct.body), string(through.body))
			}
			return through
		})
	}
	valid := func(on *chain.Parent) []byte { return n.submission(on, 100).SSZ() }
	both(webtest.SendGzipSSZ, valid).requireRefusal(t, auction.Malformed)
	both(webtest.SendJSON, valid).requireRefusal(t, auction.Malformed)
	both(webtest.SendSSZ, func(on *chain.Parent) []byte { return valid(on)[:10_000] }).requireRefusal(t, auction.Malformed)
	both(webtest.SendSSZ, func(on *chain.Parent) []byte {
		body := valid(on)
		body[10_000]++
		return body
	}).requireRefusal(t, auction.BadPayload)
	ask(t, m.url()+bidsPath, webtest.SendSSZ, bytes.NewReader(make([]byte, payload.MaxBytes+1))).requireRefusal(t, auction.TooLarge)

	saved := n.saveThrough(t, m, "ssz", 100, 0)
	future := n.submission(n.Plan.Slot(saved.Trace.Slot+20).Final(), 100)
	for words, bid := range map[string]ethtest.Submission{"payload attributes not (yet) known": future, "submission for past slot": saved} {
		require.Eventually(t, func() bool {
			return bytes.Contains(ask(t, m.url()+bidsPath, webtest.SendSSZ, bytes.NewReader(bid.SSZ())).body, []byte(`"message":"`+words+`"`))
		}, longPatience, 200*time.Millisecond, words)
	}
}
