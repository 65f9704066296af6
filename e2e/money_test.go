package e2e

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
)

const ether = 1e9 * gwei

// refuses runs a command that must fail, and returns what it said.
func (s *shell) refuses(line string) string {
	s.t.Helper()
	said, err := s.command(strings.Fields(line)...).CombinedOutput()
	require.Error(s.t, err, "%s", said)
	return string(said)
}

// send plays a wallet, and returns the slot whose block has the transaction.
func (n *network) send(t *testing.T, path, tx string) auction.Slot {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, n.BeaconURL(usEast)+path, strings.NewReader(tx))
	require.NoError(t, err)
	sent := n.do(t, request)
	sent.require(t, http.StatusOK)
	var reply struct {
		Data struct {
			Slot auction.Slot `json:"slot,string"`
		}
	}
	require.NoError(t, json.Unmarshal(sent.body, &reply))
	return reply.Data.Slot
}

// deposit registers a key as a builder and funds it. It returns the first slot in which that is active.
func (n *network) deposit(t *testing.T, sh *shell, keyFile string, stakeEth int) auction.Slot {
	t.Helper()
	line := fmt.Sprintf("builder-deposit --beacon %s --key-file %s --withdrawal-address %s", n.BeaconURL(usEast), keyFile, config.Address(ethtest.CoopOwner))
	funded := fmt.Sprint(line, " --amount-eth ", stakeEth)
	require.Contains(t, sh.refuses(funded), "a first deposit is 1 ETH")
	taken := n.send(t, "/deposit", sh.run(line))
	sleepUntil(n.eth.Midway(taken))
	n.send(t, "/deposit", sh.run(funded))
	return auction.Slot((n.eth.Epoch(taken) + 2) * n.eth.SlotsPerEpoch)
}

// sell has a slot's proposer take a staked bid, and returns its builder's index.
func (n *network) sell(t *testing.T, at auction.Slot, wallet config.Address, wei uint64) uint64 {
	t.Helper()
	slot := n.Plan.Slot(at)
	sleepUntil(slot.Final().Announced.Add(settleTime))
	n.pay(t, usEast, slot.Final(), wallet, wei).require(t, http.StatusOK)
	sleepUntil(slot.Start)
	a := slot.Final().Attributes
	answer := n.insist(t, euWest, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, ethtest.URL), true))
	answer.require(t, http.StatusOK)
	bid, err := ethtest.ParsePayloadBid(answer.body, true)
	require.NoError(t, err)
	n.Plan.Gossip(bid.SignBlock(n.eth, a))
	n.awaitEnvelope(t, bid, slot.Start.Add(n.eth.SlotDuration/2))
	return uint64(bid.Message.BuilderIndex)
}

