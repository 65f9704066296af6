package beacon

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

type cannedAnswer struct {
	status int
	says   string
}

func (a cannedAnswer) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(a.status)
	if a.status == http.StatusOK {
		fmt.Fprint(w, a.says)
	} else {
		fmt.Fprintf(w, `{"message":%q}`, a.says)
	}
}

func TestEnvelopeVerdicts(t *testing.T) {
	ok, absent := cannedAnswer{status: 200}, cannedAnswer{status: 404}
	found, page := cannedAnswer{200, string(publishedRoot[:])}, cannedAnswer{200, "<html>Sign in</html>"}
	imported := cannedAnswer{200, fmt.Sprintf(`{%s,"root":"%s"}}`, heldOnChain, publishedRoot)}
	// The zero answer stands for an envelope that must not be sent.
	for name, c := range map[string]struct {
		block, header, envelope, held cannedAnswer
		want                          auction.Verdict
	}{
		"both accepted":                 {ok, absent, ok, absent, auction.Relayed},
		"the proposer's block first":    {cannedAnswer{status: 202}, imported, ok, absent, auction.Relayed},
		"another relay's copy first":    {ok, imported, cannedAnswer{400, "duplicate"}, found, auction.Broadcast},
		"500 for a known block":         {cannedAnswer{500, "BLOCK_ERROR_ALREADY_KNOWN"}, imported, ok, absent, auction.Relayed},
		"500 for a known envelope":      {ok, imported, cannedAnswer{500, "ALREADY_KNOWN"}, found, auction.Broadcast},
		"202 alone":                     {ok, absent, cannedAnswer{status: 202}, absent, auction.Dropped},
		"accepted and imported":         {ok, imported, ok, found, auction.Broadcast},
		"202 with the engine's refusal": {ok, absent, cannedAnswer{202, "envelope import failed: RejectedByExecutionEngine"}, absent, auction.InvalidPayload},
		"202 while columns are missing": {ok, absent, cannedAnswer{202, "envelope for slot 8 was broadcast but not fully imported"}, absent, auction.Relayed},
		"a proxy's page":                {ok, absent, page, page, auction.Unreachable},
		"an equivocation, found late":   {ok, absent, cannedAnswer{400, "equivocation"}, absent, auction.Rejected},
		"an invalid payload":            {ok, absent, cannedAnswer{400, "invalid execution payload"}, absent, auction.InvalidPayload},
		"an invalid envelope":           {ok, absent, cannedAnswer{400, "Invalid execution payload envelope: bad signature"}, absent, auction.Rejected},
		"a syncing node":                {ok, absent, cannedAnswer{status: 503}, absent, auction.Unreachable},
		"500 for an unknown block":      {block: cannedAnswer{status: 500}, header: absent, want: auction.Unreachable},
		"202 for a block not held":      {block: cannedAnswer{status: 202}, header: absent, want: auction.Unproven},
		"an exit that came already":     {block: cannedAnswer{400, "ExitInvalid: AlreadyExited"}, header: absent, want: auction.Unproven},
		"an invalid block":              {block: cannedAnswer{400, "bad state root"}, header: absent, want: auction.Rejected},
		"an equivocating block":         {block: cannedAnswer{400, "equivocation"}, header: imported, want: auction.Rejected},
		"the parent's payload":          {block: cannedAnswer{400, "invalid execution payload"}, header: absent, want: auction.Rejected},
	} {
		synctest.Test(t, func(t *testing.T) {
			mux := http.NewServeMux()
			mux.Handle("GET /eth/v1/node/version", cannedAnswer{200, `{"data":{"version":"Lighthouse/v1"}}`})
			mux.Handle("GET /eth/v1/node/syncing", saying(`{"data":{}}`))
			mux.Handle("GET /eth/v1/beacon/headers/{id}", c.header)
			mux.Handle("POST /eth/v2/beacon/blocks", c.block)
			mux.Handle("GET "+envelopesPath+"/{id}", c.held)
			mux.HandleFunc("POST "+envelopesPath, func(w http.ResponseWriter, r *http.Request) {
				assert.NotZero(t, c.envelope, name)
				assert.Equal(t, "consensus_and_equivocation", r.URL.Query().Get("broadcast_validation"))
				c.envelope.ServeHTTP(w, r)
			})
			client := &Client{feeds: []*feed{newFeed((&wire{handler: mux}).node())}}
			verdict, _ := client.PublishEnvelope(t.Context(), &eth.SignedBlock{Fork: eth.Gloas, Root: auction.Hash{1}}, []byte("envelope"), time.Second, false)
			require.Equal(t, c.want, verdict, name)
		})
	}
}

