package doctor

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

func startChain(t *testing.T, script chain.Script, key *eth.SecretKey) (url string, client *beacon.Client) {
	t.Helper()
	script.SlotLength, script.SlotsPerEpoch = tomlfile.Duration{Duration: time.Second}, 1
	plan, err := chain.NewPlan(script, 1, time.Now())
	require.NoError(t, err)
	plan.SetBuilder(key.Public(), false)
	node := chain.NewServer(plan, chain.ServerOptions{})
	go node.Play(t.Context())
	server := httptest.NewServer(node.Handler())
	t.Cleanup(server.Close)
	client, err = beacon.Connect(t.Context(), []string{server.URL}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return server.URL, client
}

func builderFindings(t *testing.T, client *beacon.Client, ours *config.OnChainBuilder) string {
	return findings(config.Relay{}, func(e *exam) {
		e.beacon, e.setup.Roster.OnChainBuilder = client, ours
		e.checkBuilder(t.Context(), client.Network())
	})
}

func TestTheBuilderFailsUntilItIsActiveAndOurs(t *testing.T) {
	t.Parallel()
	key, owner, thief := eth.GenerateKey(), config.Address(ethtest.CoopOwner), config.Address{9}
	url, client := startChain(t, chain.Script{Fork: "gloas"}, key)
	ours := &config.OnChainBuilder{Key: config.PublicKey(key.Public()), WithdrawalAddress: &owner}
	require.Regexp(t, `^WARN .*default settings will take none.*\n.*\nFAIL .*no builder with the roster's key`, builderFindings(t, client, ours))

	_, _, err := onchain.Deposit(t.Context(), client, key, owner, config.InEther(1e9-1))
	require.ErrorContains(t, err, "from 1 to")
	_, _, err = onchain.Deposit(t.Context(), client, key, owner, config.InEther(3e9))
	require.ErrorContains(t, err, "a first deposit is 1 ETH")
	tx, _, err := onchain.Deposit(t.Context(), client, key, owner, config.InEther(1e9))
	require.NoError(t, err)
	body, err := json.Marshal(tx)
	require.NoError(t, err)
	response, err := http.Post(url+"/deposit", "application/json", bytes.NewReader(body))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for _, want := range []string{"FAIL  builder    builder 3 is pending", "ok    builder    builder 3 is active, with 1 ETH and the withdrawal address " + owner.String()} {
		require.Eventually(t, func() bool { return strings.Contains(builderFindings(t, client, ours), want) }, 10*time.Second, 50*time.Millisecond, want)
	}

	ours.WithdrawalAddress = &thief
	require.Contains(t, builderFindings(t, client, ours), "FAIL  builder    the builder's stake belongs to "+owner.String())
	_, _, err = onchain.Deposit(t.Context(), client, key, thief, config.InEther(1e9))
	require.ErrorContains(t, err, "would go to that owner")
}

func TestNoDepositIsSignedBeforeTheFork(t *testing.T) {
	key := eth.GenerateKey()
	_, client := startChain(t, chain.Script{GloasEpoch: 1000}, key)
	_, _, err := onchain.Deposit(t.Context(), client, key, config.Address{1}, config.InEther(1e9))
	require.ErrorContains(t, err, "not on Gloas yet")
	require.Contains(t, builderFindings(t, client, nil), "default settings will take none")
}

func TestForksAheadAreWarnedOf(t *testing.T) {
	_, client := startChain(t, chain.Script{Fork: "gloas", HezeEpoch: 1000, IzarEpoch: 1500, UnknownForkEpoch: 2000}, eth.GenerateKey())
	require.Regexp(t, "WARN .*Izar will exit the builder", findings(config.Relay{}, func(e *exam) {
		e.beacon, e.setup.Roster.OnChainBuilder = client, &config.OnChainBuilder{}
		e.checkPQKey(t.Context(), client.Network())
	}))

	old := httptest.NewServer(chain.Simulator{Network: func() *eth.Network { return ethtest.Network(eth.Gloas, time.Now(), time.Second) }})
	defer old.Close()
	found := findings(config.Relay{Simulators: []string{old.URL}}, func(e *exam) {
		e.checkFork(client.Network())
		e.checkSimulator(t.Context(), client.Network())
	})
	require.Regexp(t, `(?s)WARN .*the fork later at epoch 2000.*FAIL .*the chain is on Gloas, but.*WARN .*does not know the fork heze`, found)
}
