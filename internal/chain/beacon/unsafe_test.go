package beacon

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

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
			w, blocks := counted(&wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					fmt.Fprintf(w, `{"data":{"version":%q}}`, version)
				}
			})}, "/eth/v2/beacon/blocks")
			client := &Client{feeds: []*feed{newFeed(w.node())}}
			for sent := range 2 { // before and after its name is known
				verdict, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"))
				if safe {
					require.Equal(t, auction.Broadcast, verdict)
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
		_, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"))
		require.Zero(t, blocks.Load())
		require.Contains(t, detail, errLosesQueries.Error())

		mended.Store(true)
		viewAt(plan.Slot(3).Start)
		client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"))
		require.EqualValues(t, 1, blocks.Load())
	})
}
