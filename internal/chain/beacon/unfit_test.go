package beacon

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// overlaid returns a way to a node, of whose paths some are answered otherwise.
func overlaid(to *wire, paths map[string]http.HandlerFunc) *wire {
	mux := http.NewServeMux()
	mux.Handle("/", to.handler)
	for path, handler := range paths {
		mux.Handle(path, handler)
	}
	return &wire{handler: mux}
}

func saying(body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }
}

func TestOnlyANodeInSyncOnOurChainSaysThatAKeyIsNoValidators(t *testing.T) {
	for name, lie := range map[string][2]string{
		"syncing":          {"/eth/v1/node/syncing", `{"data":{"is_syncing":true}}`},
		"on another chain": {genesisPath, `{"data":{"genesis_time":"1","genesis_fork_version":"0x10000000"}}`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, node := startNode(t, newPlan(t, chain.Script{}, 1), chain.ServerOptions{})
				slow := overlaid(node, map[string]http.HandlerFunc{validatorsPath: func(w http.ResponseWriter, r *http.Request) {
					time.Sleep(2 * retryDelay)
					node.handler.ServeHTTP(w, r)
				}})
				spare := overlaid(node, map[string]http.HandlerFunc{lie[0]: saying(lie[1]), validatorsPath: saying(`{"data":[]}`)})
				client, _ := follow(t, slow, spare)
				known, err := client.Validators(t.Context(), ethtest.ValidatorKeys(1))
				require.NoError(t, err)
				require.Equal(t, []bool{true}, known)

				slow.down.Store(true)
				_, err = client.Validators(t.Context(), ethtest.ValidatorKeys(1))
				require.Error(t, err)
			})
		})
	}
}

func TestNoKeyIsLookedUpTwiceInOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node := startNode(t, newPlan(t, chain.Script{}, 1), chain.ServerOptions{})
		client, _ := follow(t, overlaid(node, map[string]http.HandlerFunc{validatorsPath: func(w http.ResponseWriter, r *http.Request) {
			var request struct{ IDs []string }
			body, _ := io.ReadAll(r.Body)
			if json.Unmarshal(body, &request) != nil || len(request.IDs) != 2 {
				http.Error(w, "must not have duplicate items", http.StatusBadRequest)
				return
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			node.handler.ServeHTTP(w, r)
		}}))
		known, err := client.Validators(t.Context(), slices.Repeat(ethtest.ValidatorKeys(2), 2))
		require.NoError(t, err)
		require.Equal(t, []bool{true, true, true, true}, known)
	})
}

func TestDeadNodesDoNotOutvoteALiveOnesSpec(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, old := startNode(t, plan, chain.ServerOptions{})
		upgraded, override := respecified(old)
		client, viewAt := follow(t, old, old, upgraded)
		viewAt(plan.Slot(1).Start)
		old.down.Store(true)
		override(values{"BLOB_SCHEDULE": []values{{"EPOCH": 0, "MAX_BLOBS_PER_BLOCK": 21}, {"EPOCH": 1, "MAX_BLOBS_PER_BLOCK": 48}}})
		viewAt(plan.Slot(5).Start)
		require.Equal(t, 48, client.Network().MaxBlobs(32))
	})
}

func TestAttributesWithAnotherSlotsTimestampOpenNoAuction(t *testing.T) {
	set, f := new(feeds.Set), newFeed(nil)
	set.Add(f.Feed)
	f.duties = []Duty{{Proposer: ethtest.ValidatorKeys(1)[0]}}
	event := `{"version":"fulu","data":{"proposal_slot":"2","payload_attributes":{"timestamp":"12"}}}`
	require.Error(t, f.apply(fulu, "payload_attributes", []byte(event)))
	require.Empty(t, set.View().Openings)
}

