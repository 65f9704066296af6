package beacon

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
	answering := func(status int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
	}
	failing, limiting, offline := answering(http.StatusBadGateway), answering(http.StatusTooManyRequests), saying(`{"data":{"el_offline":true}}`)
	for name, c := range map[string]struct {
		// head answers for the node's head once the limit has begun, unless it is nil.
		fault, head    http.HandlerFunc
		soon, nextSlot bool
	}{
		"it answers again":            {fault: failing, soon: true, nextSlot: true},
		"it is still down":            {fault: failing, head: failing},
		"every request is limited":    {fault: failing, head: limiting},
		"its execution node is back":  {fault: offline, nextSlot: true},
		"it follows the chain unseen": {fault: offline, head: saying(`{"execution_optimistic":true,"data":{"root":"` + auction.Hash{1}.String() + `","header":{"message":{"slot":"3"}}}}`)},
	} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{}, 1)
			_, node := startNode(t, plan, chain.ServerOptions{})
			var stage atomic.Int32
			inStages := func(handlers ...http.HandlerFunc) http.HandlerFunc {
				return func(w http.ResponseWriter, r *http.Request) {
					if handler := handlers[stage.Load()]; handler != nil {
						handler(w, r)
					} else {
						node.handler.ServeHTTP(w, r)
					}
				}
			}
			_, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{
				"/eth/v1/node/syncing": inStages(nil, c.fault, limiting), "/eth/v1/beacon/headers/head": inStages(nil, nil, c.head),
			}))
			require.True(t, viewAt(plan.Slot(2).Start).Publishes(), name)
			stage.Store(1)
			require.False(t, viewAt(time.Now().Add(1300*time.Millisecond)).Publishes(), name)
			stage.Store(2)
			require.Equal(t, c.soon, viewAt(time.Now().Add(4*time.Second)).Publishes(), name)
			require.Equal(t, c.nextSlot, viewAt(plan.Slot(4).Start).Publishes(), name)
		})
	}
}

func TestANodeWithNoPeersOrTooSlowForAnEnvelopeIsNoPublisher(t *testing.T) {
	for name, c := range map[string]struct {
		fork    string
		takes   time.Duration
		problem error
	}{
		"no peers":          {"fulu", 0, errNoPeers},
		"slow in Gloas":     {"gloas", 700 * time.Millisecond, errSlow},
		"quick enough":      {"gloas", 550 * time.Millisecond, nil},
		"slow before Gloas": {"fulu", 700 * time.Millisecond, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{Fork: c.fork}, 1)
			server, node := startNode(t, plan, chain.ServerOptions{})
			if c.takes == 0 {
				server.LosePeers()
			}
			client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{"/eth/v1/node/syncing": after(c.takes, node.handler)}))
			require.Equal(t, c.problem == nil, viewAt(plan.Slot(2).Start).Publishes(), name)
			if c.problem != nil {
				require.Equal(t, c.problem.Error(), client.Status()[0].Problem)
			}
		})
	}
}
