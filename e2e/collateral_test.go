package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// secured is a network whose first builder has collateral, and whose simulator gives no verdict while gate is locked.
type secured struct {
	*network
	gate sync.RWMutex
}

func startSecured(t *testing.T) *secured {
	t.Helper()
	n := new(secured)
	simulator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if isBlock := len(body) > 1000; isBlock {
			n.gate.RLock()
			defer n.gate.RUnlock()
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		chain.Simulator{}.ServeHTTP(w, r)
	}))
	t.Cleanup(simulator.Close)
	n.network = startWithSimulator(t, simulator.URL, "chain.slot_length=4s", "chain.client=lighthouse")
	n.registerAll(t)
	require.Contains(t, n.builders(t, tokyo, "add %s --name acme --collateral-eth 0.5", firstBuilder.Public()), "0.5 ETH of collateral")
	return n
}

// pledge bids a block, and calls served once another relay gives out its header with no verdict.
// A busy machine may miss that second, so it goes on to later slots until served is content.
func (n *secured) pledge(t *testing.T, extraData string, served func(*chain.Parent, ethtest.Header, func() answer) bool) {
	t.Helper()
	for range 8 {
		parent := n.nextAuction().Final()
		// A first valid bid earns a sender of whole bodies its credit.
		if n.insist(t, usEast, bidsPath, sszType, n.submission(parent, 100).SSZ()).status != http.StatusOK {
			continue
		}
		bid := n.newBid(parent, 0.5e18)
		bid.ExtraData = extraData
		submission, slotStart := bid.Submit(n.body(parent.Attributes.Slot, 0)), n.eth.SlotStart(parent.Attributes.Slot)
		sleepUntil(slotStart.Add(-700 * time.Millisecond))
		verdict := n.offerUnjudged(t, submission)
		for ; time.Since(slotStart) < 500*time.Millisecond; time.Sleep(20 * time.Millisecond) {
			header, err := ethtest.ParseHeader(n.call(t, euWest, headerPath(parent), sszType, nil).body, true)
			if err == nil && header.BlockHash() == submission.Trace.BlockHash {
				if served(parent, header, verdict) {
					return
				}
				break
			}
		}
		if verdict(); len(n.account(t, usEast).Failures) > 0 {
			n.builders(t, usEast, "reinstate acme")
		}
	}
	require.FailNow(t, "no bid was served on collateral")
}

// offerUnjudged holds the simulator until the caller asks for the bid's answer.
func (n *secured) offerUnjudged(t *testing.T, s ethtest.Submission) (verdict func() answer) {
	n.gate.Lock()
	answered := make(chan answer, 1)
	go func() {
		defer close(answered)
		if response, err := http.Post(n.Relays()[usEast].URL+bidsPath, sszType, bytes.NewReader(s.SSZ())); err == nil { // its relay may be killed
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			answered <- answer{response.StatusCode, body}
		}
	}()
	verdict = sync.OnceValue(func() answer {
		n.gate.Unlock()
		return <-answered
	})
	t.Cleanup(func() { verdict() })
	return verdict
}

func (n *secured) account(t *testing.T, relay int) status.Account {
	var report status.BuilderReport
	_ = status.Fetch(t.Context(), n.Relays()[relay].AdminURL(), "/builders", &report) // callers ask again
	if at := slices.IndexFunc(report.Builders, func(row status.BuilderRow) bool { return row.Name == "acme" }); at >= 0 {
		return report.Builders[at].Account
	}
	return status.Account{}
}

// timedAsVisible reports whether `tollgate slot` says when a bid's entry relay served it. One that was stalled may never have.
func (n *secured) timedAsVisible(t *testing.T, slot auction.Slot, block auction.Hash) bool {
	var story slots.Story
	out, _ := n.ask(t, usEast, fmt.Sprintf("slot %d --json", slot))
	if json.Unmarshal([]byte(out), &story) == nil {
		for _, witness := range story.Witnesses {
			for _, entry := range witness.Entries {
				if auction.Hash(entry.Block) == block && slices.ContainsFunc(entry.Steps, func(s slots.Step) bool { return s.Name == "visible" }) {
					return true
				}
			}
		}
	}
	t.Log("the bid is not timed as visible")
	return false
}

