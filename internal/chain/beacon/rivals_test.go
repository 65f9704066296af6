package beacon

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAProposerIsReportedOnlyIfItsSecondBlockTakesTheStake(t *testing.T) {
	for name, c := range map[string]struct {
		same, unstaked, foreign, enveloped bool
		proposer                           int
		failures, reports                  int32
	}{
		"it takes the stake":       {reports: 1},
		"the node fails at first":  {failures: 2, reports: 3},
		"the same block won":       {same: true},
		"it has its envelope":      {enveloped: true},
		"it takes no stake":        {unstaked: true},
		"it has another's bid":     {foreign: true},
		"another validator has it": {proposer: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)
			sign := func(proposer int, value phase0.Gwei) ethtest.BeaconBlock {
				bid := ethtest.PayloadBid{SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: &gloas.ExecutionPayloadBid{Value: value}}}
				return bid.SignBlock(network, ethtest.Attributes(network, 8, auction.Hash{1}, proposer))
			}
			first, won := sign(0, 1), sign(c.proposer, 2)
			if c.same {
				won = first
			} else if c.unstaked {
				won = sign(0, 0)
			}

			var reports atomic.Int32
			mux, root := http.NewServeMux(), won.Root()
			mux.Handle("GET /eth/v1/beacon/headers/8", cannedAnswer{200, fmt.Sprintf(`{%s,"root":"%s","header":{"message":{"slot":"8"}}}}`, heldOnChain, root)})
			mux.Handle("GET "+blocksPath+root.String(), cannedAnswer{200, string(won.SSZ())})
			if c.enveloped {
				mux.Handle("GET "+envelopesPath+"/"+root.String(), cannedAnswer{200, string(root[:])})
			}
			mux.HandleFunc("POST "+slashingsPath, func(w http.ResponseWriter, r *http.Request) {
				var slashing phase0.ProposerSlashing
				assert.NoError(t, json.NewDecoder(r.Body).Decode(&slashing))
				for block, header := range map[ethtest.BeaconBlock]*phase0.SignedBeaconBlockHeader{first: slashing.SignedHeader1, won: slashing.SignedHeader2} {
					signed, err := header.Message.HashTreeRoot()
					assert.NoError(t, err)
					assert.EqualValues(t, block.Root(), signed)
					assert.Equal(t, block.Signature, header.Signature)
				}
				if reports.Add(1) <= c.failures {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			})

			client := &Client{network: network, logger: quiet, feeds: []*feed{newFeed((&wire{handler: mux}).node())}}
			go client.GuardStake(t.Context(), func(*eth.SignedBlock) error {
				if c.foreign {
					return errors.New("another builder's")
				}
				return nil
			})
			block, err := eth.ParseBeaconBlock(network, first.SSZ(), true)
			require.NoError(t, err)
			client.NotePublic(block)
			time.Sleep(time.Until(network.SlotStart(20)))
			require.Equal(t, c.reports, reports.Load(), name)
		})
	}
}
