package beacon

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A proposer can have the slot before looked at, by sending its block again.
func TestALookAtOneSlotDoesNotKeepOutTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := (&wire{handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(10 * time.Millisecond)
			fmt.Fprintf(w, `{"data":{"root":"%s","header":{"message":{"slot":"8"}}}}`, publishedRoot)
		})}).node()
		client := &Client{network: ethtest.Network(eth.Fulu, time.Now(), 12*time.Second), feeds: []*feed{newFeed(node)}}
		found := make(chan auction.Slot, 3)
		for _, slot := range []auction.Slot{7, 8, 8} {
			client.Look(slot, nil, false, func(Held) { found <- slot })
		}
		time.Sleep(lookTimeout)
		require.Len(t, found, 1)
		require.EqualValues(t, 8, <-found)
	})
}

// votedNode holds a Gloas block of slot 8, and has heard all of a committee vote for it. It has seen the block before, and is as slow as told.
func votedNode(block ethtest.BeaconBlock, pooled bool, delay func(*http.Request) time.Duration, enveloped func()) *node {
	mux := http.NewServeMux()
	mux.Handle("GET /eth/v1/beacon/headers/{id}", cannedAnswer{200, fmt.Sprintf(`{%s,"root":"%s","header":{"message":{"slot":"8"}}}}`, heldOnChain, block.Root())})
	mux.Handle("GET "+blocksPath+"{id}", cannedAnswer{200, string(block.SSZ())})
	mux.Handle("POST /eth/v2/beacon/blocks", cannedAnswer{status: 202})
	mux.Handle("GET /eth/v1/node/version", cannedAnswer{200, `{"data":{"version":"Lighthouse/v1"}}`})
	mux.Handle("GET /eth/v1/beacon/states/head/committees", cannedAnswer{200, `{"data":[{"validators":["1"]}]}`})
	pool := ""
	if pooled {
		pool = fmt.Sprintf(`{"aggregation_bits":"0x03","data":{"slot":"8","beacon_block_root":"%s"}}`, block.Root())
	}
	mux.Handle("GET /eth/v2/beacon/pool/attestations", cannedAnswer{200, `{"data":[` + pool + `]}`})
	mux.HandleFunc("POST "+envelopesPath, func(http.ResponseWriter, *http.Request) { enveloped() })
	n := (&wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !wait.For(r.Context(), delay(r)) {
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		mux.ServeHTTP(w, r)
	})}).node()
	n.client.Store(new("lighthouse/v1"))
	n.heard.add(vote{Data: voteData{8, common.Hash(block.Root())}}, 8, false)
	return n
}

func TestASlowNodeGetsTheEnvelopeOfABlockWithTheVotes(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// Requests with this in their paths are slow, or only the first of them.
		path         string
		takes        time.Duration
		once, pooled bool
		by           time.Duration
	}{
		"every request":               {path: "/", takes: 550 * ms, by: 4000 * ms},
		"committees, beside the pool": {path: "committees", takes: time.Minute, pooled: true, by: 500 * ms},
		"committees, with no pool":    {path: "committees", takes: 1100 * ms, by: 1500 * ms},
		"one header hangs":            {path: "headers", takes: time.Minute, once: true, by: 1500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)
				var spent, enveloped, voted atomic.Bool
				n := votedNode(stakedBlock(network, 1), c.pooled, func(r *http.Request) time.Duration {
					if !strings.Contains(r.URL.Path, c.path) || spent.Swap(c.once) {
						return ms
					}
					return c.takes
				}, func() { enveloped.Store(true) })
				client := &Client{network: network, logger: quiet, feeds: []*feed{newFeed(n)}}

				var block atomic.Pointer[eth.SignedBlock]
				for by := time.Now().Add(c.by); time.Now().Before(by); time.Sleep(100 * ms) {
					var known []auction.Hash
					if b := block.Load(); b != nil {
						known = append(known, b.Root)
					}
					client.Look(8, known, true, func(held Held) {
						if block.CompareAndSwap(nil, held.Block); held.Supported && !voted.Swap(true) {
							client.PublishEnvelope(t.Context(), block.Load(), []byte("envelope"), time.Until(by), true)
						}
					})
				}
				assert.True(t, enveloped.Load())
				time.Sleep(2 * requestTimeout)
			})
		})
	}
}

func TestASlowNodeGetsTheEnvelopeOfABlockThatOnlyJustGotTheVotes(t *testing.T) {
	const ms = time.Millisecond
	const blockAt, envelopeDue = 2800 * ms, 6000 * ms
	getsEnvelope := func(eachRequest time.Duration) bool {
		var enveloped, voted atomic.Bool
		synctest.Test(t, func(t *testing.T) {
			network := ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)
			n := votedNode(stakedBlock(network, 1), true, func(*http.Request) time.Duration { return eachRequest }, func() { enveloped.Store(true) })
			client := &Client{network: network, logger: quiet, feeds: []*feed{newFeed(n)}}

			var block atomic.Pointer[eth.SignedBlock]
			for by := time.Now().Add(envelopeDue - blockAt); time.Now().Before(by); time.Sleep(100 * ms) {
				var known []auction.Hash
				if b := block.Load(); b != nil {
					known = append(known, b.Root)
				}
				client.Look(8, known, true, func(held Held) {
					if block.CompareAndSwap(nil, held.Block); held.Supported && !voted.Swap(true) {
						client.PublishEnvelope(t.Context(), block.Load(), []byte("envelope"), time.Until(by), true)
					}
				})
			}
			time.Sleep(2 * requestTimeout)
		})
		return enveloped.Load()
	}
	require.True(t, getsEnvelope(310*ms))
	require.True(t, getsEnvelope(900*ms))
}

func TestOnlyAVotedBlockAtAValidatingNodeIsNotGivenAgain(t *testing.T) {
	for name, c := range map[string]struct {
		client                string
		unvoted, losesQueries bool
		blocks, envelopes     int32
	}{
		"it validates":     {client: "lighthouse/v1", envelopes: 1},
		"no votes":         {client: "lighthouse/v1", unvoted: true, blocks: 1, envelopes: 1},
		"it was Caplin":    {client: "caplin", blocks: 1, envelopes: 1},
		"it loses queries": {client: "lighthouse/v1", losesQueries: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)
			signed := stakedBlock(network, 1)
			var blocks, envelopes atomic.Int32
			n := votedNode(signed, false, func(r *http.Request) time.Duration {
				if r.URL.Path == "/eth/v2/beacon/blocks" {
					blocks.Add(1)
				}
				return time.Millisecond
			}, func() { envelopes.Add(1) })
			n.client.Store(&c.client)
			n.losesQueries.Store(c.losesQueries)
			_, err := n.look(network, 8, []auction.Hash{signed.Root()}, false)
			require.NoError(t, err)
			client := &Client{feeds: []*feed{newFeed(n)}}
			client.PublishEnvelope(t.Context(), &eth.SignedBlock{Fork: eth.Gloas, Root: signed.Root()}, []byte("envelope"), time.Second, !c.unvoted)
			require.Equal(t, c.blocks, blocks.Load(), name)
			require.Equal(t, c.envelopes, envelopes.Load(), name)
		})
	}
}