func TestACoopCrossesTheForkWithNoRestartAndRefillsItsStake(t *testing.T) {
	sh := newShell(t)
	account, err := keystore.StoreKey(sh.dir, "secret", keystore.LightScryptN, keystore.LightScryptP)
	require.NoError(t, err)
	wallet := config.Address(account.Address)
	n := layOut(t, quietScenario(t, "chain.gloas_epoch=2", "chain.slots_per_epoch=2", "chain.slot_length=4s", "chain.head_after=1500ms", "chain.stake_eth=10"), "")
	n.Undeposited = true
	n.rewriteRoster(t, func(r *config.Roster) { r.OnChainBuilder.Index, r.OnChainBuilder.Wallet = nil, &wallet })
	n.start(t)
	keyFile := filepath.Join(n.Dir, "tokyo-1", "builder-key.toml")
	require.Contains(t, sh.refuses("builder-deposit --withdrawal-address "+wallet.String()+" --key-file "+keyFile+" --beacon "+n.BeaconURL(usEast)), "not on Gloas yet")

	sleepUntil(n.eth.Midway(4))
	n.laterFork = "gloas"
	// Terms do not wait for the builder.
	sh.write("addresses.txt", wallet.String())
	sh.run("terms addresses addresses.txt --config " + filepath.Join(n.Dir, "tokyo-1", "relay.toml"))
	active := n.deposit(t, sh, keyFile, 10)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return has(s, "builder_pending") })
	n.requireAlertsAmong(t, "Refusing|ForkUnsupported")
	for slot := active; slot < active+3; slot++ {
		n.sell(t, slot, wallet, ether)
	}
	s := n.awaitStatus(t, tokyo, func(s status.Status) bool { return has(s, "stake_running_out") && s.Stake.Takings == 3e9 })
	require.GreaterOrEqual(t, s.Stake.Free, 4*s.Stake.MaxBid, "the warning comes while there is stake to bid")
	n.requireAlertsAmong(t, "Stake.*", "StakeRunningOut")
	n.requireDashboardWorks(t)

	refill := fmt.Sprintf("refill-stake --to-eth 11 --roster %s/roster.toml --relay %s --beacon %[3]s --execution %[3]s/execution", n.Dir, n.Relays()[tokyo].URL, n.BeaconURL(usEast))
	var tx eth.Transaction
	require.NoError(t, json.Unmarshal([]byte(sh.run(refill)), &tx))
	require.Equal(t, account.Address, *tx.From)
	require.Equal(t, "2980000000000000000", tx.Value.ToInt().String(), "all that the wallet has, less gas")

	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "password"), []byte("secret\n"), 0o600))
	unattended := sh.command(strings.Fields(refill + " --daily-limit-eth 2 --password-file password --keystore " + account.URL.Path)...)
	unattended.Stderr = t.Output()
	require.NoError(t, unattended.Start())
	t.Cleanup(func() { _ = unattended.Wait() }) // the test's end kills it
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Stake.Balance == 10e9 })

	// The refill was no difference. A payment to somebody else is one.
	require.NoError(t, unattended.Process.Kill())
	n.sell(t, n.nextWithPreferences(t).Attributes.Slot, wallet, ether/2)
	sleepUntil(n.eth.Midway(n.eth.SlotAt(time.Now()) + 1))
	sh.run("builder-key --key-file stranger.toml")
	require.NoError(t, json.Unmarshal([]byte(sh.run(fmt.Sprintf("builder-deposit --key-file stranger.toml --withdrawal-address %s --beacon %s", wallet, n.BeaconURL(usEast)))), &tx))
	spent := n.spend(t, account.URL.Path, tx)
	statement := "statement --config " + filepath.Join(n.Dir, "tokyo-1", "relay.toml")
	require.Eventually(t, func() bool {
		_, err := sh.table(fmt.Sprint(statement, " --from ", spent+1))
		return err == nil
	}, 20*n.eth.SlotDuration, time.Second)
	books, err := sh.table(statement)
	require.NoError(t, err)
	require.Equal(t, []any{"3.5", "0.499999998"}, []any{books.Summary["takings_eth"], books.Summary["wallet_eth"]}, "each deposit has a fee of 1 gwei")
	require.Len(t, books.Summary["differences"], 1)
	require.Contains(t, fmt.Sprint(books.Summary["differences"]), "the wallet has 1.000000001 ETH less")
}

// spend has the wallet send its second transaction, and returns the slot in which it did.
func (n *network) spend(t *testing.T, keyFile string, call eth.Transaction) auction.Slot {
	t.Helper()
	stored, err := os.ReadFile(keyFile)
	require.NoError(t, err)
	key, err := keystore.DecryptKey(stored, "secret")
	require.NoError(t, err)
	node, err := ethclient.Dial(n.BeaconURL(usEast) + "/execution")
	require.NoError(t, err)
	defer node.Close()
	require.NoError(t, node.SendTransaction(t.Context(), types.MustSignNewTx(key.PrivateKey, types.LatestSignerForChainID(big.NewInt(chain.ID)),
		&types.DynamicFeeTx{Nonce: 1, Gas: 1e6, To: &call.To, Value: call.Value.ToInt(), Data: call.Data})))
	return n.eth.SlotAt(time.Now())
}

