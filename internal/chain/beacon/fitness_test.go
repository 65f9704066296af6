package beacon

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestANodeThatAilsBehindAnOpenStreamIsNoPublisher(t *testing.T) {
	for name, c := range map[string]struct {
		answer  http.HandlerFunc
		within  time.Duration
		problem string
	}{
		"no execution client":    {saying(`{"data":{"el_offline":true}}`), 600 * time.Millisecond, errELOffline.Error()},
		"syncing":                {saying(`{"data":{"is_syncing":true}}`), 600 * time.Millisecond, errSyncing.Error()},
		"frozen":                 {func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, 3100 * time.Millisecond, errFrozen.Error()},
		"behind a failing proxy": {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, 1100 * time.Millisecond, errFrozen.Error()},
		"only limited":           {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) }, 4 * time.Second, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				plan := newPlan(t, chain.Script{}, 1)
				_, node := startNode(t, plan, chain.ServerOptions{})
				var ails atomic.Bool
				ailing := overlaid(node, map[string]http.HandlerFunc{"/eth/v1/node/syncing": func(w http.ResponseWriter, r *http.Request) {
					if ails.Load() {
						c.answer(w, r)
					} else {
						node.handler.ServeHTTP(w, r)
					}
				}})
				client, viewAt := follow(t, ailing)
				_, withSpare := follow(t, ailing, node)
				require.True(t, viewAt(plan.Slot(2).Start).Publishes())

				ails.Store(true)
				require.Equal(t, c.problem == "", viewAt(time.Now().Add(c.within)).Publishes())
				require.Equal(t, c.problem, client.Status()[0].Problem)
				require.True(t, withSpare(time.Now()).Publishes())

				ails.Store(false)
				require.True(t, viewAt(time.Now().Add(2*time.Second)).Publishes())
			})
		})
	}
}

func TestANodeThatRecoversBehindALimitingProxyIsAPublisherAgain(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var status atomic.Int32
		_, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{"/eth/v1/node/syncing": func(w http.ResponseWriter, r *http.Request) {
			if code := status.Load(); code != 0 {
				w.WriteHeader(int(code))
			} else {
				node.handler.ServeHTTP(w, r)
			}
		}}))
		require.True(t, viewAt(plan.Slot(2).Start).Publishes())
		status.Store(http.StatusBadGateway)
		require.False(t, viewAt(time.Now().Add(1300*time.Millisecond)).Publishes())
		status.Store(http.StatusTooManyRequests)
		if !viewAt(time.Now().Add(4 * time.Second)).Publishes() {
			breach = errors.New("a node that answers every other request still counts as down")
		}
	})
	knownbug.Expect(t, "N12", breach)
}

func TestOnlyAnExecutedBlockIsImportedAndOnlyANodeInSyncLacksOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		known, unknown := plan.Slot(2).Final().Attributes.ParentRoot, auction.Hash{1}
		sound, viewAt := follow(t, node)
		offline, _ := follow(t, overlaid(node, map[string]http.HandlerFunc{
			"/eth/v1/node/syncing":                     saying(`{"data":{"el_offline":true}}`),
			"/eth/v1/beacon/headers/" + known.String(): saying(`{"execution_optimistic":true,"data":{"root":"` + known.String() + `"}}`),
		}))
		viewAt(plan.Slot(2).Start)
		require.Equal(t, auction.Held, sound.Imported(known))
		require.Equal(t, auction.Dropped, sound.Imported(unknown))
		require.Equal(t, auction.Unreachable, offline.Imported(known))
		require.Equal(t, auction.Unreachable, offline.Imported(unknown))
	})
}
