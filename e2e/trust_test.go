package e2e

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// builders runs `tollgate builders` at a relay.
func (n *network) builders(t *testing.T, relay int, line string, args ...any) string {
	t.Helper()
	sh := &shell{t: t, dir: filepath.Join(n.Dir, n.Relays()[relay].Name), temp: t.TempDir()}
	return sh.run("builders --config relay.toml " + fmt.Sprintf(line, args...))
}

func TestAnUnsimulatedBuilderMustPayAndStayUnderItsCap(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=4s")
	stranger := ethtest.Builder(9999)
	offer := func(wei uint64, change func(*ethtest.Bid)) answer {
		parent := n.nextAuction().Final()
		bid := n.newBid(parent, wei)
		change(&bid)
		return n.insist(t, usEast, bidsPath, sszType, bid.Submit(n.body(parent.Attributes.Slot, 0)).SSZ())
	}
	offer(1e18, func(b *ethtest.Bid) { b.Payment = ethtest.Transaction(1, 200) }).requireRefusal(t, auction.BadPayload)
	offer(1e18+1, func(*ethtest.Bid) {}).requireRefusal(t, auction.BuilderNotAllowed)

	listed := n.awaitStatus(t, usEast, func(status.Status) bool { return true }).Builders.Listed
	require.Contains(t, n.builders(t, tokyo, "add %s --name acme --max-bid-eth 2.5", stranger.Public()), "up to 2.5 ETH")
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Builders.Listed == listed+1 })
	offer(2.5e18, func(b *ethtest.Bid) { b.Builder = stranger }).require(t, http.StatusOK)

	require.Regexp(t, stranger.Public().String()+" +acme +BLOCKED", n.builders(t, usEast, "block acme"))
}

func TestABlockReachesEveryRelayAndOutlivesAStaleRoster(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=3s")
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	stale := sh.run("roster next")
	offerAt := func(relay int) answer {
		return n.insist(t, relay, bidsPath, sszType, n.submission(n.nextAuction().Final(), 100).SSZ())
	}

	// One relay is away while the builder is blocked.
	startTokyo := n.breakNow(t, scenario.Kill, "tokyo-1")
	n.builders(t, usEast, "block %s", firstBuilder.Public())
	require.Eventually(t, func() bool { // the command waits only for a quorum
		var report status.BuilderReport
		return status.Fetch(t.Context(), n.Relays()[usEast].AdminURL(), "/builders", &report) == nil && len(report.Differing) == 0
	}, 10*time.Second, 100*time.Millisecond)
	require.Contains(t, n.builders(t, usEast, "show"), "NO ANSWER from: tokyo-1")

	n.approve(sh, stale, usEast, usWest, euWest, euNorth)
	require.NoError(t, startTokyo())
	n.awaitRoster(t, 2, usEast, tokyo)
	n.awaitReady(t, tokyo)
	offerAt(tokyo).requireRefusal(t, auction.BuilderNotAllowed)
	require.Contains(t, n.builders(t, tokyo, "show"), "BLOCKED")

	command := fmt.Sprintf(`{"action":"unblock","builder":{"key":"%s"}}`, firstBuilder.Public())
	response, err := http.Post(n.Relays()[usWest].AdminURL()+"/builders", jsonType, strings.NewReader(command))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusForbidden, response.StatusCode, "reaching the admin listener is not enough")

	n.builders(t, usWest, "unblock %s", firstBuilder.Public())
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Builders.Blocked == 0 && len(s.Builders.Differences) == 0 })
	offerAt(tokyo).require(t, http.StatusOK)
}

func TestARelayThatMissedABlockInACutSavesNoBidOfThatBuilder(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=12s")
	parent := n.nextAuction().Final()
	n.bid(t, tokyo, parent, 100)
	better := n.submission(parent, 200).SSZ()

	heal := n.breakNow(t, scenario.Cut, "tokyo")
	n.builders(t, usEast, "block %s", firstBuilder.Public())
	time.Sleep(1500 * time.Millisecond) // long enough for the news to be lost, and too short for the list's lease to end
	require.NoError(t, heal())
	require.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, n.insist(t, tokyo, bidsPath, sszType, better).status)
	n.offerInTime(t, tokyo, n.plainBid).requireRefusal(t, auction.BuilderNotAllowed)
}

func TestARelayThatMissedABlockInACutServesNoBidOfThatBuilder(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=12s")
	parent := n.nextAuction().Final()
	n.bid(t, tokyo, parent, 100)

	heal := n.breakNow(t, scenario.Cut, "tokyo")
	n.builders(t, usEast, "block %s", firstBuilder.Public())
	time.Sleep(3500 * time.Millisecond) // long enough for a read of the list to fail
	require.NoError(t, heal())
	n.insist(t, tokyo, headerPath(parent), sszType, nil).requireRefusal(t, auction.BuilderNotAllowed)
}

