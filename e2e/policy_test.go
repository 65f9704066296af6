package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

var otherWallet = config.Address{0xee}

// layOutStaked gives tokyo a roster file of its own. The network may bid 1000 gwei at a time.
func layOutStaked(t *testing.T, format uint8) (*network, *shell) {
	t.Helper()
	n := layOut(t, quietScenario(t, "chain.fork=gloas", "chain.slot_length=3s", "chain.head_after=1s", "chain.stake_eth=0.00001"), "")
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	n.rewriteRoster(t, func(r *config.Roster) { r.Format = format })
	settings, err := os.ReadFile(filepath.Join(n.Dir, "tokyo-1", "relay.toml"))
	require.NoError(t, err)
	sh.write("tokyo-1/relay.toml", strings.Replace(string(settings), "../roster.toml", "roster.toml", 1))
	n.editAtTokyo(sh, func(*config.OnChainBuilder) {})
	return n, sh
}

func (n *network) editAtTokyo(sh *shell, edit func(*config.OnChainBuilder)) {
	edited := *n.Roster
	edited.OnChainBuilder = new(*n.Roster.OnChainBuilder)
	edit(edited.OnChainBuilder)
	text, err := edited.Marshal()
	require.NoError(sh.t, err)
	sh.write("tokyo-1/roster.toml", string(text))
}

func doctorAtTokyo(sh *shell) string {
	said, _ := sh.command("doctor", "--config", "tokyo-1/relay.toml").Output()
	return string(said)
}

func (n *network) pay(t *testing.T, relay int, on *chain.Parent, wallet config.Address, wei uint64) answer {
	t.Helper()
	bid := n.newBid(on, wei)
	bid.FeeRecipient = eth.Address(wallet)
	return n.insist(t, relay, bidsPath, sszType, bid.Submit(n.body(on.Attributes.Slot, 0)).SSZ())
}

// requireEditsIgnored has tokyo's operator make the three slips that once lost stake or slots.
func (n *network) requireEditsIgnored(t *testing.T, sh *shell) {
	t.Helper()
	for said, edit := range map[string]func(*config.OnChainBuilder){
		"`wallet` is " + otherWallet.String(): func(b *config.OnChainBuilder) { b.Wallet = &otherWallet },
		"`max_stake_bid_eth` is 0.000002":     func(b *config.OnChainBuilder) { b.MaxStakeBid = new(config.InEther(2000)) },
		"`wallet` is unset":                   func(b *config.OnChainBuilder) { b.Wallet, b.MaxStakeBid = nil, nil },
	} {
		n.editAtTokyo(sh, edit)
		n.awaitStatus(t, tokyo, func(s status.Status) bool { return has(s, "edit_ignored") && strings.Contains(s.Agreed.Ignored, said) })
		parent := n.nextWithPreferences(t)
		n.pay(t, tokyo, parent, otherWallet, 400*gwei).requireRefusal(t, onchain.NotCounted)
		n.payWallet(t, tokyo, parent, 1500*gwei).requireRefusal(t, stake.Refused)
		n.insist(t, tokyo, bidsPath, sszType, n.submission(parent, 50*gwei).SSZ()).requireRefusal(t, onchain.NotCounted)
		n.payWallet(t, tokyo, parent, 20*gwei).require(t, http.StatusOK)
		time.Sleep(settleTime)
		for relay := range n.Relays() {
			require.EqualValues(t, 20, n.payloadBid(t, relay, parent.Attributes).Message.Value)
		}
	}
	edited, err := os.ReadFile(filepath.Join(n.Dir, "tokyo-1", "roster.toml"))
	require.NoError(t, err)
	sh.write("tokyo-1/roster.toml", "close_at = '-7s'\n"+string(edited))
	require.NoError(t, n.breakNow(t, scenario.Kill, "tokyo-1")())
	n.awaitReady(t, tokyo)
	parent := n.nextWithPreferences(t)
	n.payWallet(t, tokyo, parent, 20*gwei).require(t, http.StatusOK)
	require.Equal(t, &eth.PaymentTerms{Wallet: ethtest.CoopWallet.String(), MaxStakeBid: 1000}, n.paymentTerms(t, tokyo, parent.Attributes))
	sh.run("roster withdraw --config tokyo-1/relay.toml")
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return !has(s, "edit_ignored") && s.Roster.Note == "" })
}

// requireWalletChangesAtOnce leaves tokyo's file as it is.
func (n *network) requireWalletChangesAtOnce(t *testing.T, sh *shell) {
	t.Helper()
	from := n.nextAuction().Final().Attributes.Slot + 6
	sh.write("next.toml", sh.run(fmt.Sprintf("roster next --wallet %s --first-slot %d", otherWallet, from)))
	change := fmt.Sprintf("From slot %d, or as soon after as it takes over, it changes:\n  wallet from %s to %s\n", from, config.Address(ethtest.CoopWallet), otherWallet)
	require.Contains(t, sh.run("roster validate next.toml"), change)
	for _, relay := range []string{"us-east-1", "us-west-1", "eu-west-1"} {
		require.Contains(t, sh.run("roster approve next.toml --config "+relay+"/relay.toml"), change)
	}
	from = n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Roster.Version == 2 }).Roster.From
	for slot := from - 1; slot <= from; slot++ {
		parent := n.nextAuction().Final()
		for parent.Attributes.Slot < slot {
			parent = n.nextAuction().Final()
		}
		slot = parent.Attributes.Slot // a busy machine may miss one
		right, wrong := config.Address(ethtest.CoopWallet), otherWallet
		if slot >= from {
			right, wrong = wrong, right
		}
		for relay := range n.Relays() {
			n.pay(t, relay, parent, wrong, 400*gwei).requireRefusal(t, onchain.NotCounted)
		}
		n.pay(t, tokyo, parent, right, 30*gwei).require(t, http.StatusOK)
		time.Sleep(settleTime)
		require.EqualValues(t, 30, n.payloadBid(t, euNorth, parent.Attributes).Message.Value)
	}
}