// taker is a node that holds the block, answers it as told, and counts envelopes.
type taker struct {
	block     cannedAnswer
	envelopes atomic.Int32
}

func (n *taker) feed() *feed {
	mux := http.NewServeMux()
	mux.Handle("GET /eth/v1/node/version", cannedAnswer{200, `{"data":{"version":"Lighthouse/v1"}}`})
	mux.Handle("GET /eth/v1/beacon/headers/{id}", cannedAnswer{200, fmt.Sprintf(`{%s,"root":"%s","header":{"message":{"slot":"8"}}}}`, heldOnChain, publishedRoot)})
	mux.Handle("POST /eth/v2/beacon/blocks", &n.block)
	mux.HandleFunc("POST "+envelopesPath, func(http.ResponseWriter, *http.Request) { n.envelopes.Add(1) })
	return newFeed((&wire{handler: mux}).node())
}

func TestANodeThatRefusedABlockGetsItsEnvelopeOnceItHasTheVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peerless, doubting := &taker{block: cannedAnswer{status: 200}}, &taker{block: cannedAnswer{400, "proposer has already been seen"}}
		client := &Client{network: ethtest.Network(eth.Gloas, time.Now(), 12*time.Second), feeds: []*feed{peerless.feed(), doubting.feed()}}
		for sent, voted := range []bool{false, true} {
			client.PublishEnvelope(t.Context(), &eth.SignedBlock{Fork: eth.Gloas, Root: publishedRoot}, []byte("envelope"), time.Second, voted)
			synctest.Wait()
			require.EqualValues(t, 1, peerless.envelopes.Load())
			require.EqualValues(t, sent, doubting.envelopes.Load())

			held, err := client.feeds[1].node.look(client.network, 8, []auction.Hash{publishedRoot}, false)
			require.NoError(t, err)
			require.Equal(t, voted, held.Enveloped, "the relay tries again for as long as a look finds a node without it")
		}
	})
}

func TestANodeThatHasSeenARivalPublishesOnlyAnUnbeatableBlocksEnvelope(t *testing.T) {
	const members = 20
	for name, c := range map[string]struct {
		votes   uint64
		unvoted bool
		slow    time.Duration
		want    auction.Verdict
	}{
		"over four fifths":           {votes: 17, want: auction.Relayed},
		"four fifths":                {votes: 16, want: auction.Rejected},
		"a bare majority":            {votes: 11, want: auction.Rejected},
		"no votes were asked for":    {votes: members, unvoted: true, want: auction.Rejected},
		"they were counted too late": {votes: members, slow: lookTimeout * 3 / 4, want: auction.Rejected},
	} {
		synctest.Test(t, func(t *testing.T) {
			block := &eth.SignedBlock{Fork: eth.Gloas, Root: publishedRoot}
			mux := http.NewServeMux()
			mux.Handle("GET /eth/v1/node/version", cannedAnswer{200, `{"data":{"version":"Lighthouse/v1"}}`})
			mux.Handle("POST /eth/v2/beacon/blocks", cannedAnswer{status: 200})
			mux.HandleFunc("GET /eth/v1/beacon/states/head/committees", func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(c.slow)
				fmt.Fprintf(w, `{"data":[{"validators":[%s"0"]}]}`, strings.Repeat(`"1",`, members-1))
			})
			mux.HandleFunc("POST "+envelopesPath, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Query().Get("broadcast_validation") != "consensus" {
					cannedAnswer{400, `envelope rejected: InternalError("Slashable")`}.ServeHTTP(w, r)
				}
			})
			n := (&wire{handler: mux}).node()
			for attester := range c.votes {
				n.heard.add(vote{Attester: attester, Data: voteData{block.Slot, common.Hash(block.Root)}}, block.Slot, false)
			}
			client := &Client{feeds: []*feed{newFeed(n)}}
			verdict, _ := client.PublishEnvelope(t.Context(), block, []byte("envelope"), lookTimeout/2, !c.unvoted)
			require.Equal(t, c.want, verdict, name)
		})
	}
}