func TestAnInvalidWinningBlockSuspendsItsBuilderEverywhere(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s", "chain.client=lighthouse")
	parent := n.nextAuction().Final()
	bid := n.newBid(parent, 100)
	bid.ExtraData = chain.InvalidExtraData
	n.insist(t, usEast, bidsPath, sszType, bid.Submit(n.body(parent.Attributes.Slot, 0)).SSZ()).require(t, http.StatusOK)
	sleepUntil(n.eth.SlotStart(parent.Attributes.Slot))
	signed := n.header(t, usWest, parent).SignBlock(n.eth, parent.Attributes)
	n.insist(t, usWest, blocksV1, sszType, signed.SSZ()).requireRefusal(t, auction.BlockRejected)

	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Builders.Suspended == 1 })
	require.NoError(t, n.breakNow(t, scenario.Wipe, "tokyo-1")())
	n.awaitReady(t, tokyo)
	n.insist(t, tokyo, bidsPath, sszType, n.submission(n.nextAuction().Final(), 100).SSZ()).requireRefusal(t, auction.BuilderNotAllowed)
	require.Contains(t, n.builders(t, euWest, "show"), fmt.Sprintf("SUSPENDED: its block for slot %d was invalid", parent.Attributes.Slot))

	n.builders(t, euWest, "reinstate %s", firstBuilder.Public())
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Builders.Suspended == 0 })
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

func TestASimulatorsOwnFaultCostsABuilderNothing(t *testing.T) {
	var faults atomic.Int32
	simulator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isPing := r.ContentLength < 1000; isPing || faults.Add(-1) < 0 {
			chain.Simulator{}.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32603,"message":"Internal blocking task error"}}`)
	}))
	t.Cleanup(simulator.Close)
	n := startWithSimulator(t, simulator.URL, "chain.slot_length=6s")
	n.registerAll(t)
	parent := n.nextAuction().Final()
	n.bid(t, usEast, parent, 1)

	faults.Store(2)
	n.call(t, usEast, bidsPath, sszType, n.submission(parent, 2).SSZ()).requireRefusal(t, auction.Unavailable)
	faults.Store(1)
	n.call(t, usEast, bidsPath, sszType, n.submission(parent, 2e18).SSZ()).require(t, http.StatusOK)
}

func TestABidThatFailsSimulationShowsNowhereThoughItWasStaged(t *testing.T) {
	simulator := httptest.NewServer(chain.Simulator{Delay: 700 * time.Millisecond})
	t.Cleanup(simulator.Close)
	n := startWithSimulator(t, simulator.URL, "chain.slot_length=8s")
	n.registerAll(t)
	parent := n.nextAuction().Final()
	slot := parent.Attributes.Slot
	winner := n.bid(t, usEast, parent, 100)

	bid := n.newBid(parent, 200)
	bid.ExtraData = chain.InvalidExtraData
	invalid := bid.Submit(n.body(slot+1, 0))
	client, err := builder.Dial(t.Context(), n.Relays()[usEast].URL, firstBuilder)
	require.NoError(t, err)
	defer client.Close()
	answer, err := client.Submit(t.Context(), invalid.SSZ())
	require.NoError(t, err)
	require.Equal(t, auction.SimulationFailed, answer.Code, answer.Detail)
	require.Eventually(t, func() bool { return n.disksWith(t, invalid.Payload[1].Data) >= 3 }, patience, 50*time.Millisecond, "it was staged")

	requireHidden := func() {
		t.Helper()
		for relay, r := range n.Relays() {
			require.Equal(t, []string{"100"}, n.valuesAt(t, fmt.Sprint(receivedPath, "?slot=", slot), relay))
			_, err := builder.Dialer{}.SavedBid(t.Context(), r.URL, firstBuilder, slot, invalid.Trace.BlockHash)
			require.ErrorContains(t, err, string(builder.UnknownBid))
		}
	}
	requireHidden()
	n.requireEveryRelayServes(t, parent, winner)

	// What is on a disk must not pass for valid after a restart either.
	require.NoError(t, n.breakNow(t, scenario.Kill, "us-east", "us-west", "eu-west", "eu-north", "tokyo")())
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, func(s status.Status) bool { return s.Refusing == "" && s.RepairPending == 0 })
	}
	requireHidden()
}

// disksWith counts the relays whose stores have some bytes in them.
func (n *network) disksWith(t *testing.T, data []byte) (count int) {
	t.Helper()
	for _, relay := range n.Relays() {
		found := false
		_ = filepath.WalkDir(filepath.Join(n.Dir, relay.Name), func(path string, _ fs.DirEntry, _ error) error {
			contents, _ := os.ReadFile(path) // it may be a folder, or have just gone
			found = found || bytes.Contains(contents, data)
			return nil
		})
		if found {
			count++
		}
	}
	return count
}

func TestASuspendedBuildersSavedBidIsNotServed(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s", "chain.head_after=200ms", "chain.client=lighthouse")
	offerInvalid := func() *chain.Parent {
		parent := n.nextAuction().Final()
		bid := n.newBid(parent, 100)
		bid.ExtraData = chain.InvalidExtraData
		n.insist(t, usEast, bidsPath, sszType, bid.Submit(n.body(parent.Attributes.Slot, 0)).SSZ()).require(t, http.StatusOK)
		return parent
	}
	first := offerInvalid()
	time.Sleep(settleTime)
	signed := n.header(t, usWest, first).SignBlock(n.eth, first.Attributes)
	next := offerInvalid()
	n.insist(t, usWest, blocksV1, sszType, signed.SSZ()).requireRefusal(t, auction.BlockRejected)

	// The suspension comes only as the slot ends, and the next proposer may ask before that.
	sleepUntil(n.eth.SlotStart(next.Attributes.Slot).Add(-time.Second))
	n.insist(t, tokyo, headerPath(next), sszType, nil).requireRefusal(t, auction.BuilderNotAllowed)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Builders.Suspended == 1 })
	n.builders(t, tokyo, "reinstate %s", firstBuilder.Public())
	later := n.nextAuction().Final()
	n.bid(t, tokyo, later, 100)
	time.Sleep(settleTime)
	n.header(t, tokyo, later)
}
