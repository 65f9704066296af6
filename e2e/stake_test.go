package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

const stakeAlerts = "PayloadMissed|StakeUnusable"

// startStaked starts a network that may bid 1000 gwei at a time.
func startStaked(t *testing.T) *network {
	t.Helper()
	return startNetwork(t, "chain.fork=gloas", "chain.slot_length=4s", "chain.head_after=1500ms", "chain.stake_eth=0.00001")
}

func (n *network) payWallet(t *testing.T, relay int, on *chain.Parent, wei uint64) answer {
	t.Helper()
	bid := n.newBid(on, wei)
	bid.FeeRecipient = ethtest.CoopWallet
	return n.insist(t, relay, bidsPath, sszType, bid.Submit(n.body(on.Attributes.Slot, 0)).SSZ())
}

// paymentTerms returns nil if the relay has no duty for the slot.
func (n *network) paymentTerms(t *testing.T, relay int, a *eth.Attributes) *eth.PaymentTerms {
	t.Helper()
	var duties []struct {
		Slot    uint64 `json:"slot,string"`
		Payment eth.PaymentTerms
	}
	require.NoError(t, json.Unmarshal(n.call(t, relay, "/relay/v1/builder/validators", jsonType, nil).body, &duties))
	for _, duty := range duties {
		if duty.Slot == uint64(a.Slot) {
			return &duty.Payment
		}
	}
	return nil
}

// nextWithPreferences passes over the auctions whose preferences were sent in a blackout, however long that took.
func (n *network) nextWithPreferences(t *testing.T) *chain.Parent {
	t.Helper()
	for range 5 {
		if parent := n.nextAuction().Final(); n.paymentTerms(t, tokyo, parent.Attributes) != nil {
			return parent
		}
	}
	require.FailNow(t, "the relays have no preferences for any slot")
	return nil
}

func TestBidsOfBothKindsRankByWhatTheProposerCounts(t *testing.T) {
	n := startStaked(t)
	parent := n.nextAuction().Final()
	a := parent.Attributes
	payProposer := func(wei uint64) answer {
		return n.insist(t, usWest, bidsPath, sszType, n.submission(parent, wei).SSZ())
	}
	payProposer(900*gwei).requireRefusal(t, onchain.NotCounted)
	n.payWallet(t, usEast, parent, 1001*gwei).requireRefusal(t, stake.Refused)
	n.payWallet(t, usEast, parent, 100*gwei+5).require(t, http.StatusOK)
	require.Equal(t, &eth.PaymentTerms{Wallet: ethtest.CoopWallet.String(), MaxStakeBid: 1000}, n.paymentTerms(t, usEast, a))

	n.insist(t, usWest, "/eth/v1/builder/builder_preferences/"+a.Proposer.String(), sszType, ethtest.Encode(&builderapi.BuilderPreferencesRequest{
		Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 200}, Auth: n.auth(a, ethtest.URL),
	}, true)).require(t, http.StatusAccepted)
	require.EqualValues(t, 200, n.paymentTerms(t, usWest, a).MaxExecutionPayment)
	time.Sleep(settleTime)
	staked := n.payloadBid(t, tokyo, a).Message
	require.EqualValues(t, []uint64{100, 0}, []uint64{uint64(staked.Value), uint64(staked.ExecutionPayment)})
	payProposer(201*gwei).requireRefusal(t, onchain.NotCounted)
	payProposer(200*gwei).require(t, http.StatusOK)
	time.Sleep(settleTime)
	for relay := range n.Relays() {
		trusted := n.payloadBid(t, relay, a).Message
		require.EqualValues(t, []uint64{0, 200}, []uint64{uint64(trusted.Value), uint64(trusted.ExecutionPayment)})
	}
	n.insist(t, euWest, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, "relay.test?ofac=1"), true)).requireRefusal(t, "wrong_request_auth")
}