func TestOnlyAnApprovedRosterDecidesMoney(t *testing.T) {
	n, sh := layOutStaked(t, config.PolicyFormat)
	n.start(t)
	n.requireEditsIgnored(t, sh)
	n.requireWalletChangesAtOnce(t, sh)
}

func TestASaleFromTheStakeIsInEveryRelaysTakings(t *testing.T) {
	n := startStaked(t)
	slot := n.nextAuction()
	n.payWallet(t, usEast, slot.Final(), 700*gwei).require(t, http.StatusOK)
	sleepUntil(slot.Start)
	n.Plan.Gossip(n.payloadBid(t, euWest, slot.Final().Attributes).SignBlock(n.eth, slot.Final().Attributes))
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, func(s status.Status) bool { return s.Stake.Takings == 700 && s.Stake.Stray == 0 })
	}
}

func TestAnEarlierReleasesFilesBackNoStakeUntilTheyMatch(t *testing.T) {
	n, sh := layOutStaked(t, 0)
	n.editAtTokyo(sh, func(b *config.OnChainBuilder) { b.Wallet = &otherWallet })
	n.start(t)
	differs := fmt.Sprintf("`wallet` is %s here, but %s at tokyo-1, so no stake is bid", config.Address(ethtest.CoopWallet), otherWallet)
	n.requireLogged(t, usEast, differs)
	n.requireSays(t, usEast, "status", true, regexp.QuoteMeta(differs))
	require.Regexp(t, "FAIL +relay +it is running, but the relays' roster files differ", doctorAtTokyo(sh))
	parent := n.nextWithPreferences(t)
	for relay, wallet := range map[int]config.Address{usEast: config.Address(ethtest.CoopWallet), tokyo: otherWallet} {
		bid := n.newBid(parent, 20*gwei)
		bid.FeeRecipient = eth.Address(wallet)
		refusal := n.call(t, relay, bidsPath, sszType, bid.Submit(n.body(parent.Attributes.Slot, 0)).SSZ())
		refusal.requireRefusal(t, auction.Unavailable)
		require.Contains(t, string(refusal.body), "have yet to agree")
	}

	n.editAtTokyo(sh, func(*config.OnChainBuilder) {})
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, func(s status.Status) bool { return s.Agreed.Adopted != nil && !has(s, status.SettingsUnagreed) })
	}
	n.requireEditsIgnored(t, sh)
	n.requireWalletChangesAtOnce(t, sh)
}

func TestARelaySaysWhenItsURLIsNotTheNetworks(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=3s", "chain.head_after=1s")
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("dee.toml", sh.run("keys --name dee --region tokyo --address 127.0.0.2:9063 --follower --key-file dee-keys.toml"))
	said, err := sh.command("roster", "next", "dee.toml").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "dee has no URL")

	url := n.Relays()[tokyo].URL
	ask := func() answer {
		a := n.nextAuction().Final().Attributes
		return n.insist(t, tokyo, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, url), true))
	}
	require.Contains(t, string(n.call(t, tokyo, "/", jsonType, nil).body), "which is not one of the network's URLs")
	ask().requireRefusal(t, "wrong_request_auth")
	n.requireSays(t, tokyo, "status", true, `url_not_listed: a proposer that knows this relay as "127\.`)
	require.Regexp(t, "FAIL +relay +it is running, but a proposer.*\n.*--add-url URL", doctorAtTokyo(sh))

	n.approve(sh, sh.run("roster next --url tokyo-1="+url), usEast, usWest, euWest)
	n.awaitRoster(t, 2, tokyo)
	ask().require(t, http.StatusNoContent)
	require.Contains(t, string(n.call(t, tokyo, "/", jsonType, nil).body), "list <code>"+url+"</code> as a builder")
	require.Regexp(t, "(?s)ok +url +proposers may know this relay as "+regexp.QuoteMeta(url)+".*fit to run", doctorAtTokyo(sh))
}

func TestAnIgnoredEditStaysOutOfANewFounding(t *testing.T) {
	n, sh := layOutStaked(t, 0)
	n.start(t)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Agreed.Adopted != nil })
	n.editAtTokyo(sh, func(b *config.OnChainBuilder) { b.Wallet = &otherWallet })
	sh.dir = filepath.Join(n.Dir, "tokyo-1")
	require.NoError(t, os.Link(filepath.Join(sh.dir, "relay.toml"), filepath.Join(sh.dir, "tollgate.toml")))
	agreed := config.Address(ethtest.CoopWallet).String()
	require.Contains(t, sh.run("roster next --add-url http://more.example"), agreed)
	n.breakNow(t, scenario.Kill, "tokyo-1")
	require.Contains(t, sh.run("roster show"), agreed)
	require.Contains(t, sh.run("roster refound"), agreed)
}

func TestARelayWithANewDiskNamesNoWalletFromAnEditedFile(t *testing.T) {
	n, sh := layOutStaked(t, config.PolicyFormat)
	n.start(t)
	n.editAtTokyo(sh, func(b *config.OnChainBuilder) { b.Wallet = &otherWallet })
	require.NoError(t, n.breakNow(t, scenario.Wipe, "tokyo-1")())
	s := n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Roster.Version == 1 && has(s, "settings_differ") })
	require.Empty(t, s.Agreed.Settings)
	duties := n.call(t, tokyo, "/relay/v1/builder/validators", "", nil)
	duties.requireRefusal(t, auction.Unavailable)
	require.Contains(t, string(duties.body), "runs its roster")
}
