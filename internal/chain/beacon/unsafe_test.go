package beacon

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// takesAnything returns a client whose one node answers 200 to any block, and counts those.
func takesAnything(version string) (*Client, *atomic.Int64) {
	w, blocks := counted(&wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `{"data":{"version":%q}}`, version)
		}
	})}, "/eth/v2/beacon/blocks")
	return &Client{feeds: []*feed{newFeed(w.node())}}, blocks
}

func TestAnUnknownClientIsSentNoBlockUnlessItIsTrusted(t *testing.T) {
	for version, problem := range map[string]string{
		"Stranger/v1":         `its client, "stranger/v1", ` + ErrUnknownClient.Error(),
		"Caplin/3.5.5":        ErrNoValidation.Error(),
		"proxy/v2 friend/v1":  "",
		"Nimbus/v26.12.1-abc": "",
	} {
		client, blocks := takesAnything(version)
		client.TrustClients([]string{"Friend", "Caplin"})
		_, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("an invalid block"), time.Minute)
		require.Contains(t, detail, problem)
		require.Equal(t, problem == "", blocks.Load() == 1, version)
	}
}

func TestALodestarThatSkipsSignaturesIsSentNoBlock(t *testing.T) {
	for version, safe := range map[string]bool{
		"Lodestar/v1.44.0/0aa4715":   false,
		"Lodestar/v1.5.1":            false,
		"Lodestar/v1.46.9/stable/ab": false,
		"Lodestar/dev":               false,
		"proxy/v2 Lodestar/v1.44.0":  false,
		"Lodestar/v1.47.0/0aa4715":   true,
		"Lodestar/v1.100.0":          true,
		"Lodestar/v2.0.0":            true,
	} {
		t.Run(version, func(t *testing.T) {
			client, blocks := takesAnything(version)
			for sent := range 2 { // before and after its name is known
				verdict, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
				if safe {
					require.Equal(t, auction.Relayed, verdict)
					require.EqualValues(t, sent+1, blocks.Load())
				} else {
					require.Zero(t, blocks.Load())
					require.Contains(t, detail, ErrOldLodestar.Error())
				}
			}
		})
	}
}

func TestANodeBehindAProxyThatDropsQueriesIsSentNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var mended atomic.Bool
		w, blocks := counted(&wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !mended.Load() && r.URL.Path == "/eth/v1/events" {
				http.Error(w, `{"code":400,"message":"missing field topics"}`, http.StatusBadRequest)
				return
			}
			node.handler.ServeHTTP(w, r)
		})}, "/eth/v2/beacon/blocks")
		client, viewAt := follow(t, w)

		viewAt(plan.Slot(2).Start)
		_, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
		require.Zero(t, blocks.Load())
		require.Contains(t, detail, errLosesQueries.Error())

		mended.Store(true)
		viewAt(plan.Slot(3).Start)
		client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
		require.EqualValues(t, 1, blocks.Load())
	})
}

func TestUnsafePublishingDoesNothingOnMainnet(t *testing.T) {
	for root, sent := range map[auction.Hash]int{eth.MainnetValidatorsRoot: 0, {1}: 1} {
		client, blocks := takesAnything("Caplin/3.5.5")
		client.network, client.logger = &eth.Network{GenesisValidatorsRoot: root}, slog.New(slog.DiscardHandler)
		client.AllowUnsafePublishing()
		client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("an invalid block"), time.Minute)
		require.EqualValues(t, sent, blocks.Load())
	}
}

func TestOneMembersTrustInAClientLeaksNoPayload(t *testing.T) {
	client, blocks := takesAnything("Stranger/v1")
	client.TrustClients([]string{"Stranger"})
	client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("an invalid block"), time.Minute)
	var breach error
	if blocks.Load() > 0 {
		breach = errors.New("a node that validates nothing was given a payload, on one member's word")
	}
	knownbug.Expect(t, "U5", breach)
}