func TestAFrozenNodeVouchesForNothingBesideOneThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, ahead := startNode(t, plan, chain.ServerOptions{})
		behind, behindWire := startNode(t, plan, chain.ServerOptions{})
		var frozen atomic.Bool
		_, viewAt := follow(t, behindWire, &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if frozen.Load() {
				<-r.Context().Done()
				return
			}
			ahead.handler.ServeHTTP(w, r)
		})})
		viewAt(plan.Slot(2).Start)
		behind.Stall()
		parent := plan.Slot(3).Final()
		vouched := func(after time.Duration) bool {
			return auction.WordOn(viewAt(parent.Announced.Add(after)).Words, parent.Attributes.Opening().Key).Stance.IsOnChain()
		}
		require.True(t, vouched(time.Second))
		frozen.Store(true)
		require.False(t, vouched(2*time.Second))
	})
}

func TestARootThatHoldsAnotherParentHashVouchesForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, node)
		viewAt(plan.Slot(3).Start)
		wrong := *plan.Slot(3).Final().Attributes
		wrong.ParentHash = plan.Slot(2).Final().Attributes.ParentHash
		key := wrong.Opening().Key
		client.Watch(key, wrong.ParentRoot)
		require.True(t, auction.WordOn(viewAt(time.Now()).Words, key).Stance.IsOnChain())

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := client.ParentGasLimit(ctx, &wrong)
		require.Error(t, err)
		require.False(t, auction.WordOn(viewAt(time.Now()).Words, key).Stance.IsOnChain())
	})
}

func TestAnOlderRootVouchesOnlyForTheParentHashThatItHolds(t *testing.T) {
	t.Run("before Gloas", func(t *testing.T) { testAnOlderRoot(t, chain.Script{}) })
	t.Run("across the fork", func(t *testing.T) { testAnOlderRoot(t, chain.Script{SlotsPerEpoch: 2, GloasEpoch: 1}) })
}

func testAnOlderRoot(t *testing.T, script chain.Script) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, script, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, node)
		viewAt(plan.Slot(3).Start)
		older := plan.Slot(2).Final().Attributes
		wrong := *plan.Slot(3).Final().Attributes
		wrong.ParentRoot = older.ParentRoot
		right := wrong
		right.ParentHash = older.ParentHash
		for _, attributes := range []*eth.Attributes{&wrong, &right} {
			key := attributes.Opening().Key
			client.Watch(key, attributes.ParentRoot)
			require.False(t, auction.WordOn(viewAt(time.Now()).Words, key).Stance.IsOnChain(), "before the block has been read")

			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, _ = client.ParentGasLimit(ctx, attributes)
			cancel()
			require.Equal(t, attributes == &right, auction.WordOn(viewAt(time.Now()).Words, key).Stance.IsOnChain())
		}
	})
}

func TestASpareOfAnotherChainDoesNotNameTheChainByAnsweringFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, own := startNode(t, plan, chain.ServerOptions{})
		spare := overlaid(own, map[string]http.HandlerFunc{genesisPath: saying(`{"data":{"genesis_time":"1","genesis_fork_version":"0x10000000"}}`)})
		isOurs := func(network *eth.Network) error {
			if network.GenesisTime.Unix() == 1 {
				return errOtherChain
			}
			return nil
		}
		own.down.Store(true)
		time.AfterFunc(5*time.Second, func() { own.down.Store(false) })
		client, err := connect(t.Context(), []*node{own.node(), spare.node()}, quiet, isOurs)
		require.NoError(t, err)
		require.NoError(t, isOurs(client.Network()))

		useless := overlaid(own, map[string]http.HandlerFunc{"/eth/v1/config/spec": saying(`{"data":{}}`)})
		_, err = connect(t.Context(), []*node{useless.node(), own.node()}, quiet)
		require.NoError(t, err)

		_, err = connect(t.Context(), []*node{spare.node()}, quiet, isOurs)
		require.ErrorIs(t, err, errOtherChain)
	})
}

func TestAStalledNodeDoesNotSayThatAKeyIsNoValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		server, node := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{validatorsPath: saying(`{"data":[]}`)}))
		viewAt(plan.Slot(2).Start)
		known, err := client.Validators(t.Context(), ethtest.ValidatorKeys(1))
		require.NoError(t, err)
		require.Equal(t, []bool{false}, known)

		server.Stall()
		viewAt(plan.Slot(6).Start)
		_, err = client.Validators(t.Context(), ethtest.ValidatorKeys(1))
		require.Error(t, err)
	})
}