func TestAMemberIsExpelledAndItsKeyMadeWorthless(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slots_per_epoch=1", "chain.slot_length=4s", "chain.head_after=1500ms", "chain.stake_eth=10")
	sh, wallet, first := &shell{t: t, dir: n.Dir, temp: t.TempDir()}, config.Address(ethtest.CoopWallet), n.Plan.BuilderKey()
	said, err := sh.command("roster", "next", "--remove", "tokyo-1").CombinedOutput()
	require.NoError(t, err)
	require.Regexp(t, `(?s)tokyo-1 leaves.*can bid away.*--move-to-builder.*builder-exit --beacon URL --builder `+first.String(), string(said))

	sh.run("builder-key --key-file spare.toml")
	spare, err := config.LoadBuilderKey(filepath.Join(n.Dir, "spare.toml"))
	require.NoError(t, err)
	next := sh.run("roster next --remove tokyo-1 --move-to-builder " + spare.Public().String())
	sh.write("next.toml", next)
	const approve = "roster approve next.toml --config us-east-1/relay.toml"
	require.Contains(t, sh.refuses(approve), "in the folder builder_keys")
	stayers := []int{usEast, usWest, euWest, euNorth}
	for _, relay := range stayers {
		folder := filepath.Join(n.Dir, n.Relays()[relay].Name, config.BuilderKeysFolder)
		require.NoError(t, os.Mkdir(folder, 0o700))
		require.NoError(t, config.CreateBuilderKey(filepath.Join(folder, "spare.toml"), spare))
	}
	n.requireLogged(t, euNorth, spare.Public().String())
	require.Contains(t, sh.refuses(approve), "as unknown, not active")
	sleepUntil(n.eth.Midway(n.deposit(t, sh, "spare.toml", 5)))
	n.approve(sh, next, stayers...)

	var members dataapi.Members
	require.Eventually(t, func() bool {
		return json.Unmarshal(n.call(t, usWest, dataapi.MembersPath, jsonType, nil).body, &members) == nil && members.Next != nil
	}, time.Minute, 50*time.Millisecond)
	require.Equal(t, []int{5, 4}, []int{len(members.Relays), len(members.Next.Relays)})
	require.Equal(t, spare.Public().String(), members.Next.Builder.Key)
	from, old := members.Next.FromSlot, ethtest.OnChainBuilder().Index
	require.Equal(t, old, n.sell(t, from-1, wallet, ether))
	exit := "builder-exit --beacon " + n.BeaconURL(usEast) + " --builder " + first.String()
	sleepUntil(n.Plan.Slot(from).Final().Announced.Add(settleTime))
	require.Contains(t, sh.refuses(exit), "owes proposers 1 ETH")
	require.Equal(t, old+1, n.sell(t, from, wallet, ether/2))

	s := n.awaitStatus(t, usWest, func(s status.Status) bool { return s.Stake.Takings == 1.5e9 })
	require.EqualValues(t, 5.5e9, s.Stake.Balance)
	sleepUntil(n.eth.Midway(n.send(t, "/exit", sh.run(exit))))
	said, err = sh.command(strings.Fields(exit)...).CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(said), "has exited, so its key can bid no more. The 10 ETH")
	require.Regexp(t, `eu-west-1 +roster approve +version 2 .*removes tokyo-1; key from 0x`, sh.run("acts --config us-west-1/relay.toml"))
}

func TestEveryRelayKnowsWhichMemberDidWhat(t *testing.T) {
	n := startStaked(t)
	n.nextAuction()
	sh, builder := &shell{t: t, dir: n.Dir, temp: t.TempDir()}, ethtest.Builder(40).Public().String()
	restart := n.breakNow(t, scenario.Wipe, "tokyo-1")
	sh.run("builders --config us-east-1/relay.toml add " + builder + " --name lavish --collateral-eth 1000")
	sh.run("resume-stake --config us-west-1/relay.toml")
	heal := n.breakNow(t, scenario.Cut, "eu-west-1")
	require.Contains(t, sh.refuses("builders --config eu-west-1/relay.toml block "+builder+" --reason alone"), "in force at this relay")
	require.Regexp(t, `(?s)builders block.*INCOMPLETE`, sh.refuses("acts --config eu-west-1/relay.toml"))
	n.call(t, euWest, dataapi.MembersPath, jsonType, nil).require(t, http.StatusServiceUnavailable)
	require.NoError(t, heal())
	require.NoError(t, restart())

	var listed []byte
	require.Eventually(t, func() bool {
		var err error
		listed, err = sh.command("acts", "--config", "tokyo-1/relay.toml").Output()
		return err == nil && strings.Contains(string(listed), "builders block")
	}, time.Minute, 200*time.Millisecond)
	require.Regexp(t, `us-east-1 +builders add +`+builder+`; as "lavish", with 1000 ETH of collateral, up to 1 ETH unsimulated.*\n.*us-west-1 +resume-stake.*\n.*eu-west-1 +builders block +`+builder+`; alone`, string(listed))
}

func TestTheScenarioExpelSellsEverySlot(t *testing.T) {
	h, _ := play(t, "--scenario", "expel", "--slots", "8")
	require.Subset(t, publishedSlots(h), []uint64{1, 2, 3, 4, 5, 6, 7, 8})
}