func TestTheAuthOfARequestForABidSetsNoCapAfterwards(t *testing.T) {
	n := startStaked(t)
	for range 4 { // a busy machine may miss a slot
		a := n.nextAuction().Final().Attributes
		n.call(t, tokyo, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, ethtest.URL), true))
		time.Sleep(settleTime)
		replay := n.call(t, usWest, "/eth/v1/builder/builder_preferences/"+a.Proposer.String(), sszType, ethtest.Encode(&builderapi.BuilderPreferencesRequest{
			Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 200}, Auth: n.auth(a, ethtest.URL),
		}, true))
		if strings.Contains(string(replay.body), "takes no cap") {
			replay.requireRefusal(t, auction.TooLate)
			return
		}
	}
	require.FailNow(t, "no replay was refused")
}

// No relay sees the block, or records the miss, before it stops.
func TestAPayloadMissedInABlackoutStopsTheStakeUntilAnOperatorResumes(t *testing.T) {
	n := startStaked(t)
	slot := n.nextAuction()
	n.payWallet(t, usEast, slot.Final(), 700*gwei).require(t, http.StatusOK)
	sleepUntil(slot.Start)
	bid := n.payloadBid(t, euWest, slot.Final().Attributes)
	restart := n.breakNow(t, scenario.Kill, "all")
	n.Plan.Gossip(bid.SignBlock(n.eth, slot.Final().Attributes))
	sleepUntil(slot.Start.Add(n.eth.SlotDuration * 3 / 5))
	require.NoError(t, restart())
	for relay := range n.Relays() {
		n.awaitReady(t, relay)
	}

	parent := n.nextWithPreferences(t)
	for relay := range n.Relays() {
		n.payWallet(t, relay, parent, 10*gwei).requireRefusal(t, stake.Refused)
	}
	require.Zero(t, n.paymentTerms(t, tokyo, parent.Attributes).MaxStakeBid)
	sh, settings := newShell(t), filepath.Join(n.Dir, "tokyo-1", "relay.toml")
	require.Regexp(t, `(?s)payload_missed.*1.00001 ETH, of which 0.0000007 is owed`, sh.run("status --config "+settings))
	n.requireAlertsAmong(t, stakeAlerts, "PayloadMissed")
	require.Contains(t, sh.run("resume-stake --config "+settings), "are accepted")
	n.requireAlertsAmong(t, stakeAlerts)

	n.payWallet(t, usEast, n.nextWithPreferences(t), 10*gwei).require(t, http.StatusOK)
}

// The chain's builder is then one for which somebody else deposited first.
func TestAStakeThatBelongsToAnotherAddressIsNeitherBidNorToppedUp(t *testing.T) {
	n, sh := startStaked(t), newShell(t)
	ours := config.Address{1}
	belongs := fmt.Sprintf("the builder's stake belongs to %s, not %s", config.Address(ethtest.CoopOwner), ours)
	member := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	n.approve(member, strings.Replace(member.run("roster next"), config.Address(ethtest.CoopOwner).String(), ours.String(), 1), usEast, usWest, euWest)
	n.requireLogged(t, usEast, belongs)
	refusal := n.payWallet(t, usEast, n.nextAuction().Final(), 10*gwei)
	refusal.requireRefusal(t, stake.Refused)
	require.Contains(t, string(refusal.body), belongs)
	n.requireAlertsAmong(t, stakeAlerts, "StakeUnusable")

	path := filepath.Join(n.Dir, "us-east-1", "relay.toml")
	settings, err := config.Load(path)
	require.NoError(t, err)
	for _, command := range [][]string{
		{"doctor", "--config", path},
		{"builder-deposit", "--beacon", n.BeaconURL(usEast), "--key-file", settings.BuilderKeyFile, "--withdrawal-address", ours.String()},
	} {
		said, err := sh.command(command...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(said), belongs)
	}
}

