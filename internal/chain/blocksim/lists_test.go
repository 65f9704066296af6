package blocksim

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// hezeBlock has each of Gloas's lists, and so many registrations.
func hezeBlock(validators, builders int) Block {
	network := ethtest.Network(eth.Heze, time.Unix(1_700_000_000, 0), 12*time.Second)
	bid := ethtest.NewBid(network, ethtest.Attributes(network, 1, auction.Hash{1}, 0), ethtest.Builder(0), auction.Wei(1))
	bid.Requests = ethtest.Requests(eth.Heze)
	bid.Requests.ValidatorKeys, bid.Requests.BuilderKeys = bid.Requests.ValidatorKeys[:validators], bid.Requests.BuilderKeys[:builders]
	s := bid.Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0))
	return Block{Fork: s.Fork, Payload: s.Payload, RegisteredGasLimit: 1}
}

// byText gives a call to one node if it has some text, and otherwise to another.
func byText(text string, with, without http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		call, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(call)); bytes.Contains(call, []byte(text)) {
			with.ServeHTTP(w, r)
		} else {
			without.ServeHTTP(w, r)
		}
	}
}

func TestAHezeBlockIsSentInAFormThatItsNodeTakes(t *testing.T) {
	seven, five := chain.Simulator{Lists: 7}, chain.Simulator{}
	for name, c := range map[string]struct {
		node          http.Handler
		calls         int32
		registrations bool
	}{
		"reth":                  {five, 2, false},
		"names the field":       {byText("pq_registrations", objecting(invalidParams, "unknown field `builder_pq_registrations`"), five), 2, false},
		"skips what is unknown": {byText("pq_data", objecting(-32000, "blockhash mismatch, want 0x1, got 0x2"), seven), 2, false},
		"takes seven":           {seven, 2, true},
		"demands seven":         {byText("pq_registrations", seven, objecting(invalidParams, "Invalid params")), 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			var calls atomic.Int32
			node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { calls.Add(1); c.node.ServeHTTP(w, r) })
			s := simulatorOf(t, node)
			require.NoError(t, s.Validate(t.Context(), hezeBlock(0, 0)))
			require.NoError(t, s.Validate(t.Context(), hezeBlock(0, 0)))
			require.Equal(t, c.calls, calls.Load(), "the form is remembered")
			for _, block := range []Block{hezeBlock(2, 1), hezeBlock(1, 0), hezeBlock(0, 1)} {
				if err := s.Validate(t.Context(), block); c.registrations {
					require.NoError(t, err)
				} else {
					var refusal *auction.Refusal
					require.ErrorAs(t, err, &refusal)
					require.Equal(t, auction.Unavailable, refusal.Code)
					require.Contains(t, refusal.Detail, "send a block without them")
				}
				require.NoError(t, s.Validate(t.Context(), hezeBlock(0, 0)), "only that block is refused")
				require.NoError(t, simulatorOf(t, node, seven).Validate(t.Context(), block), "the next node is asked")
			}
		})
	}
}

func TestAVerdictOnABlockWithRegistrationsStands(t *testing.T) {
	var refusal *auction.Refusal
	require.ErrorAs(t, simulatorOf(t, objecting(invalidParams, "mismatched block requests hash")).Validate(t.Context(), hezeBlock(1, 1)), &refusal)
	require.Equal(t, auction.SimulationFailed, refusal.Code)
}

func TestAnIzarBlockIsSentInAFormThatItsNodeTakes(t *testing.T) {
	network := ethtest.Network(eth.Gloas, time.Now().Add(-time.Hour), 12*time.Second)
	ethtest.Schedule(network, eth.Heze, 1)
	ethtest.Schedule(network, eth.Izar, 2)
	upgrade := UpgradeFor(network, 64)
	require.Equal(t, UpgradeFor(network, 63), upgrade, "execution nodes have no fork at Izar")
	for _, known := range []int{5, 7, 9} {
		s := simulatorOf(t, chain.Simulator{Lists: known, Network: func() *eth.Network { return network }})
		for _, newest := range []eth.Fork{eth.Izar, eth.Gloas, eth.Heze, eth.Izar} {
			bid := ethtest.NewBid(network, ethtest.Attributes(network, 64, auction.Hash{1}, 0), ethtest.Builder(0), auction.Wei(1))
			bid.Requests = ethtest.Requests(newest)
			sent := bid.Submit(ethtest.NewBody(eth.Izar, 1, 2000, 0))
			err := s.Validate(t.Context(), Block{Fork: sent.Fork, Payload: sent.Payload, RegisteredGasLimit: 1, Upgrade: upgrade})
			if newest.RequestLists() <= known {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "send a block without them")
			}
		}
	}
}
