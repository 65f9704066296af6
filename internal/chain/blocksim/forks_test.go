package blocksim

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestANodeThatHasMissedHezeJudgesNoBlockOfIt(t *testing.T) {
	genesis := time.Now()
	hezeAt := func(epoch uint64) *eth.Network {
		network := ethtest.Network(eth.Fulu, genesis, 12*time.Second)
		ethtest.Schedule(network, eth.Gloas, 1)
		if epoch != eth.Never {
			ethtest.Schedule(network, eth.Heze, epoch)
		}
		return network
	}
	network := hezeAt(3)
	const first, settled = 3 * 32, 5 * 32
	for name, c := range map[string]struct {
		knows          *eth.Network
		atFirst, later string
	}{
		"upgraded":                 {network, "", ""},
		"not upgraded":             {hezeAt(eth.Never), "its schedule has no fork at", "its schedule has no fork at"},
		"on a date that was moved": {hezeAt(2), "its schedule has no fork at", "its schedule has no fork at"},
		"with no eth_config":       {nil, "does not serve eth_config", ""},
	} {
		t.Run(name, func(t *testing.T) {
			node := httptest.NewServer(chain.Simulator{Network: func() *eth.Network { return c.knows }})
			defer node.Close()
			require.Equal(t, c.atFirst != "", Unready(t.Context(), node.URL, network, 1) != nil, "it is known ahead")
			simulator := New(slog.New(slog.DiscardHandler), node.URL)
			for slot, want := range map[auction.Slot]string{first - 1: "", first: c.atFirst, settled: c.later} {
				attributes := ethtest.Attributes(network, slot, auction.Hash{1}, 0)
				s := ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(1)).Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0))
				err := simulator.Validate(t.Context(), Block{Fork: s.Fork, Upgrade: UpgradeFor(network, slot), Payload: s.Payload, RegisteredGasLimit: 1})
				if want == "" {
					require.NoError(t, err)
					continue
				}
				var refusal *auction.Refusal
				require.ErrorAs(t, err, &refusal)
				require.Equal(t, auction.Unavailable, refusal.Code)
				require.Regexp(t, "does not know the fork heze.*"+want, refusal.Detail)
			}
		})
	}
}

func TestAMissingMethodNamesTheFork(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32601,"message":"Method not found"}}`)
	}))
	defer node.Close()
	require.ErrorContains(t, Ping(t.Context(), node.URL, eth.Gloas), "does not know the fork gloas: it has no flashbots_validateBuilderSubmissionV6")
}

func TestANodeWithGloassMethodMustHaveItsDateToo(t *testing.T) {
	genesis := time.Now()
	network, without := ethtest.Network(eth.Fulu, genesis, 12*time.Second), ethtest.Network(eth.Fulu, genesis, 12*time.Second)
	ethtest.Schedule(network, eth.Gloas, 3)
	unready := func(knows *eth.Network) *ForkError {
		node := httptest.NewServer(chain.Simulator{Network: func() *eth.Network { return knows }})
		defer node.Close()
		return Unready(t.Context(), node.URL, network, 1)
	}
	require.Nil(t, unready(network))
	require.Nil(t, unready(nil), "with no eth_config, the method speaks for it")
	require.NotNil(t, unready(without))
	require.ErrorContains(t, unready(without), "gloas: its schedule has no fork at")
}

func TestANodeMustHaveTheDateOfANewBlobLimit(t *testing.T) {
	genesis := time.Now()
	network, without := ethtest.Network(eth.Fulu, genesis, 12*time.Second), ethtest.Network(eth.Fulu, genesis, 12*time.Second)
	network.BlobSchedule = append(network.BlobSchedule, eth.BlobLimit{Epoch: 3, MaxBlobs: 32})
	for knows, ready := range map[*eth.Network]bool{network: true, without: false} {
		node := httptest.NewServer(chain.Simulator{Network: func() *eth.Network { return knows }})
		defer node.Close()
		require.Equal(t, ready, Unready(t.Context(), node.URL, network, 1) == nil)
		require.NoError(t, PingFor(t.Context(), node.URL, network, 3*32-1))
		require.Equal(t, ready, PingFor(t.Context(), node.URL, network, 3*32) == nil)
	}
}
