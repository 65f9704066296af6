package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

type table struct {
	Rows    []map[string]string
	Summary map[string]any
}

func (s *shell) table(line string) (t table, _ error) {
	output, err := s.command(strings.Fields(line + " --format json")...).Output()
	if err != nil {
		return t, err
	}
	return t, json.Unmarshal(output, &t)
}

// Relays die as blocks are sold, and all of them miss one payload.
func TestTheBooksMatchTheChainAndAPoolCanAuditItsSlots(t *testing.T) {
	n, sh := startNetwork(t, "chain.fork=gloas", "chain.slot_length=4s", "chain.head_after=1500ms", "chain.stake_eth=0.00001", "chain.slots_per_epoch=2"), newShell(t)
	settings := filepath.Join(n.Dir, "tokyo-1", "relay.toml")
	loaded, err := config.Load(settings)
	require.NoError(t, err)
	deposit := sh.run(fmt.Sprintf("builder-deposit --amount-eth 2.5 --beacon %s --key-file %s --withdrawal-address %s", n.BeaconURL(usEast), loaded.BuilderKeyFile, config.Address(ethtest.CoopOwner)))

	var validators []string
	var last auction.Slot
	for i, dying := range [][]string{nil, {"us-east-1"}, {"all"}} {
		a := n.nextWithPreferences(t).Attributes
		n.payWallet(t, usEast, n.Plan.Slot(a.Slot).Final(), uint64(i+1)*100*gwei+7).require(t, http.StatusOK)
		sleepUntil(n.eth.SlotStart(a.Slot))
		bid := n.payloadBid(t, euWest, a)
		restart := func() error { return nil }
		if dying != nil {
			restart = n.breakNow(t, scenario.Kill, dying...)
		}
		n.Plan.Gossip(bid.SignBlock(n.eth, a))
		sleepUntil(n.eth.SlotStart(a.Slot).Add(n.eth.SlotDuration * 3 / 5))
		require.NoError(t, restart())
		for relay := range n.Relays() {
			n.awaitReady(t, relay)
		}
		if validators, last = append(validators, a.Proposer.String()), a.Slot; i == 0 {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, n.BeaconURL(usEast)+"/deposit", bytes.NewBufferString(deposit))
			require.NoError(t, err)
			n.do(t, request).require(t, http.StatusOK)
			sleepUntil(n.eth.SlotStart(a.Slot + 2)) // its offers are then in the record
		}
	}

	require.Eventually(t, func() bool {
		_, err := sh.table(fmt.Sprintf("statement --config %s --from %d", settings, last))
		return err == nil
	}, 20*n.eth.SlotDuration, time.Second)
	t.Log(sh.run("statement --by member --config " + settings))
	books, err := sh.table("statement --by slot --config " + settings)
	require.NoError(t, err)
	debts := map[uint64]*history.Debt{}
	for _, debt := range n.Recorder.History().Debts {
		debts[debt.Slot] = debt
	}
	require.Len(t, debts, 3)
	owed, paid := new(big.Int), new(big.Int)
	for _, debt := range debts {
		owed.Add(owed, auction.Value(debt.Owed).Big())
		paid.Add(paid, auction.Value(debt.Paid).Big())
	}
	inEther := func(wei *big.Int) string { return config.Ether(auction.Wei(wei.Uint64())).String() }
	require.Equal(t, inEther(owed), books.Summary["stake_spent_eth"])
	require.Equal(t, inEther(paid), books.Summary["takings_eth"])
	require.Equal(t, inEther(paid), books.Summary["wallet_eth"])
	require.Equal(t, "0.0000003", books.Summary["debts_eth"])
	require.Equal(t, "2.5", books.Summary["deposits_eth"])
	require.Equal(t, []any{map[string]any{"slot": fmt.Sprint(last), "what": "a block took the network's bid, and its payload never came"}}, books.Summary["differences"])
	require.Equal(t, "us-east-1", books.Rows[0]["taken_by"])
	require.Contains(t, books.Rows[0]["served_by"], "eu-west-1") // another has gossiped it

	sh.write("pool.csv", "name,pubkey\r\nours,"+validators[0]+"\r\n")
	audit, err := sh.table(fmt.Sprintf("audit-proposer pool.csv --relay %s --beacon %s", n.Relays()[tokyo].URL, n.BeaconURL(usEast)))
	require.NoError(t, err)
	require.Contains(t, audit.Rows, map[string]string{
		"slot": books.Rows[0]["slot"], "validator": validators[0], "verdict": "best", "sold": "true",
		"offered_eth": "0.000000100000000007", "best_eth": "0.000000100000000007", "why": "no bid was higher",
	})
}