func TestAProposerThatCountsOnlyStakeGetsItsEnvelopes(t *testing.T) {
	sold := []uint64{1, 2, 5}
	// One seed in 64 has every proposer tell only the chain, which leaves P4's first rule nothing to judge.
	var seed uint64
	tellsARelay := func(slot uint64) bool {
		return traffic.Rand(seed, "chain only", slot).Float64() >= traffic.Kestrel().Proposer.ChainOnlyShare
	}
	for seed == 0 || !slices.ContainsFunc(sold, tellsARelay) {
		seed = rand.Uint64N(1e9)
	}
	h, _ := play(t, "--scenario", "gloas-stake", "--slots", "5", "--seed", strconv.FormatUint(seed, 10))
	require.ElementsMatch(t, sold, slices.Compact(slices.Sorted(slices.Values(publishedSlots(h)))))
	require.Len(t, h.Resumes, 1)
	lost := slices.DeleteFunc(slices.Clone(h.Debts), (*history.Debt).Repaid)
	require.Len(t, lost, 1)
	require.Greater(t, len(h.Debts), 1)
}

func TestACoopRehearsesItsDepositWithItsOwnKey(t *testing.T) {
	sh := newShell(t)
	sh.run("builder-key")
	devnet := sh.command(strings.Fields("devnet --no-load --builder-key builder-key.toml --endpoints endpoints.txt " +
		"--set chain.fork=gloas --set chain.slot_length=3s --set chain.slots_per_epoch=1 --set traffic.blobs=0")...)
	devnet.Cancel = func() error { return devnet.Process.Signal(os.Interrupt) }
	devnet.Stderr = t.Output()
	out, err := devnet.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, devnet.Start())
	t.Cleanup(func() { _ = devnet.Wait() })
	var command []string
	for lines := bufio.NewScanner(out); command == nil && lines.Scan(); {
		command = regexp.MustCompile(`tollgate (builder-deposit .*)ADDRESS \| curl -d @- (.*)`).FindStringSubmatch(lines.Text())
	}
	require.NotNil(t, command)
	relays := func() int {
		text, _ := os.ReadFile(filepath.Join(sh.dir, "endpoints.txt"))
		return serving(strings.Fields(string(text)))
	}
	require.Eventually(t, func() bool { return relays() == 5 }, time.Minute, 50*time.Millisecond)
	configs, _ := filepath.Glob(filepath.Join(sh.temp, "*", "tokyo-1", "relay.toml"))
	require.Len(t, configs, 1)
	findings, err := sh.command("doctor", "--config", configs[0]).Output()
	require.Error(t, err)
	require.Contains(t, string(findings), "no builder with the roster's key")

	owner := config.Address(ethtest.CoopOwner).String()
	response, err := http.Post(command[2], jsonType, strings.NewReader(sh.run(command[1]+owner)))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Eventually(t, func() bool { return sh.command("status", "--config", configs[0]).Run() == nil }, time.Minute, 200*time.Millisecond)
	require.Contains(t, sh.run("doctor --config "+configs[0]), "is active, with 1 ETH and the withdrawal address "+owner)
}

func TestARelayThatIsCutOffRefusesNoPaymentForGood(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=12s", "chain.stake_eth=0.00001")
	parent := n.nextAuction().Final()
	a, bid := parent.Attributes, n.submission(parent, 50*gwei).SSZ()
	n.insist(t, tokyo, bidsPath, sszType, bid).requireRefusal(t, onchain.NotCounted)
	heal := n.breakNow(t, scenario.Cut, "tokyo-1")
	n.insist(t, euWest, "/eth/v1/builder/builder_preferences/"+a.Proposer.String(), sszType, ethtest.Encode(&builderapi.BuilderPreferencesRequest{
		Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 60}, Auth: n.auth(a, ethtest.URL),
	}, true)).require(t, http.StatusAccepted)
	time.Sleep(1100 * time.Millisecond) // a refusal may rest on a quorum's word of the last second
	n.call(t, tokyo, bidsPath, sszType, bid).require(t, http.StatusServiceUnavailable)
	require.NoError(t, heal())
	n.insist(t, tokyo, bidsPath, sszType, bid).require(t, http.StatusOK)
}
