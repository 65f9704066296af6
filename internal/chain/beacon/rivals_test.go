package beacon

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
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

// holdingBoth is a node with two blocks for slot 8. If it reorgs, the first is its head until the slot ends.
func holdingBoth(network *eth.Network, first, won ethtest.BeaconBlock, reorgs bool) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /eth/v1/beacon/headers/8", func(w http.ResponseWriter, _ *http.Request) {
		head := won
		if reorgs && network.SlotAt(time.Now()) <= 8 {
			head = first
		}
		fmt.Fprintf(w, `{%s,"root":"%s","header":{"message":{"slot":"8"}}}}`, heldOnChain, head.Root())
	})
	mux.HandleFunc("GET /eth/v1/beacon/headers/head", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"data":{"header":{"message":{"slot":"%d"}}}}`, network.SlotAt(time.Now()))
	})
	for root, block := range map[auction.Hash]ethtest.BeaconBlock{first.Root(): first, won.Root(): won} {
		mux.Handle("GET "+blocksPath+root.String(), cannedAnswer{200, string(block.SSZ())})
	}
	return mux
}

func TestAProposerIsReportedOnlyIfItsSecondBlockTakesTheStake(t *testing.T) {
	for name, c := range map[string]struct {
		same, unstaked, foreign, enveloped bool
		// The loser was the head for a while, or the node only lists it. Otherwise the relay gave it to the node.
		head, listed bool
		// The node has imported the loser, and has no peer to send it to.
		withheld          bool
		proposer          int
		failures, reports int32
	}{
		"it takes the stake":              {reports: 1},
		"the node fails at first":         {failures: 2, reports: 3},
		"the loser was the head":          {head: true, reports: 1},
		"the loser is only listed":        {listed: true, reports: 1},
		"only the winner is listed":       {listed: true, same: true},
		"it is listed, with its envelope": {listed: true, enveloped: true},
		"another validator's is listed":   {listed: true, proposer: 1},
		"the loser was withheld":          {withheld: true, reports: 1},
		"a withheld block has no rival":   {withheld: true, same: true},
		"its rival has an envelope":       {withheld: true, enveloped: true},
		"its rival takes no stake":        {withheld: true, unstaked: true},
		"its rival has another's bid":     {withheld: true, foreign: true},
		"its rival is another's":          {withheld: true, proposer: 1},
		"the same block won":              {same: true},
		"it has its envelope":             {enveloped: true},
		"it takes no stake":               {unstaked: true},
		"it has another's bid":            {foreign: true},
		"another validator has it":        {proposer: 1},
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
			mux, root := holdingBoth(network, first, won, c.head || c.withheld), won.Root()
			if c.listed {
				mux.Handle("GET /eth/v1/beacon/headers", cannedAnswer{200, fmt.Sprintf(`{"data":[{"root":"%s"},{"root":"%s"}]}`, root, first.Root())})
			}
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
			client.feeds[0].node.peerless.Store(c.withheld)
			if c.head || c.listed || c.withheld {
				client.Look(8, nil, false, func(Held) {})
			} else {
				block, err := eth.ParseBeaconBlock(network, first.SSZ(), true)
				require.NoError(t, err)
				client.NotePublic(block)
			}
			time.Sleep(time.Until(network.SlotStart(20)))
			require.Equal(t, c.reports, reports.Load(), name)
		})
	}
}

func stakedBlock(network *eth.Network, value phase0.Gwei) ethtest.BeaconBlock {
	bid := ethtest.PayloadBid{SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: &gloas.ExecutionPayloadBid{Value: value}}}
	return bid.SignBlock(network, ethtest.Attributes(network, 8, auction.Hash{1}, 0))
}

func TestNoOneNodeSettlesThatNoReportIsDue(t *testing.T) {
	type view struct {
		// The loser is on the node's chain until a slot. A stranded node has no later block till then.
		loserUntil      auction.Slot
		stranded, lists bool
		down            bool
	}
	for name, c := range map[string]struct {
		nodes   []view
		reports int32
	}{
		"only the backup lists the loser":    {[]view{{}, {lists: true}}, 2},
		"and the first is down":              {[]view{{down: true}, {lists: true}}, 1},
		"the node is stranded on the loser":  {[]view{{loserUntil: 16, stranded: true}}, 1},
		"the first is stranded for good":     {[]view{{loserUntil: 999, stranded: true}, {}}, 1},
		"the next block was built on it":     {[]view{{loserUntil: 11}}, 1},
		"no node has seen more than a block": {[]view{{}, {}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)
				loser, winner := stakedBlock(network, 0), stakedBlock(network, 1)
				client := &Client{network: network, logger: quiet}
				var reports atomic.Int32
				for _, v := range c.nodes {
					mux := holdingBoth(network, loser, winner, false)
					mux.HandleFunc("POST "+slashingsPath, func(http.ResponseWriter, *http.Request) { reports.Add(1) })
					if v.lists {
						mux.Handle("GET /eth/v1/beacon/headers", cannedAnswer{200, fmt.Sprintf(`{"data":[{"root":"%s"},{"root":"%s"}]}`, winner.Root(), loser.Root())})
					}
					node := &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						id := path.Base(r.URL.Path)
						if network.SlotAt(time.Now()) < v.loserUntil && (id == "8" || id == "head" && v.stranded) {
							fmt.Fprintf(w, `{%s,"root":"%s","header":{"message":{"slot":"8"}}}}`, heldOnChain, loser.Root())
						} else {
							mux.ServeHTTP(w, r)
						}
					})}
					node.down.Store(v.down)
					client.feeds = append(client.feeds, newFeed(node.node()))
				}
				go client.GuardStake(t.Context(), func(*eth.SignedBlock) error { return nil })
				client.Look(8, nil, false, func(Held) {})
				time.Sleep(time.Until(network.SlotStart(auction.Slot(10 + 2*network.SlotsPerEpoch))))
				require.Equal(t, c.reports, reports.Load())
				require.Empty(t, client.publicBlocks(8), "evidence is kept for two epochs")
			})
		})
	}
}
