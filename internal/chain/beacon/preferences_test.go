package beacon

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// muffled writes nothing while it is set.
type muffled struct {
	http.ResponseWriter
	set *atomic.Bool
}

func (m muffled) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m muffled) Write(p []byte) (int, error) {
	if m.set.Load() {
		return len(p), nil
	}
	return m.ResponseWriter.Write(p)
}

func TestASilentStreamOfPreferencesIsReportedAndOpenedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Fork: "gloas"}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var stream atomic.Pointer[atomic.Bool]
		client, viewAt := follow(t, &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.RawQuery, preferencesTopic) {
				stream.Store(new(atomic.Bool))
				w = muffled{w, stream.Load()}
			}
			node.handler.ServeHTTP(w, r)
		})})
		var latest atomic.Uint64
		go client.FollowPreferences(t.Context(), func(_ context.Context, slot auction.Slot, _ auction.Hash, _ eth.Registration) error {
			latest.Store(uint64(slot))
			return nil
		})
		viewAt(plan.Slot(2).Start)
		stream.Load().Store(true)
		viewAt(plan.Slot(4).Start)
		require.Equal(t, errStreamSilent.Error(), client.Status()[0].GossipProblem)
		viewAt(plan.Slot(5).Start)
		require.Empty(t, client.Status()[0].GossipProblem)
		require.EqualValues(t, 7, latest.Load())
	})
}

func TestPreferencesOutlastALookupAndAStoreThatFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Fork: "gloas"}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var mended, refused atomic.Bool
		client, viewAt := follow(t, &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !mended.Load() && strings.Contains(r.URL.Path, "/validator") {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			node.handler.ServeHTTP(w, r)
		})})
		var stored atomic.Bool
		go client.FollowPreferences(t.Context(), func(_ context.Context, slot auction.Slot, _ auction.Hash, _ eth.Registration) error {
			if slot == 4 && !refused.Swap(true) {
				return auction.NoMajority
			}
			stored.CompareAndSwap(false, slot == 4)
			return nil
		})
		viewAt(plan.Slot(3).Start.Add(-plan.Network().SlotDuration / 2))
		mended.Store(true)
		viewAt(plan.Slot(4).Start)
		require.True(t, stored.Load())
	})
}

func TestPreferencesThatCameWhileNobodyListenedAreAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Fork: "gloas"}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		missed, forged := ethtest.Preferences(plan.Network(), 20, 1), ethtest.Preferences(plan.Network(), 21, 1)
		forged.Message.FeeRecipient[0]++
		var asked atomic.Bool
		client, viewAt := follow(t, &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/eth/v1/beacon/proposer_preferences" {
				if !asked.Swap(true) {
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				_ = json.NewEncoder(w).Encode(map[string]any{"version": "gloas", "data": []any{nil, struct{}{}, forged, missed}})
				return
			}
			node.handler.ServeHTTP(w, r)
		})})
		var taken [32]atomic.Bool
		go client.FollowPreferences(t.Context(), func(_ context.Context, slot auction.Slot, _ auction.Hash, _ eth.Registration) error {
			taken[slot].Store(true)
			return nil
		})
		viewAt(plan.Slot(2).Start)
		require.True(t, taken[20].Load())
		require.False(t, taken[21].Load())
	})
}

func TestANodeThatPassesOnNoPreferencesIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Fork: "gloas", SlotsPerEpoch: 4}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.URL.RawQuery = strings.TrimSuffix(r.URL.RawQuery, ","+preferencesTopic)
			node.handler.ServeHTTP(w, r)
		})})
		go client.FollowPreferences(t.Context(), nil)
		viewAt(plan.Slot(8).Start)
		require.Empty(t, client.Status()[0].GossipProblem)
		viewAt(plan.Slot(10).Start)
		require.Equal(t, errNoPreferences.Error(), client.Status()[0].GossipProblem)
	})
}

func TestNoPreferencesAreMissedOnceGloasIsCalledOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{SlotsPerEpoch: 4}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		upgraded, override := respecified(&wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.RawQuery, preferencesTopic) {
				http.Error(w, "no such topic", http.StatusBadRequest)
				return
			}
			node.handler.ServeHTTP(w, r)
		})})
		client, viewAt := follow(t, upgraded)
		go client.FollowPreferences(t.Context(), nil)
		override(values{"GLOAS_FORK_EPOCH": "2", "GLOAS_FORK_VERSION": "0x07000000"})
		viewAt(plan.Slot(3).Start)
		require.NotEmpty(t, client.Status()[0].GossipProblem)
		override(values{})
		viewAt(plan.Slot(6).Start)
		require.Empty(t, client.Status()[0].GossipProblem)
	})
}