func TestTheParentsGasLimitIsFoundAcrossTheForkAndPastAWithheldPayload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withheld := chain.Event{Kind: chain.WithheldPayload, Slot: 3, At: tomlfile.Duration{Duration: -time.Second}}
		plan := newPlan(t, chain.Script{SlotsPerEpoch: 2, GloasEpoch: 1, Events: []chain.Event{withheld}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, node)
		for slot := auction.Slot(1); slot <= 4; slot++ {
			viewAt(plan.Slot(slot).Start)
			for _, parent := range plan.Slot(slot).Parents {
				limit, err := client.feeds[0].node.parentGasLimit(t.Context(), client.Network(), parent.Attributes)
				require.NoError(t, err, "slot %d", slot)
				require.EqualValues(t, ethtest.GasLimit, limit)
			}
		}
	})
}

func TestTheParentsGasLimitIsFoundPastAnyRunOfWithheldPayloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastKept, head = 20, 60
		mux := http.NewServeMux()
		for slot := byte(1); slot <= head; slot++ {
			root := auction.Hash{slot}
			mux.Handle("GET /eth/v1/beacon/headers/"+root.String(), saying(fmt.Sprintf(`{"data":{"header":{"message":{"slot":"%d","parent_root":"%s"}}}}`, slot, auction.Hash{slot - 1})))
			bid := fmt.Sprintf(`{"block_hash":"%s","parent_block_hash":"%s","gas_limit":"%d"}`, auction.Hash{0, slot}, auction.Hash{0, min(slot-1, lastKept)}, slot)
			mux.Handle("GET "+blocksPath+root.String(), saying(`{"data":{"message":{"body":{"signed_execution_payload_bid":{"message":`+bid+`}}}}}`))
		}
		node, network := (&wire{handler: mux}).node(), ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)
		attributes := &eth.Attributes{Slot: head + 1, ParentRoot: auction.Hash{head}, ParentHash: auction.Hash{0, lastKept}}
		limit, err := node.parentGasLimit(t.Context(), network, attributes)
		require.NoError(t, err)
		require.EqualValues(t, lastKept, limit)

		attributes.ParentHash = auction.Hash{0, 1}
		_, err = node.parentGasLimit(t.Context(), network, attributes)
		require.ErrorIs(t, err, errMisnamed, "the search for a block that none builds on ends")
	})
}

func TestAnEnvelopeTakesASlowNodeTwoRequests(t *testing.T) {
	const pace = 300 * time.Millisecond
	for name, c := range map[string]struct {
		block  cannedAnswer
		before func(*Client)
		want   time.Duration
	}{
		"it took the block": {cannedAnswer{status: 200}, func(c *Client) { c.PublishBlock(context.Background(), 8, publishedRoot, []byte("block")) }, pace},
		"it showed it":      {cannedAnswer{400, "duplicate"}, func(c *Client) { c.Look(8, []auction.Hash{publishedRoot}, false, func(Held) {}); time.Sleep(pace + 1) }, 2 * pace},
	} {
		synctest.Test(t, func(t *testing.T) {
			taker := &taker{block: c.block}
			f := taker.feed()
			require.NoError(t, f.node.checkValidates(t.Context()))
			link := f.node.http.Transport.(*wire)
			prompt := link.handler
			link.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if taker.envelopes.Load() == 0 {
					time.Sleep(pace)
				}
				prompt.ServeHTTP(w, r)
			})
			client := &Client{network: ethtest.Network(eth.Gloas, time.Now(), 12*time.Second), feeds: []*feed{f}, logger: slog.New(slog.DiscardHandler)}
			c.before(client)
			start := time.Now()
			client.PublishEnvelope(t.Context(), &eth.SignedBlock{Fork: eth.Gloas, Root: publishedRoot}, []byte("envelope"), time.Minute, false)
			require.Equal(t, c.want, time.Since(start), name)
			require.EqualValues(t, 1, taker.envelopes.Load())
			time.Sleep(time.Minute)
		})
	}
}
