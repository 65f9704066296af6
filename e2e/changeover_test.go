package e2e

import (
	"flag"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

var (
	earlierRelease = flag.String("earlier-release", "", "the program of v0.6.0 or v0.6.1, for the test of the change-over")
	earlierLevel   = flag.Uint("earlier-level", uint(level.Unnamed), "the level at which it runs")
)

// Three regions of five change over between a header and its block. The other two are late.
func TestNewRelaysDeliverAHeaderThatOldOnesServed(t *testing.T) {
	if *earlierRelease == "" {
		t.Skip("it needs -earlier-release")
	}
	for fork, stake := range map[string]string{"fulu": "0", "gloas": "0.00001"} {
		t.Run(fork, func(t *testing.T) {
			sideBySide(t)
			s := quietScenario(t, "chain.slot_length=12s", "chain.fork="+fork, "chain.stake_eth="+stake)
			change := scenario.Fault{Kind: scenario.ChangeOver, Level: level.Level(*earlierLevel), Relays: []string{"us-east", "us-west", "eu-west"}} //nolint:gosec // 6 or 7
			s.Faults = []scenario.Fault{change}
			d, err := devnet.New(t.Context(), devnet.Options{
				Scenario: s, Seed: 1, Binary: *earlierRelease, NextBinary: checked, Dir: t.TempDir(), Recorder: history.InMemory(), Out: t.Output(),
			})
			require.NoError(t, err)
			t.Cleanup(func() {
				assert.NoError(t, d.Close())
				showLogsOnFailure(t, d.Dir)
			})
			require.NoError(t, d.Start())
			n := &network{Devnet: d, eth: d.Plan.Network()}
			n.registerAll(t)

			settings := filepath.Join(n.Dir, "us-east-1", "relay.toml")
			said, err := exec.CommandContext(t.Context(), checked, "change-over", "--config", settings).CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, `would not start: .*max_level: is \d, .*Remove the line`, string(said))

			gateway := &builderMachine{dir: t.TempDir(), program: *earlierRelease}
			gateway.withKey(t, "authorize", "--firm-bids")
			gateway.startGateway(t, "--relay", n.Relays()[usEast].URL, "--relay", n.Relays()[tokyo].URL)
			gateway.awaitStatus(t, " ms ", 2)

			sleepUntil(n.nextAuction().Start)
			changed := make(chan error, 1)
			go func() {
				_, err := n.Break(t.Context(), change)
				changed <- err
			}()
			due, deliver := n.serveEarly(t)
			require.Less(t, time.Since(n.eth.SlotStart(due-1)), n.eth.SlotDuration/2, "the old relays were to serve it")
			require.NoError(t, <-changed)
			require.Less(t, n.eth.SlotAt(time.Now()), due, "the old relays were to be gone by then")
			deliver()
			n.requireBidsThrough(t, gateway)

			for relay, other := range map[int]string{usEast: "tokyo-1", tokyo: "us-east-1"} {
				n.awaitStatus(t, relay, func(s status.Status) bool { return hasWireMismatch(s, other) })
			}
			start := n.breakNow(t, scenario.Kill, "us-east")
			said, err = exec.CommandContext(t.Context(), *earlierRelease, "relay", "--config", settings).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(said), "the network has risen to level 8")
			require.NoError(t, start())
		})
	}
}

// requireBidsThrough has a bid saved through a gateway that has had no restart.
func (n *network) requireBidsThrough(t *testing.T, gateway *builderMachine) {
	parent := n.nextAuction().Final()
	bid := n.newBid(parent, 100*gwei)
	if n.eth.InGloas(parent.Attributes.Slot) {
		bid.FeeRecipient = ethtest.CoopWallet
	}
	asRbuilder(t, gateway.url(), 1, "", bid.Submit(n.body(parent.Attributes.Slot, 0))).require(t, http.StatusOK)
}

func hasWireMismatch(s status.Status, name string) bool {
	return slices.ContainsFunc(s.Peers, func(p status.Peer) bool { return p.Name == name && strings.Contains(p.Mismatch, "wire version") })
}

// serveEarly has a late relay serve a header as soon as an auction opens. The function that it returns demands its payload of a punctual one.
func (n *network) serveEarly(t *testing.T) (due auction.Slot, deliver func()) {
	parent := n.nextAuction().Final()
	a := parent.Attributes
	if fork, _ := n.eth.ForkAt(a.Slot); fork < eth.Gloas {
		n.bid(t, tokyo, parent, 100)
		time.Sleep(settleTime)
		header := n.header(t, tokyo, parent)
		return a.Slot, func() { n.propose(t, usEast, parent, header) }
	}
	n.payWallet(t, tokyo, parent, 100*gwei).require(t, http.StatusOK)
	time.Sleep(settleTime)
	bid := n.payloadBid(t, tokyo, a)
	return a.Slot, func() {
		start := n.eth.SlotStart(a.Slot)
		sleepUntil(start)
		n.Plan.Gossip(bid.SignBlock(n.eth, a))
		n.awaitEnvelope(t, bid, start.Add(n.eth.AttestationsDue(a.Slot)))
	}
}