func TestABidThatFailsOnCollateralIsWithdrawnAndEndsThePrivilege(t *testing.T) {
	n := startSecured(t)
	failsAndIsGone := func(parent *chain.Parent, header ethtest.Header, verdict func() answer) bool {
		if code := verdict().status; code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests { // no verdict, or no turn
			return false
		}
		verdict().requireRefusal(t, auction.SimulationFailed)
		time.Sleep(settleTime)
		for relay := range n.Relays() {
			if winner, err := ethtest.ParseHeader(n.call(t, relay, headerPath(parent), sszType, nil).body, true); err == nil {
				require.Equal(t, n.submission(parent, 100).Trace.BlockHash, winner.BlockHash())
			}
		}
		require.Eventually(t, func() bool {
			return slices.ContainsFunc(n.account(t, tokyo).Failures, func(f status.Failure) bool { return f.BlockHash == header.BlockHash().String() && f.SignedTrace != "" })
		}, 20*time.Second, 50*time.Millisecond)
		found, err := builder.Dialer{}.Verdicts(t.Context(), n.Relays()[euWest].URL, firstBuilder, parent.Attributes.Slot, header.BlockHash())
		require.NoError(t, err)
		require.False(t, found.Bids[0].Ranked && found.Bids[0].BestAt == 0, "it was served, so it has led")
		return n.timedAsVisible(t, parent.Attributes.Slot, header.BlockHash())
	}
	n.pledge(t, chain.InvalidExtraData, failsAndIsGone)
	shown := n.builders(t, tokyo, "add %s --name acme --collateral-eth 0.5", firstBuilder.Public())
	require.Regexp(t, "(?s)ON HOLD.*was bid at 0.5 ETH: simulation failed", shown)
	require.NotContains(t, shown, "OWES")

	require.NotContains(t, n.builders(t, euNorth, "reinstate acme"), "ON HOLD")
	n.pledge(t, chain.InvalidExtraData, failsAndIsGone)
}

// sellAndLoseVerdict kills a pledged block's entry relay, and sells it. The simulator is held until sold calls resume.
func (n *secured) sellAndLoseVerdict(t *testing.T, extraData string, sold func(resume func() answer) bool) (signed []string) {
	t.Helper()
	n.pledge(t, extraData, func(parent *chain.Parent, header ethtest.Header, verdict func() answer) bool {
		restart := n.breakNow(t, scenario.Kill, "us-east-1")
		signed = append(signed, header.BlockHash().String())
		n.insist(t, euWest, blocksV1, sszType, header.SignBlock(n.eth, parent.Attributes).SSZ())
		if n.comesToHaveDebts(t, true) && sold(verdict) {
			return true
		}
		require.NoError(t, restart())
		n.awaitReady(t, usEast)
		n.builders(t, euWest, "reinstate acme")
		return false
	})
	return signed
}

func (n *secured) comesToHaveDebts(t *testing.T, some bool) bool {
	for asked := time.Now(); time.Since(asked) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		var report status.BuilderReport
		err := status.Fetch(t.Context(), n.Relays()[euWest].AdminURL(), "/builders", &report)
		if err == nil && slices.ContainsFunc(report.Builders, func(row status.BuilderRow) bool { return len(row.Debts) > 0 }) == some {
			return true
		}
	}
	return false
}

func TestAValidBlockThatWasSoldEndsItsHoldThoughItsEntryRelayDied(t *testing.T) {
	n := startSecured(t)
	n.sellAndLoseVerdict(t, "valid", func(resume func() answer) bool {
		resume()
		require.True(t, n.comesToHaveDebts(t, false))
		return true
	})
	require.Empty(t, n.account(t, euWest).Failures)
}

func TestABuilderOwesForAnInvalidBlockThatWasSoldThoughItsEntryRelayDied(t *testing.T) {
	n := startSecured(t)
	signed := n.sellAndLoseVerdict(t, chain.InvalidExtraData, func(func() answer) bool { return true })
	var account status.Account
	require.Eventually(t, func() bool { account = n.account(t, tokyo); return account.Owes != nil }, 30*time.Second, 100*time.Millisecond)
	require.Equal(t, config.Ether(auction.Wei(0.5e18)), *account.Owes)
	require.Contains(t, signed, account.Debts[0].BlockHash)
}

func TestARequestWithNoDateIsServedAsAPledgeFails(t *testing.T) {
	n := startSecured(t)
	n.pledge(t, chain.InvalidExtraData, func(parent *chain.Parent, _ ethtest.Header, verdict func() answer) bool {
		answered := make(chan answer, 1)
		go func() { answered <- verdict() }()
		nextBest := false
		for over := false; !over; time.Sleep(2 * time.Millisecond) {
			over = len(answered) > 0
			got := n.call(t, usEast, headerPath(parent), sszType, nil)
			if got.status != http.StatusOK { // a busy machine can leave a relay stale, or miss the slot
				require.Regexp(t, `"(unavailable|too_late)"`, string(got.body))
				require.NotContains(t, string(got.body), "no longer covers it")
				continue
			}
			header, err := ethtest.ParseHeader(got.body, true)
			require.NoError(t, err)
			nextBest = nextBest || header.Value() == auction.Wei(100)
		}
		return nextBest
	})
}
